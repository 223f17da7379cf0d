"""What engines can do with only a token, and with the store's keys for engines. All other tests read with only a token too."""

import http.server
import json
import os
import pathlib
import re
import subprocess
import threading

import pyarrow.fs
import pytest

import engines
import local
from test_readme import with_duckdb

pytestmark = pytest.mark.xdist_group("keys")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local.up(tmp_path_factory.mktemp("cluster"), 0) as running:
        for n in range(1, 12):  # so that one table's id starts another's
            running.node(0).create(f"t{n}", [{"name": "n", "type": "long"}])
            running.node(0).append(f"t{n}", json.dumps({"n": n}))
        yield running


@pytest.mark.parametrize("engine", [*engines.ALL, engines.Polars])
def test_a_token_for_some_tables_reads_those(cluster, engine):
    engine = engine(cluster.token_only(tables=["t1", "t11"]), cluster.urls[1])
    for n in (1, 11, 1):
        assert engine.read(f"t{n}")["n"].to_pylist() == [n]
    with pytest.raises(Exception):
        engine.read("t2")


@pytest.mark.parametrize("engine", [*engines.ALL, engines.Polars])
def test_the_keys_for_engines_read(cluster, engine):
    assert engine(cluster.with_engine_keys(), cluster.urls[1]).read("t3")["n"].to_pylist() == [3]


def test_vended_keys_are_refused_other_tables_and_packs(cluster):
    analyst, everything = cluster.token_only(tables=["t1"]), local.file_system(cluster.store)
    loaded = engines.PyIceberg(analyst, cluster.urls[0]).catalog.load_table("default.t1")
    assert loaded.io.new_input(loaded.metadata_location).open().read()
    packs = [f.path for f in everything.get_file_info(pyarrow.fs.FileSelector("turntable/packs", recursive=True)) if f.is_file]
    for location in (cluster.node(0).load("t11")["metadata-location"], f"s3://{packs[0]}"):
        with pytest.raises(OSError, match="ACCESS_DENIED|access denied"):
            loaded.io.new_input(location).open()
    for base in ("iceberg", "iceberg/rw"):
        with pytest.raises(RuntimeError, match=" 403 "):
            analyst.node(0).call("GET", f"/{base}/v1/namespaces/default/tables/t11/credentials")


def test_duckdb_joins_tables_that_have_different_keys(cluster):
    db = local.attach_duckdb(cluster.token_only(), cluster.urls[0])
    assert db.execute("FROM turntable.default.t1, turntable.default.t11, turntable.default.t10").fetchall() == [(1, 11, 10)]


@pytest.fixture
def sql(cluster, tmp_path):
    """Returns a function that starts `turntable sql`, with a home directory of its own."""
    env = {k: v for k, v in with_duckdb(tmp_path).items() if not k.startswith("TURNTABLE_")}

    def start(token, *args, urls=cluster.urls, **more):
        return subprocess.Popen([local.BINARY, "sql", *args], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                text=True, env=env | {"TURNTABLE_URL": ",".join(urls), "TURNTABLE_TOKEN": token} | more)
    return start


@pytest.mark.parametrize("right", ["read", "admin"])
def test_sql_stays_fresh_and_hides_its_token(cluster, sql, tmp_path, right):
    token, node, name = cluster.token_only(right).token, cluster.node(1), f"fresh_{right}"
    node.create(name, [{"name": "n", "type": "long"}])
    with sql(token, "--csv", urls=["http://127.0.0.1:1", *cluster.urls]) as shell:
        for count in range(1, 4):
            node.append(name, '{"n": 1}')
            print(f"SELECT count(*) AS n FROM {name};", file=shell.stdin, flush=True)
            assert [shell.stdout.readline(), shell.stdout.readline()] == ["n\n", f"{count}\n"]
        assert token.encode() not in pathlib.Path(f"/proc/{shell.pid}/cmdline").read_bytes()
    assert shell.returncode == 0
    assert not [f for f in tmp_path.rglob("*") if f.is_file() and token.encode() in f.read_bytes()]


def test_sql_writes_as_far_as_its_token_may(cluster, sql):
    def run(right, query):
        with sql(cluster.token_only(right).token, "--csv", query) as shell:
            printed, said = shell.communicate()
        print(said)
        return printed.split(), shell.returncode

    script = "CREATE TABLE made AS FROM t5; INSERT INTO made VALUES (6), (7); UPDATE made SET n = 8 WHERE n = 7; DELETE FROM made WHERE n = 6"
    assert run("admin", f"{script}; FROM made ORDER BY n") == (["n", "5", "8"], 0)
    assert run("write", "INSERT INTO made VALUES (9)") == ([], 0)
    assert run("write", "DELETE FROM made WHERE n = 5") == run("read", "INSERT INTO made VALUES (1)") == ([], 1)
    assert run("read", "FROM made ORDER BY n") == (["n", "5", "8", "9"], 0)


def test_sql_says_what_is_wrong(cluster, sql):
    def failure(token, query, **env):
        with sql(token, query, **env) as shell:
            printed, said = shell.communicate()
        assert shell.returncode != 0 and not printed
        return said

    assert "pip install duckdb-cli" in failure(cluster.token, "FROM t1", PATH=os.devnull)
    assert "does not know this token" in failure("wrong", "FROM t1")
    assert "nowhere" in failure(cluster.token, "FROM nowhere; FROM t1")


def test_sql_trusts_a_local_clusters_certificate(tmp_path):
    with local.up(tmp_path / "cluster", 0, "--tls", "--nodes", "1"):
        def run(*args, **options):
            return subprocess.check_output([local.BINARY, *args, "--dir", tmp_path / "cluster"], text=True, **options)

        (tmp_path / "t.csv").write_text("n\n7\n")
        run("load", tmp_path / "t.csv")
        assert json.loads(run("sql", "--json", "FROM t", env=with_duckdb(tmp_path))) == [{"n": 7}]


def test_spark_renews_keys_that_have_expired(cluster):
    class Spoiler(http.server.BaseHTTPRequestHandler):
        """Passes on a node's answers, but with useless keys in a load's."""

        def do_GET(self):
            answer = cluster.node(0).call("GET", self.path, headers=dict(self.headers))
            if not self.path.endswith("/credentials"):
                answer = re.sub(rb'("s3.secret-access-key"|"s3.session-token-expires-at-ms"):"\w+"', rb'\1:"1"', answer)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(answer)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Spoiler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            assert engines.Spark(cluster.token_only(), f"http://127.0.0.1:{proxy.server_port}").read("t4")["n"].to_pylist() == [4]
        finally:
            proxy.shutdown()
