"""What a door needs to be timed once: a cluster, rows, a table and a stopwatch."""

import contextlib
import json
import os
import pathlib
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from typing import Any

import local
import pyarrow as pa
import pyiceberg.catalog
import turntable
from processes import stat, wait_until
from shapes import Data, check_frame

DOORS: dict[str, Callable[["Trial"], None]] = {}
NDJSON, CSV, ARROW = "application/x-ndjson", "text/csv", "application/vnd.apache.arrow.stream"


def door(name: str, *arguments: Any) -> Callable[[Callable[..., None]], Callable[..., None]]:
    """Registers a function that takes a Trial and these arguments, times one step, and checks its result."""
    def register(function: Callable[..., None]) -> Callable[..., None]:
        DOORS[name] = lambda trial: function(trial, *arguments)
        return function
    return register


class Trial:
    def __init__(self, directory: pathlib.Path, data: Data) -> None:
        self.directory, self.data = directory, data
        self.cluster, self.client = local.Cluster(directory / "cluster.json"), turntable.Client.local(directory)
        self.nodes = [p for p in json.loads((directory / "cluster.json").read_text())["processes"] if p["role"] == "node"]
        self.node = self.cluster.node(0)
        self.seconds = self.node_seconds = 0.0
        self._shared: dict[bool, str] = {}

    def _node_cpu(self) -> float:
        return sum(int(ticks) for node in self.nodes for ticks in stat(node["pid"])[11:13]) / os.sysconf("SC_CLK_TCK")

    @contextlib.contextmanager
    def timed(self) -> Iterator[None]:
        cpu, start = self._node_cpu(), time.perf_counter()
        yield
        self.seconds, self.node_seconds = time.perf_counter() - start, self._node_cpu() - cpu

    def new_name(self) -> str:
        return "t" + uuid.uuid4().hex

    def create(self, keyed: bool = False) -> str:
        table = self.new_name()
        self.client.create_table(table, self.data.frame.schema, key=["id"] if keyed else [])
        return table

    @contextlib.contextmanager
    def filling(self, keyed: bool = False) -> Iterator[str]:
        """Gives a table that is in use, which must have gained exactly the rows afterwards.

        A table's first write takes several times as long as the others, so each node has taken a row for it already.
        """
        table, frame = self.create(keyed), self.data.frame
        firsts = [frame.slice(0, 1).set_column(0, "id", pa.array([i])) for i in range(-len(self.nodes), 0)]
        for node, first in zip(self.nodes, firsts, strict=True):
            with turntable.Client(node["url"], self.cluster.token) as client:
                client.append(table, first)
        yield table
        self.check(table, pa.concat_tables([*firsts, frame]))

    def filled(self, keyed: bool = False) -> str:
        """Returns a new table whose rows are in data files. In a keyed one, every third row has replaced an older one."""
        table, frame = self.new_name(), self.data.frame
        self.client.rename_table(self.create(keyed), table)  # Version 1 then has no rows, and followers can resume after it.
        if keyed:
            self.client.append(table, frame.take(list(range(0, frame.num_rows, 3))).drop_columns("customer"))
        for piece in self.data.pieces:
            version = self.client.append(table, piece.frame).version
        assert wait_until(lambda: b'"checkpoint"' in self.node.call("GET", f"/v1/tables/{table}/versions?after={version}"), 120), "no checkpoint came"
        return table

    def shared(self, keyed: bool = False) -> str:
        """Is filled, for doors that change nothing."""
        if keyed not in self._shared:
            self._shared[keyed] = self.filled(keyed)
        return self._shared[keyed]

    def check(self, table: str, want: pa.Table) -> None:
        check_frame(self.client.read(table), want)

    def duckdb(self, base: str = "iceberg") -> Any:
        return local.attach_duckdb(self.cluster.token_only("admin"), self.node.url, base)

    def pyiceberg(self, base: str = "iceberg") -> Any:
        return pyiceberg.catalog.load_catalog("turntable", type="rest", uri=f"{self.node.url}/{base}", token=self.cluster.token_only("admin").token)

    def command(self, *words: str | pathlib.Path) -> bytes:
        with self.timed():
            return run([local.BINARY, *words, "--dir", self.directory])

    def go(self, name: str, table: str, rows: bytes = b"", count: int = 0) -> bytes:
        """Runs one of godoors' doors, which times itself. One that reads waits for count rows, or else for all of the trial's."""
        urls, brokers = (",".join(node[key] for node in self.nodes) for key in ("url", "kafka"))
        words = [local.BINARY.with_name("godoors"), "-urls", urls, "-brokers", brokers, "-table", table,
                 "-rows", str(count or len(self.data.rows)), "-piece", str(len(self.data.pieces[0].rows)), name]
        with self.timed():
            seconds, _, answer = run(words, input=rows, env=os.environ | {"TURNTABLE_TOKEN": self.cluster.token}).partition(b"\n")
        self.seconds = float(seconds)
        return answer


def run(words: list[Any], **options: Any) -> bytes:
    done = subprocess.run(words, capture_output=True, check=False, **options)
    if done.returncode:
        raise RuntimeError(done.stderr.decode())
    return done.stdout
