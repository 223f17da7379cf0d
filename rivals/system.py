"""What every system in systems/ has: a store, processes on machines that can die, and a table that DuckDB reads."""

import contextlib
import glob
import itertools
import os
import pathlib
import select
import shutil
import socket
import subprocess
import sys
import time

import psutil
import psycopg2
import pyarrow as pa
import pyarrow.json
import requests

import local

STORE_LATENCY = "25ms"
HOP = "5ms"  # the round trip between any two of a system's machines, its catalog included
DRIVER = local.BINARY.with_name("rivals-driver")
ACCESS_KEY, SECRET_KEY = "rivals", "not-a-secret-at-all"

SCHEMA = pa.schema([
    ("parcel", pa.string()), ("scanned_at", pa.timestamp("us", "UTC")), ("depot", pa.int32()), ("event", pa.string()),
    ("postcode", pa.string()), ("weight_kg", pa.float64()), ("order_id", pa.int64()), ("fragile", pa.bool_()),
])
SQL_COLUMNS = "parcel text, scanned_at timestamptz, depot int, event text, postcode text, weight_kg float8, order_id bigint, fragile bool"


def until(condition, seconds=60):
    """Returns the condition's first true value. Until the time is up, an error counts as false."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(Exception):
            if value := condition():
                return value
        time.sleep(0.02)
    if value := condition():
        return value
    raise TimeoutError(f"waited {seconds} s in vain")


def listening(port):
    until(lambda: socket.create_connection(("127.0.0.1", port))).close()


def sql(port, statement):
    with contextlib.closing(psycopg2.connect(host="127.0.0.1", port=port, user="postgres")) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(statement)
        return cursor.fetchall() if cursor.description else None


def store_at(port):
    return {"endpoint": f"http://127.0.0.1:{port}", "access_key": ACCESS_KEY, "secret_key": SECRET_KEY}


def family(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return [process, *process.children(recursive=True)]
    return []


class System:
    """A subclass has start(), which sets addresses; lose_machine(); and either table(db) or select()."""

    protocol = None  # in which the driver speaks to the addresses
    extensions = ()  # that DuckDB needs
    warm_up = 3  # seconds
    limit_ms = 250  # the p99 that counts as taking a load; longer for a system that misses this at any load
    lag = 0  # the most seconds that an acknowledged row may take to appear before it counts as lost

    def __init__(self, directory, base_port):
        self.directory, self.ports = directory, itertools.count(base_port)
        self.processes, self.uncharged, self.driver_env = {}, set(), {}

    def start_store(self):
        real, self.store_port = next(self.ports), next(self.ports)
        self.run("store", [local.BINARY, "store", "--listen", f"127.0.0.1:{real}", "--dir", self.directory / "store", "--latency",
                           STORE_LATENCY, "--access-key", ACCESS_KEY, "--secret-key", SECRET_KEY], charged=False)
        self.run("counter", [DRIVER, "count", f"127.0.0.1:{self.store_port}", f"127.0.0.1:{real}"], charged=False)
        listening(real)
        listening(self.store_port)

    def run(self, name, command, charged=True, **options):
        """Starts a process, whose disk is the folder of the same name."""
        with open(self.directory / f"{name}.log", "ab") as log:
            options = {"stdout": log, "stderr": log, "cwd": self.directory} | options
            self.processes[name] = psutil.Popen([str(word) for word in command], **options)
        if not charged:
            self.uncharged.add(name)
        return self.processes[name]

    def log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def destroy(self, *names):
        """Is kill -9, and the loss of the disk."""
        victims = [self.processes.pop(name) for name in names]
        for process in [member for victim in victims for member in family(victim)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        for victim in victims:
            victim.wait()
        for name in names:
            with contextlib.suppress(FileNotFoundError):  # Renaming takes no time. The whole directory is deleted later.
                (self.directory / name).rename(self.directory / f"{name}.lost-{time.time()}")

    def far(self, port):
        """Returns a port that leads to the given one over a hop."""
        proxy = next(self.ports)
        self.run(f"hop-{proxy}", [DRIVER, "delay", f"127.0.0.1:{proxy}", f"127.0.0.1:{port}", HOP], charged=False)
        listening(proxy)
        return proxy

    def postgres(self, name, port, standby_of=None, **settings):
        """Starts a Postgres on an empty disk, with its default durability."""
        tools = pathlib.Path(shutil.which("initdb") or max(glob.glob("/usr/lib/postgresql/*/bin/initdb"))).resolve().parent
        data, user = self.directory / name, "nobody" if os.geteuid() == 0 else None  # Postgres refuses to run as root.
        data.mkdir(mode=0o700)
        if user:
            shutil.chown(data, user)
        make = ["pg_basebackup", "-R", "-c", "fast", "-h", "127.0.0.1", "-p", str(standby_of)] if standby_of else ["initdb", "--auth=trust"]
        subprocess.run([tools / make[0], *make[1:], "-D", data, "-U", "postgres", "--no-sync"], check=True, user=user, cwd=data, capture_output=True)
        self.run(name, [tools / "postgres", "-D", data, "-p", port, "-h", "127.0.0.1", "-k", "",
                        *(f"--{key}={value}" for key, value in settings.items())], user=user)
        until(lambda: sql(port, "SELECT 1"))

    def start_catalog(self):
        port = next(self.ports)
        self.postgres("catalog", port)
        self.catalog_port = self.far(port)

    def cpu_seconds(self):
        """Leaves out Java's compilers, which are busy only because the run is short."""
        total = 0
        for name in self.processes.keys() - self.uncharged:
            for process in family(self.processes[name]):
                with contextlib.suppress(psutil.NoSuchProcess):
                    total += sum(process.cpu_times()[:4])
                    for thread in process.threads() if process.name() == "java" else ():
                        with contextlib.suppress(OSError):
                            if "Compiler" in pathlib.Path(f"/proc/{process.pid}/task/{thread.id}/comm").read_text():
                                total -= thread.user_time + thread.system_time
        return total

    def puts(self):
        return int(requests.get(f"http://127.0.0.1:{self.store_port}/count").text)

    def settle(self):
        """Waits for any work that is left from the highest load, and would be mistaken for the cost of a death."""

    def reader(self):
        return local.connect_duckdb(store_at(self.store_port), *self.extensions)

    def select(self, db, columns, where="true"):
        """Returns a query of the table as it is now, for a DuckDB from reader()."""
        return f"SELECT {columns} FROM {self.table(db)} WHERE {where}"


class Batched(System):
    """One batching server and an idle standby. Each runs a command that commits batches, as serve() does."""

    protocol = "batcher"

    def start_batcher(self, name, port, *command):
        self.run(name, [DRIVER, "batch", f"127.0.0.1:{port}", *command])

    def start_batchers(self, *command):
        self.addresses = [next(self.ports), next(self.ports)]
        for name, port in zip(("batcher", "standby"), self.addresses):
            self.start_batcher(name, port, *command)
        for port in self.addresses:
            listening(port)

    def lose_machine(self):
        self.destroy("batcher")


def serve(commit, gap=0, idle=lambda: None):
    """Is the back half of a batching server, which starts a commit every gap seconds at most. See driver/batch.go."""
    while os.write(1, b"?"):
        while not select.select([sys.stdin], [], [], 1)[0]:
            idle()
        if not (size := sys.stdin.buffer.readline()):
            return
        start = time.monotonic()
        commit(sys.stdin.buffer.read(int(size)))
        os.write(1, b".")
        time.sleep(max(0, start + gap - time.monotonic()))


def parse(ndjson):
    return pa.json.read_json(pa.BufferReader(ndjson), parse_options=pa.json.ParseOptions(explicit_schema=SCHEMA))
