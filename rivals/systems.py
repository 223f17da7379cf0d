"""Each system behind one interface. An instance is one client, with connections and caches of its own.

journal/r5-earlier-rivals.md gives the reason for each setting.
"""

import io
import logging

import pyarrow.json

import local
import rows

PATIENCE = 1000  # retries: so many that no rival gives up within a run


def select(table, order):
    return f"SELECT * FROM {table}" + (f" WHERE order_id = {order}" if order else "")


class Turntable:
    most_writes = 4000  # in one batch: a body may be 16 MiB

    def __init__(self, site, table, number):
        self.site, self.node, self.table = site, site.cluster.node(number), table

    def create(self):
        self.node.create(self.table, [{"name": n, "type": t} for n, t in zip(rows.SCHEMA.names, rows.TYPES)])

    def open(self):
        self.node.call("GET", f"/v1/tables/{self.table}")

    def append(self, made, writes):
        before = self.node.retries
        self.node.append(self.table, made.ndjson(writes))
        for _ in range(self.node.retries - before):  # It answers no conflicts, so count any other attempt in vain.
            self.site.count_conflict()

    def read(self, order=None):
        body = self.node.call("GET", f"/v1/tables/{self.table}/rows" + (f"?where=order_id.eq.{order}" if order else ""))
        return pyarrow.json.read_json(io.BytesIO(body), parse_options=pyarrow.json.ParseOptions(explicit_schema=rows.SCHEMA))


class TurntableByDuckDB(Turntable):
    """Is read as the rivals are: by an engine that goes to the store itself."""

    def open(self):
        self.db = local.attach_duckdb(self.site.cluster, self.node.url)

    def read(self, order=None):
        return self.db.execute(select(f"turntable.default.{self.table}", order)).to_arrow_table()


class Rival:
    most_writes = None


class Iceberg(Rival):
    def __init__(self, site, table, _number):
        from pyiceberg.catalog.sql import SqlCatalog  # Here, so that a writer's process loads only its own system.

        store = site.cluster.store
        self.name = f"rivals.{table}"
        self.catalog = SqlCatalog("rivals", **local.s3_keys(store), **{
            "uri": f"postgresql+psycopg2://postgres@127.0.0.1:{site.postgres_port}/postgres",
            "warehouse": f"s3://{store['bucket']}/iceberg-rival", "s3.endpoint": store["endpoint"], "s3.region": local.REGION,
            "py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO",
        })
        # Most of Iceberg's conflicts are found in the client, where no proxy sees them.
        counter = logging.Handler()
        counter.emit = lambda record: "concurrent update" in record.getMessage() and site.count_conflict()
        logging.getLogger("pyiceberg.table").handlers = [counter]

    def create(self):
        self.catalog.create_namespace_if_not_exists("rivals")
        self.catalog.create_table(self.name, rows.SCHEMA, properties={
            "commit.retry.num-retries": PATIENCE, "commit.retry.max-wait-ms": 1000})

    def open(self):
        self.table = self.catalog.load_table(self.name)

    def append(self, made, writes):
        self.table.append(made.arrow(writes))

    def read(self, order=None):
        return self.table.refresh().scan(f"order_id = {order}" if order else "true").to_arrow()


class Delta(Rival):
    def __init__(self, site, table, _number):
        import deltalake

        store = site.cluster.store
        self.delta, self.uri = deltalake, f"s3://{store['bucket']}/delta-rival/{table}"
        self.options = {
            "aws_endpoint_url": site.counted_store, "aws_allow_http": "true", "aws_region": local.REGION,
            "aws_access_key_id": store["access_key"], "aws_secret_access_key": store["secret_key"], "conditional_put": "etag",
        }

    def create(self):
        self.delta.DeltaTable.create(self.uri, rows.SCHEMA, storage_options=self.options)

    def open(self):
        self.table = self.delta.DeltaTable(self.uri, storage_options=self.options)

    def append(self, made, writes):
        self.delta.write_deltalake(self.table, made.arrow(writes), mode="append",
                                   commit_properties=self.delta.CommitProperties(max_commit_retries=PATIENCE))

    def read(self, order=None):
        self.table.update_incremental()
        found = self.delta.QueryBuilder().register("scans", self.table).execute(select("scans", order))
        return pyarrow.table(found.read_all())


class DuckLake(Rival):
    inlined_rows = 0

    def __init__(self, site, table, _number):
        store = site.cluster.store
        self.db = local.connect_duckdb(store, "postgres_scanner", "ducklake")
        # Each table gets a lake of its own, so that no run inherits another's history.
        self.db.execute(f"""
            SET ducklake_max_retry_count = {PATIENCE};
            SET ducklake_retry_wait_ms = 10;
            SET ducklake_retry_backoff = 1.1;
            ATTACH 'ducklake:postgres:host=127.0.0.1 port={site.postgres_port} user=postgres' AS lake (
                DATA_PATH 's3://{store["bucket"]}/ducklake-rival/{table}/', METADATA_SCHEMA '{table}',
                DATA_INLINING_ROW_LIMIT {self.inlined_rows})""")

    def create(self):
        self.db.register("empty", rows.SCHEMA.empty_table())
        self.db.execute("CREATE TABLE lake.scans AS FROM empty")

    def open(self):
        self.db.execute("FROM lake.scans LIMIT 0").fetchall()

    def append(self, made, writes):
        self.db.register("batch", made.arrow(writes))
        self.db.execute("INSERT INTO lake.scans FROM batch")

    def read(self, order=None):
        return self.db.execute(select("lake.scans", order)).to_arrow_table()


class DuckLakeInlined(DuckLake):
    inlined_rows = 2000  # a batch of up to 100 writes stays in Postgres


SYSTEMS = {
    "iceberg": Iceberg, "delta": Delta, "ducklake": DuckLake, "ducklake-inlined": DuckLakeInlined,
    "turntable": Turntable, "turntable-duckdb": TurntableByDuckDB,
}
