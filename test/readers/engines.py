"""The outside engines, behind one interface. Each is set up as docs/engines.md tells users to."""

import itertools
import os
import pathlib

import chdb.session
import polars
import pyarrow
import pyiceberg.catalog
import pyspark.sql

import local

os.environ["POLARS_ICEBERG_PLANNER"] = "pyiceberg"


class PyIceberg:
    def __init__(self, cluster, url, base="iceberg"):
        self.catalog = pyiceberg.catalog.load_catalog(
            "turntable", type="rest", uri=f"{url}/{base}", token=cluster.token, **local.s3_keys(cluster.store))

    def read(self, table, where="true", version=None):
        return self.catalog.load_table(f"default.{table}").scan(where, snapshot_id=version).to_arrow()

    def read_at(self, table, time):
        loaded = self.catalog.load_table(f"default.{table}")
        snapshot = loaded.snapshot_as_of_timestamp(int(time.timestamp() * 1000))
        if snapshot is None:
            raise LookupError("no snapshot is that old")
        return loaded.scan(snapshot_id=snapshot.snapshot_id).to_arrow()

    def read_between(self, table, after, through):
        loaded = self.catalog.load_table(f"default.{table}")
        return loaded.incremental_append_scan(from_snapshot_id_exclusive=after, to_snapshot_id_inclusive=through).to_arrow()

    def tables(self):
        return [name for _, name in self.catalog.list_tables("default")]

    def insert(self, table):
        self.catalog.load_table(f"default.{table}").append(pyarrow.table({"n": [1]}))


class Polars(PyIceberg):
    """PyIceberg plans its scans, and Polars reads the files."""

    def read(self, table, where="true", version=None):
        rows = polars.scan_iceberg(self.catalog.load_table(f"default.{table}"), snapshot_id=version, reader_override="native")
        return rows.filter(polars.sql_expr(where)).collect().to_arrow()


class DuckDB:
    def __init__(self, cluster, url, base="iceberg"):
        self.db, self.cluster, self.url = local.attach_duckdb(cluster, url, base), cluster, url

    def read(self, table, where="true", version=None):
        at = f"AT (VERSION => {version})" if version else ""
        return self.db.execute(f"FROM turntable.default.{table} {at} WHERE {where}").to_arrow_table()

    def read_at(self, table, time):
        return DuckDB(self.cluster, self.url, "iceberg/history").read(f"{table} AT (TIMESTAMP => TIMESTAMP '{time.replace(tzinfo=None)}')")

    def tables(self):
        return [name for name, in self.db.execute("SHOW TABLES FROM turntable.default").fetchall()]

    def insert(self, table):
        self.db.execute(f"INSERT INTO turntable.default.{table} VALUES (1)")


