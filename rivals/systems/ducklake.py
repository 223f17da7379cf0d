"""A batching server in front of DuckLake, whose catalog is Postgres."""

import sys

import local
from system import SQL_COLUMNS, Batched, parse, serve, store_at


def attach(store_port, catalog_port):
    db = local.connect_duckdb(store_at(store_port), "postgres_scanner", "ducklake")
    db.execute(f"ATTACH 'ducklake:postgres:host=127.0.0.1 port={catalog_port} user=postgres' AS lake "
               "(DATA_PATH 's3://turntable/ducklake/', DATA_INLINING_ROW_LIMIT 0)")
    return db


class DuckLake(Batched):
    limit_ms = 2000

    def start(self):
        self.start_catalog()
        self.reader().execute(f"CREATE TABLE lake.scans ({SQL_COLUMNS})")
        self.start_batchers(sys.executable, "-m", __name__, self.store_port, self.catalog_port)

    def reader(self):
        return attach(self.store_port, self.catalog_port)

    def table(self, _db):
        return "lake.scans"


if __name__ == "__main__":
    lake = attach(*sys.argv[1:])
    lake.execute("FROM lake.scans")  # so that the standby knows the table before it is needed
    serve(lambda rows: lake.register("batch", parse(rows)).execute("INSERT INTO lake.scans FROM batch"))
