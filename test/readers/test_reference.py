"""The engines' own faults. Each is the same on Apache Iceberg's reference REST server. When one goes, so must its line in docs/reference/iceberg.md."""

import contextlib
import gzip
import itertools
import os
import socket
import subprocess

import local
import pytest
import writers
from proxy import Proxy
from pyiceberg.catalog import load_catalog
from pyiceberg.types import StringType
from test_overwrites import SELF_MERGE
from test_readers import wait_until
from test_statements import TEN

pytestmark = [pytest.mark.xdist_group("isolation"), pytest.mark.filterwarnings("ignore:Merge on read")]
serial, arrow = itertools.count(), writers.PyIceberg.arrow


class Server:
    """A REST catalog, as engines use it."""

    def __init__(self, cluster, url, base, warehouse=None):
        self.cluster, self.url, self.base, self.warehouse = cluster, url, base, warehouse
        self.catalog = load_catalog("any", type="rest", uri=url + base, token=cluster.token)

    def new_name(self):
        name = f"r{next(serial)}"
        for folder in ("data", "metadata") if self.warehouse else ():  # DuckDB makes no local folders.
            (self.warehouse / "default" / name / folder).mkdir(parents=True)
        return f"default.{name}"

    def new_table(self):
        self.catalog.create_table(name := self.new_name(), writers.ARROW).append(arrow(TEN))
        return name

    def append(self, name, row):
        self.catalog.load_table(name).append(arrow([row]))

    def rows(self, name, where="true"):
        return writers.PyIceberg.scan(self.catalog.load_table(name), where)

    def spark(self, cached):
        engine = writers.Spark(self.cluster, self.url, cached=cached)
        engine.spark.conf.set(f"spark.sql.catalog.{engine.catalog}.uri", self.url + self.base)
        return engine


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local.up(tmp_path_factory.mktemp("beside"), 0, "--nodes", "1") as running:
        yield running


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def reference_server(folder, port, properties):
    """Runs Apache's server, and gives its URL."""
    jars = os.pathsep.join(str(local.BINARY.parent / name / "*") for name in ("kit", "reference"))
    properties = {"rest.port": str(port), "warehouse": str(folder), "uri": f"jdbc:sqlite:{folder}/catalog.db", **properties}
    settings = {"CATALOG_" + key.upper().replace("-", "__").replace(".", "_"): value for key, value in properties.items()}
    with subprocess.Popen(["java", "-Xmx512m", "-cp", jars, "org.apache.iceberg.rest.RESTCatalogServer"], env=os.environ | settings) as process:
        try:
            wait_until(lambda: listens(port), "the reference server")
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


@pytest.fixture(scope="module")
def reference(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("reference")
    with reference_server(folder, local.free_port(), {}) as url:
        server = Server(cluster, url, "", folder)
        server.catalog.create_namespace("default")
        yield server


@pytest.fixture(params=["turntable", "reference"])
def server(request, cluster, reference):
    return reference if request.param == "reference" else Server(cluster, cluster.urls[0], "/iceberg/rw")


def test_a_duckdb_transaction_that_creates_a_table_lands_in_part(server):
    name, half = server.new_table(), server.new_name()

    def run(url, sql):
        db = local.connect_duckdb({}, "avro", "iceberg")
        db.execute(f"ATTACH '' AS c (TYPE iceberg, ENDPOINT '{url}{server.base}', TOKEN '{server.cluster.token}'); {sql}")

    with Proxy(server.url, before=lambda: run(server.url, f"UPDATE c.{name} SET v = 7 WHERE n = 1")) as proxy:
        proxy.rewrite = lambda _, answer: gzip.decompress(answer) if answer.startswith(b"\x1f\x8b") else answer
        with pytest.raises(Exception, match="Failed to commit"):
            run(proxy.url, f"BEGIN; CREATE TABLE c.{half} AS SELECT 1 AS n; UPDATE c.{name} SET v = 0; COMMIT")
    assert server.catalog.table_exists(half) and server.rows(name) == [TEN[0], (1, 0, 7), *TEN[2:]]


def test_pyiceberg_takes_an_added_columns_null_for_unequal_in_an_incremental_read(server):
    table = server.catalog.load_table(server.new_table())
    first = table.current_snapshot().snapshot_id
    table.append(arrow([(10, 0, 10)]))
    table.update_schema().add_column("s", StringType()).commit()
    assert table.incremental_append_scan(from_snapshot_id_exclusive=first, row_filter="s != 'a'").to_arrow()["s"].to_pylist() == [None]


def test_pyicebergs_upsert_on_a_kept_table_doubles_a_key(server):
    kept = server.catalog.load_table(name := server.new_table())
    server.append(name, (10, 0, 10))
    kept.upsert(arrow([(10, 0, 99)]), ["n"])
    assert server.rows(name, "n = 10") == [(10, 0, 10), (10, 0, 99)]


def test_an_overwrite_of_a_part_from_an_earlier_read_replaces_a_new_row(server):
    read = server.rows(name := server.new_table(), "n >= 5")
    server.append(name, (10, 0, 10))
    server.catalog.load_table(name).overwrite(arrow(read), "n >= 5")
    assert server.rows(name) == TEN


def test_a_select_from_sparks_cache_misses_a_new_row(server):
    name, spark = server.new_table(), server.spark(cached=True)
    spark.run(f"SELECT * FROM {spark.catalog}.{name}")
    server.append(name, (10, 0, 10))
    assert len(spark.run(f"SELECT * FROM {spark.catalog}.{name}")) == 10


def test_a_merge_from_a_kept_dataframe_brings_a_deleted_row_back(server):
    name, spark = server.new_table(), server.spark(cached=False)
    spark.spark.table(f"{spark.catalog}.{name}").localCheckpoint().createOrReplaceTempView("kept")
    server.catalog.load_table(name).delete("n = 0")
    spark.run(SELF_MERGE.replace("(SELECT * FROM {0})", "kept").format(f"{spark.catalog}.{name}"))
    assert server.rows(name) == TEN


def test_pyicebergs_delete_with_or_keeps_a_matching_row_that_has_a_null(server):
    server.catalog.load_table(name := server.new_table()).append(arrow([(11, 0, None), (12, 0, 12)]))
    server.catalog.load_table(name).delete("v = 99 OR n = 11")
    assert server.rows(name, "n = 11") == [(11, 0, None)]
