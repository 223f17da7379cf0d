"""A batching server in front of Iceberg's Java library, whose catalog is Postgres."""

import os
import pathlib

from pyiceberg.catalog.sql import SqlCatalog

import local
from system import ACCESS_KEY, SCHEMA, SECRET_KEY, Batched, System

JAVA = ["java", "-Dorg.slf4j.simpleLogger.showDateTime=true", "-Xms2g", "-Xmx6g", "-XX:MaxGCPauseMillis=20",
        "-XX:-UseDynamicNumberOfCompilerThreads", "-cp", f"{os.environ['RIVALS_JARS']}/*"]


class IcebergTable(System):
    extensions = ("avro", "iceberg")

    def create_table(self):
        """Returns the properties by which Java finds the catalog."""
        self.start_catalog()
        database = f"127.0.0.1:{self.catalog_port}/postgres?user=postgres"
        store = {"warehouse": "s3://turntable/iceberg", "s3.endpoint": f"http://127.0.0.1:{self.store_port}", "client.region": local.REGION,
                 "s3.access-key-id": ACCESS_KEY, "s3.secret-access-key": SECRET_KEY}
        catalog = SqlCatalog("iceberg", uri=f"postgresql+psycopg2://{database}", **store, **{"py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO"})
        catalog.create_namespace("freight")
        # A merge reads its manifests one by one while writes wait, so small ones are best. The default is 100.
        catalog.create_table("freight.scans", SCHEMA, properties={"write.parquet.compression-codec": "zstd", "commit.manifest.min-count-to-merge": "5"})
        self.catalog = catalog.engine.connect().execution_options(isolation_level="AUTOCOMMIT")
        return store | {"catalog-impl": "org.apache.iceberg.jdbc.JdbcCatalog", "uri": f"jdbc:postgresql://{database}",
                        "io-impl": "org.apache.iceberg.aws.s3.S3FileIO", "s3.path-style-access": "true", "io.manifest.cache-enabled": "true"}

    def table(self, _db):
        return f"iceberg_scan('{self.catalog.exec_driver_sql('SELECT metadata_location FROM iceberg_tables').scalar()}')"


class Iceberg(IcebergTable, Batched):
    warm_up, limit_ms = 8, 2000

    def start(self):
        properties = [f"{key}={value}" for key, value in self.create_table().items()]
        self.start_batchers(*JAVA, pathlib.Path(__file__).with_name("IcebergCommitter.java"), *properties)
