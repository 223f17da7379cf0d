"""A batching server in front of PyIceberg, whose catalog is Postgres."""

import sys

from pyiceberg.catalog.sql import SqlCatalog

import local
from system import SCHEMA, Batched, System, parse, serve, store_at

# Without merging, a reader would fetch one more manifest for every commit.
PROPERTIES = {"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "20"}


def catalog(store_port, catalog_port):
    store = store_at(store_port)
    return SqlCatalog("iceberg", **local.s3_keys(store), **{
        "uri": f"postgresql+psycopg2://postgres@127.0.0.1:{catalog_port}/postgres", "warehouse": "s3://turntable/iceberg",
        "s3.endpoint": store["endpoint"], "s3.region": local.REGION, "py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO",
    })


class IcebergTable(System):
    extensions = ("avro", "iceberg")

    def create_table(self):
        self.start_catalog()
        tables = catalog(self.store_port, self.catalog_port)
        tables.create_namespace("freight")
        tables.create_table("freight.scans", SCHEMA, properties=PROPERTIES)
        self.catalog = tables.engine.connect().execution_options(isolation_level="AUTOCOMMIT")

    def table(self, _db):
        return f"iceberg_scan('{self.catalog.exec_driver_sql('SELECT metadata_location FROM iceberg_tables').scalar()}')"


class Iceberg(IcebergTable, Batched):
    def start(self):
        self.create_table()
        self.start_batchers(self.store_port, self.catalog_port)


if __name__ == "__main__":
    table = catalog(*sys.argv[1:]).load_table("freight.scans")
    serve(lambda rows: table.append(parse(rows)))
