"""A real Postgres, and Debezium in a standalone Kafka Connect. They need Debian's postgresql and .venv-connect."""
import glob
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import tempfile

from harness import expect, wait_until

NOBODY = {"user": 65534, "group": 65534, "extra_groups": []} if os.geteuid() == 0 else {}
# The manual's settings for the worker, and then those for the connector.
WORKER, CONNECTOR = ([line.strip() for line in block.splitlines() if "=" in line and "table.include.list" not in line]
                     for block in re.findall(r"```properties\n(.*?)```", pathlib.Path("docs/kafka.md").read_text().partition("## Debezium")[2], re.DOTALL))


class Postgres:
    def __init__(self):
        self.programs, self.directory = glob.glob("/usr/lib/postgresql/*/bin")[0], tempfile.mkdtemp(dir="/tmp")
        if NOBODY:
            os.chown(self.directory, 65534, 65534)
        options = {"cwd": self.directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, **NOBODY}
        subprocess.run([f"{self.programs}/initdb", "-D", ".", "-U", "shop", "-A", "trust", "-E", "UTF8", "--no-sync"], check=True, **options)
        self.process = subprocess.Popen([f"{self.programs}/postgres", "-D", ".", "-h", "127.0.0.1", "-k", self.directory, "-F", "-c", "wal_level=logical"], **options)
        assert wait_until(lambda: self.attempt("select 1").returncode == 0, 60)

    def attempt(self, text):
        return subprocess.run([f"{self.programs}/psql", "-XqAt", "-h", "127.0.0.1", "-U", "shop", "-d", "postgres", "-c", text], capture_output=True, text=True, check=False)

    def sql(self, text):
        done = self.attempt(text)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def send_whole_rows(self):
        """Sets up the tables that there are as the manual says."""
        self.sql(self.sql("select format('alter table %I replica identity full;', tablename) from pg_tables where schemaname = 'public'"))
        self.sql("create publication dbz_publication for all tables with (publish_via_partition_root = true)")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait(30)
        shutil.rmtree(self.directory)


def only(*tables):
    return "table.include.list=" + ",".join(f"public.{table}" for table in tables)


def connect(cluster, worker=(), source=()):
    """Has the manual's settings. Its topics are called shop.public.TABLE."""
    directory = tempfile.mkdtemp()
    login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{cluster.token}";'
    secure = ["security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", f"sasl.jaas.config={login}"]
    files = {
        "worker": [f"bootstrap.servers={cluster.parts[cluster.nodes[0]]['kafka']}", f"offset.storage.file.filename={directory}/offsets", "listeners=http://127.0.0.1:0",
                   "plugin.discovery=service_load", "key.converter=org.apache.kafka.connect.json.JsonConverter", "value.converter=org.apache.kafka.connect.json.JsonConverter",
                   *WORKER, *secure, *(f"producer.{line}" for line in secure), *worker],
        "source": ["name=shop", "connector.class=io.debezium.connector.postgresql.PostgresConnector", "plugin.name=pgoutput", "topic.prefix=shop", *CONNECTOR,
                   "database.hostname=127.0.0.1", "database.port=5432", "database.user=shop", "database.dbname=postgres", *source],
        "log4j": ["log4j.rootLogger=ERROR,out", "log4j.appender.out=org.apache.log4j.FileAppender", f"log4j.appender.out.File={directory}/log",
                  "log4j.appender.out.layout=org.apache.log4j.SimpleLayout"]}
    for name, lines in files.items():
        with open(f"{directory}/{name}.properties", "w") as file:
            file.write("\n".join(lines))
    return subprocess.Popen(["java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", f"{directory}:.venv-connect/*",
                             "org.apache.kafka.connect.cli.ConnectStandalone", f"{directory}/worker.properties", f"{directory}/source.properties"], stderr=subprocess.DEVNULL)


def mirror(cluster, table, *columns):
    for words in ["create", table, "id:long:required", *columns, "--key", "id"], ["topic", "set", f"shop.public.{table}", table, "--envelope", "debezium"]:
        done = cluster.cli(*words)
        assert done.returncode == 0, done.stderr


def log_of(worker):
    log = pathlib.Path(worker.args[-1]).with_name("log")
    return log.read_text() if log.exists() else ""


def has_stopped(worker, advice):
    """Whether Connect's task has ended because a node refused a batch with this advice."""
    return "Task is being killed" in (log := log_of(worker)) and any("InvalidRecordException" in line and advice in line for line in log.splitlines())


def expect_stop(worker, advice):
    expect(wait_until(lambda: has_stopped(worker, advice), 90), f"Connect has not stopped with {advice!r}: {log_of(worker)[:600]}")


def is_waiting(cluster, advice):
    """Whether the status page shows that events wait for their table to be altered."""
    return any("events wait" in one["error"] and advice in one["error"] for one in cluster.call("GET", "/v1/status").ok().json()["refusals"])


def restart(worker):
    worker.terminate()  # It saves its place.
    worker.wait()
    return subprocess.Popen(worker.args, stderr=subprocess.DEVNULL)


def expect_equal(cluster, source, table, seconds=120):
    """For a table whose values Postgres and a read spell alike."""
    wanted = {row["id"]: row for row in json.loads(source.sql(f"select coalesce(json_agg(t), '[]') from {table} t"))}

    def wrong():
        got = {row["id"]: row for row in cluster.rows(table)}
        return sorted(key for key in got.keys() | wanted.keys() if got.get(key) != wanted.get(key))
    if not wait_until(lambda: not wrong(), seconds, 0.5):
        print("refusals:", cluster.call("GET", "/v1/status").json()["refusals"])
        print("Connect:", *(log.read_text()[:2000] for log in pathlib.Path(tempfile.gettempdir()).glob("*/log")))
        print("changes:", *(str(row)[:60] + str(row)[-150:] for row in cluster.rows(table, f"?after=0&where=id.eq.{wrong()[0]}")[-5:]), sep="\n")
        expect(False, f"{table} differs from the source in the keys {wrong()[:50]}")
