"""A batching server in front of delta-rs, which commits by conditional PUT."""

import sys

import deltalake

import local
from system import ACCESS_KEY, SCHEMA, SECRET_KEY, Batched, parse, serve

URI = "s3://turntable/delta"


def options(store_port):
    return {"aws_endpoint_url": f"http://127.0.0.1:{store_port}", "aws_allow_http": "true", "aws_region": local.REGION,
            "aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY, "conditional_put": "etag"}


class Delta(Batched):
    extensions, limit_ms = ("delta",), 2000

    def start(self):
        deltalake.DeltaTable.create(URI, SCHEMA, storage_options=options(self.store_port))
        self.start_batchers(sys.executable, "-m", __name__, self.store_port)

    def reader(self):
        db = super().reader()
        db.execute(f"ATTACH '{URI}' AS scans (TYPE delta)")
        return db

    def table(self, _db):
        return "scans"


if __name__ == "__main__":
    table = deltalake.DeltaTable(URI, storage_options=options(sys.argv[1]))
    # The hook that removes old logs would list them after every commit.
    hooks = deltalake.PostCommitHookProperties(cleanup_expired_logs=False)
    serve(lambda rows: deltalake.write_deltalake(table, parse(rows), mode="append", post_commithook_properties=hooks),
          idle=table.update_incremental)  # so that the standby has little to read when it takes over