class Spark:
    catalogs = (f"turntable{i}" for i in itertools.count())  # All instances share one session.
    WRITE_MARK = "spark.sql.iceberg.snapshot-property.turntable.write"

    def __init__(self, cluster, url, base="iceberg", cached=False, tells=False):
        os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
        jars = [*pathlib.Path(os.environ["ICEBERG_JARS"]).glob("*.jar"), *local.BINARY.parent.glob("reference/sqlite-jdbc-*.jar")]
        self.catalog = next(self.catalogs)
        settings = {"type": "rest", "uri": f"{url}/{base}", "rest.auth.type": "oauth2", "token": cluster.token,
                    "cache-enabled": str(cached).lower(), **local.s3_keys(cluster.store)}
        if tells:  # The docs give this and WRITE_MARK too, but most tests show what holds even without them.
            settings["header.X-Turntable-Cache-Enabled"] = settings["cache-enabled"]
        self.spark = pyspark.sql.SparkSession.builder.master("local[2]").config(map={
            "spark.driver.extraClassPath": os.pathsep.join(str(jar.resolve()) for jar in jars),
            "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
            "spark.sql.shuffle.partitions": "2",
            "spark.ui.enabled": "false",
            "spark.ui.showConsoleProgress": "false",
            "spark.sql.session.timeZone": "UTC",
            f"spark.sql.catalog.{self.catalog}": "org.apache.iceberg.spark.SparkCatalog",
            **{f"spark.sql.catalog.{self.catalog}.{key}": value for key, value in settings.items()},
        }).getOrCreate()
        self.spark.conf.set(self.WRITE_MARK, "true") if tells else self.spark.conf.unset(self.WRITE_MARK)

    def read(self, table, where="true", version=None):
        at = f"VERSION AS OF {version}" if version else ""
        return self.spark.sql(f"SELECT * FROM {self.catalog}.default.{table} {at} WHERE {where}").toArrow()

    def read_at(self, table, time):
        return self.read(f"{table} TIMESTAMP AS OF '{time}'")

    def read_between(self, table, after, through):
        """Reads incrementally, from one snapshot's id to another's."""
        reader = self.spark.read.option("start-snapshot-id", after).option("end-snapshot-id", through)
        return reader.table(f"{self.catalog}.default.{table}").toArrow()

    def stream(self, table, directory, **options):
        """Starts a stream of a table's column n into directory, or resumes the one that was there."""
        rows = self.spark.readStream.options(**options).table(f"{self.catalog}.default.{table}").select("n")
        return rows.writeStream.option("checkpointLocation", f"{directory}/checkpoint").start(f"{directory}/rows")

    def streamed(self, directory):
        return sorted(row.n for row in self.spark.read.schema("n long").parquet(f"{directory}/rows").collect())

    def tables(self):
        return [row.tableName for row in self.spark.sql(f"SHOW TABLES IN {self.catalog}.default").collect()]

    def insert(self, table):
        self.spark.sql(f"INSERT INTO {self.catalog}.default.{table} VALUES (1)")


class ClickHouse:
    databases = (f"turntable{i}" for i in itertools.count())  # All instances share one server.

    def __init__(self, cluster, url):
        self.session, self.database, store = chdb.session.Session(), next(self.databases), cluster.store
        self.session.query("SET allow_database_iceberg = 1, session_timezone = 'UTC'")
        keys = f", '{store['access_key']}', '{store['secret_key']}'" if "access_key" in store else ""
        self.session.query(f"""
            CREATE DATABASE {self.database} ENGINE = DataLakeCatalog('{url}/iceberg'{keys})
            SETTINGS catalog_type = 'rest', warehouse = 'turntable', auth_header = 'Authorization: Bearer {cluster.token}',
                     storage_endpoint = '{store["endpoint"]}/{store["bucket"]}', vended_credentials = {not keys}""")

    def select(self, query):
        self.session.query("SELECT 1")  # chdb puts the output of a query that failed before that of the next.
        arrow = pyarrow.ipc.open_stream(self.session.query(query, "ArrowStream").bytes()).read_all()
        return self.with_types(arrow, pyarrow.schema({"wall": pyarrow.timestamp("us"), "blob": pyarrow.binary()}))

    @staticmethod
    def with_types(arrow, schema):
        """Restores the two types that ClickHouse lacks: a timestamp without a zone, and bytes."""
        for field in schema:
            if field.name in arrow.column_names and field.type in (pyarrow.timestamp("us"), pyarrow.binary()):
                arrow = arrow.set_column(arrow.column_names.index(field.name), field.name, arrow[field.name].cast(field.type))
        return arrow

    def read(self, table, where="true", version=None):
        at = f"SETTINGS iceberg_snapshot_id = {version}" if version else ""
        return self.select(f"SELECT * FROM {self.database}.`default.{table}` WHERE {where} {at}")

    def read_at(self, table, time):
        at = int(time.timestamp() * 1000)
        return self.select(f"SELECT * FROM {self.database}.`default.{table}` SETTINGS iceberg_timestamp_ms = {at}")

    def tables(self):
        return [name.removeprefix("default.") for name in self.select(f"SHOW TABLES FROM {self.database}")["name"].to_pylist()]

    def insert(self, table):
        self.session.query(f"INSERT INTO {self.database}.`default.{table}` SETTINGS allow_insert_into_iceberg = 1 VALUES (1)")


ALL = [PyIceberg, DuckDB, Spark, ClickHouse]
