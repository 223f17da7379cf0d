"""The outside engines, behind one interface. Each is set up as docs/iceberg.md tells users to."""

import itertools
import os
import pathlib

import pyarrow
import pyiceberg.catalog
import pyspark.sql

import local


class PyIceberg:
    def __init__(self, cluster, url):
        self.catalog = pyiceberg.catalog.load_catalog(
            "turntable", type="rest", uri=f"{url}/iceberg", token=cluster.token, **local.s3_keys(cluster.store),
            **{"s3.region": local.REGION})

    def read(self, table, where="true", version=None):
        return self.catalog.load_table(f"default.{table}").scan(where, snapshot_id=version).to_arrow()

    def tables(self):
        return [name for _, name in self.catalog.list_tables("default")]

    def insert(self, table):
        self.catalog.load_table(f"default.{table}").append(pyarrow.table({"n": [1]}))


class DuckDB:
    def __init__(self, cluster, url):
        self.db = local.attach_duckdb(cluster, url)

    def read(self, table, where="true", version=None):
        at = f"AT (VERSION => {version})" if version else ""
        return self.db.execute(f"FROM turntable.default.{table} {at} WHERE {where}").to_arrow_table()

    def tables(self):
        return [name for name, in self.db.execute("SHOW TABLES FROM turntable.default").fetchall()]

    def insert(self, table):
        self.db.execute(f"INSERT INTO turntable.default.{table} VALUES (1)")


class Spark:
    catalogs = (f"turntable{i}" for i in itertools.count())  # All instances share one session.

    def __init__(self, cluster, url):
        os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
        jars = pathlib.Path(os.environ["ICEBERG_JARS"]).glob("*.jar")
        self.catalog = next(self.catalogs)
        settings = {"type": "rest", "uri": f"{url}/iceberg", "rest.auth.type": "oauth2", "token": cluster.token,
                    "cache-enabled": "false", **local.s3_keys(cluster.store)}
        self.spark = pyspark.sql.SparkSession.builder.master("local[2]").config(map={
            "spark.driver.extraClassPath": os.pathsep.join(str(jar.resolve()) for jar in jars),
            "spark.ui.enabled": "false",
            "spark.ui.showConsoleProgress": "false",
            "spark.sql.session.timeZone": "UTC",
            f"spark.sql.catalog.{self.catalog}": "org.apache.iceberg.spark.SparkCatalog",
            **{f"spark.sql.catalog.{self.catalog}.{key}": value for key, value in settings.items()},
        }).getOrCreate()

    def read(self, table, where="true", version=None):
        at = f"VERSION AS OF {version}" if version else ""
        return self.spark.sql(f"SELECT * FROM {self.catalog}.default.{table} {at} WHERE {where}").toArrow()

    def tables(self):
        return [row.tableName for row in self.spark.sql(f"SHOW TABLES IN {self.catalog}.default").collect()]

    def insert(self, table):
        self.spark.sql(f"INSERT INTO {self.catalog}.default.{table} VALUES (1)")
