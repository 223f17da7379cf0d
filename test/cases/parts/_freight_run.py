"""Plays the freight history: depots with tokens of their own, lookups in a table of millions of rows beside deletes and erasure, followers, and managed topics.

SEED chooses the cluster, the load and the faults, though not the timing. LOAD_SECONDS is their length. RECORD names a file for the record, which
`python3 _freight_judge.py FILE` judges again. The faults are those of the mixed history."""
import itertools
import json
import multiprocessing
import os
import pathlib
import random
import tempfile
import types
from collections.abc import Callable

import _freight_clients as clients
import harness
from _freight_forgeries import try_forgeries
from _freight_judge import Event, Judge
from _freight_model import (
    BATCH,
    DEPOTS,
    KEYED,
    LARGE,
    QUIET,
    TABLES,
    TOPICS,
    loaded_row,
)
from _kafka_wire import Wire
from _mixed_clients import Client, now
from _mixed_disks import small_disk
from _mixed_run import keep_logs, work_as_crew
from harness import Cluster, expect, wait_until

CREWS = [
    [(f"writer{n}", clients.writer, None) for n in range(4)] + [(f"depot-{depot}", clients.writer, depot) for depot in DEPOTS] + [("deleter", clients.deleter)],
    [(f"reader{n}", clients.reader, None) for n in range(3)] + [(f"reader-{depot}", clients.reader, depot) for depot in DEPOTS[:2]],
    [("follower0", clients.follower, LARGE, None), ("follower1", clients.follower, LARGE, DEPOTS[0]), ("follower2", clients.follower, QUIET[0], None),
     ("dismisser", clients.dismisser), ("watcher", clients.watcher), ("seeker", clients.seeker)],
    [("producer0", clients.topic_producer), ("producer1", clients.topic_producer), ("purger", clients.topic_admin)],
    [("stayer", clients.member, 1000), ("leaver", clients.member, 15)],
]
BATCHES = 44  # From 4,194,304 rows on, a table gets finders.
FORK = multiprocessing.get_context("fork")


class Run(types.SimpleNamespace):
    """A cluster with its tables, and what the clients share."""

    def __init__(self, seconds: int) -> None:
        self.seed, self.seconds, self.acts = int(os.environ.get("SEED", "1")), int(os.environ.get("LOAD_SECONDS") or seconds), itertools.count()
        pick = random.Random(self.seed)
        flags = "--catalog-members 3 " + pick.choice(["--nodes 4", "--nodes 5", "--nodes 5 --zones 3"]) + pick.choice(["", " --store-latency 10ms --catalog-latency 2ms"])
        flags += pick.choice(["", "", " --pack-stores 3"])
        print(f"seed {self.seed}: {flags}")
        self.cluster = Cluster(flags, small_disk(), epoch_length="1s", erase_within="120s")
        self.key_life, self.relay, self.partitions, self.until = 22, None, 3, now() + 600
        self.upgraded, self.tokens, self.folder = FORK.Event(), FORK.Manager().dict(), pathlib.Path(tempfile.mkdtemp())
        self.operator = Client(self, "operator")
        for table in TABLES:
            columns = [{"name": "id", "type": "long"}] + [{"name": name, "type": "string", "required": True} for name in ("depot", "parcel")]
            self.cluster.call("PUT", f"/v1/tables/{table}", {"columns": columns} | ({"key": ["depot", "parcel"]} if table == KEYED else {})).ok()
        for n in range(BATCHES):
            body = "".join('{{"id":{},"depot":"{}","parcel":"P{}"}}\n'.format(*loaded_row(i)) for i in range(n * BATCH, (n + 1) * BATCH))
            self.operator.note("send", table=LARGE, name=f"load-{n}", batch=BATCH, begin=now(), **{"as": None})
            assert wait_until(lambda n=n, body=body: self.cluster.append(LARGE, body, key=f"load-{n}", node=n).status == 200, 20)
        self.loaded, self.loaded_by = BATCHES * BATCH, self.cluster.call("GET", f"/v1/tables/{LARGE}").ok().json()["version"]

    def use_format_7(self) -> None:
        """One depot's token is made singly, and the others' in an array."""
        wanted = [{"name": depot, "right": "write", "where": {"column": "depot", "value": depot}} for depot in DEPOTS]
        made = [self.cluster.call("POST", "/v1/tokens", wanted[0]).ok().json(), *self.cluster.call("POST", "/v1/tokens", json.dumps(wanted[1:])).ok().json()]
        self.tokens.update({token["name"]: token["token"] for token in made})
        (creator := FORK.Process(target=clients.create_topics, args=(self.cluster,))).start()  # A process that has used librdkafka can't fork safely.
        creator.join()
        assert not creator.exitcode, "the topics could not be created"
        self.upgraded.set()

    def start_clients(self, seconds: float) -> None:
        act, self.until = next(self.acts), now() + seconds
        crews = [[(f"{name}.{act}", *rest) for name, *rest in crew] for crew in CREWS]
        self.first_ids = {name: (100 * act + n + 1) * 10**8 for n, (name, *_) in enumerate(itertools.chain(*crews))}
        self.crews = [FORK.Process(target=work_as_crew, args=(self, crew)) for crew in crews]
        for crew in self.crews:
            crew.start()

    def verdict(self, kind: str, holds: object, detail: object = "") -> None:
        self.operator.note("verdict", kind=kind, holds=bool(holds), detail=str(detail)[-1500:])

    def last_look(self) -> None:
        """Lets the clients finish and the group catch up, and reads everything."""
        c = self.cluster
        self.verdict("not-ready-again", c.await_ready(seconds=30))
        for crew in self.crews[:-1]:
            crew.join()
        self.read_topics()
        wait_until(self.group_has_caught_up, 30, 1)
        self.crews[-1].kill()
        for table in TABLES:
            self.verdict("last-read-refused", wait_until(lambda table=table: clients.read(self.operator, table, {"least": self.loaded} if table == LARGE else {}, timeout=30), 30, 1), table)
        reply = c.call("GET", f"/v1/tables/{LARGE}/rows?where=id.lt.{self.loaded}&columns=id", headers={"Accept": "text/csv"}, timeout=120).ok()
        runs = (list(run) for _, run in itertools.groupby(enumerate(map(int, reply.text.split()[1:])), lambda pair: pair[1] - pair[0]))
        self.operator.note("loaded-rows", table=LARGE, version=int(reply.headers["Turntable-Version"]), ranges=[[run[0][1], run[-1][1] + 1] for run in runs])
        for table in TABLES:
            self.operator.note("history", table=table, versions=c.versions(table))
        self.verdict("panic", not (lines := [line for part in c.parts for line in c.log(part).splitlines() if line.startswith(("panic:", "fatal error:"))]), lines)

    def read_topics(self) -> None:
        wire = Wire(self.cluster)
        for topic in TOPICS:
            count = self.cluster.call("GET", f"/v1/topics/{topic}").ok().json()["partitions"]
            self.partitions, ends = max(self.partitions, count), wire.offsets(topic, -1, range(count))
            for partition, (_, _, offset) in wire.offsets(topic, -2, range(count)).items():
                deadline = now() + 20
                while offset < ends[partition][2] and now() < deadline:
                    offset = clients.fetch(self.operator, wire, topic, partition, offset, last=True)["next"]

    def group_has_caught_up(self) -> bool:
        events = self.events(("operator", "stayer", "leaver"))
        ends = {(e["topic"], e["partition"]): e["records"][-1][0] for e in events if e.get("last") and e["records"]}
        return set(ends.items()) <= {((e["topic"], e["partition"]), e["record"][0]) for e in events if e["op"] == "consumed"}

    def events(self, of: tuple[str, ...] = ("",)) -> list[Event]:
        return [json.loads(line) for file in sorted(self.folder.iterdir()) if file.name.startswith(of) for line in file.read_text().splitlines(True) if line.endswith("\n")]

    def judge(self, events: list[Event], whole: bool = True) -> str:
        if kept := os.environ.get("RECORD"):
            pathlib.Path(kept).write_text("".join(json.dumps(event) + "\n" for event in events))
        judge = Judge(events)
        print(judge.report())
        expect(not judge.findings, f"seed {self.seed} broke " + ", ".join(f"{kind} ({len(found)})" for kind, found in judge.findings.items()))
        assert not judge.events["client-failed"], judge.events["client-failed"][0]["error"]
        assert not whole or not judge.unplayed(), f"the run had no {judge.unplayed()}"
        return ", ".join(f"{count} {what}" for what, count in (judge.operations() | {"forgeries caught": try_forgeries(events)}).items())

    def finish(self) -> str:
        self.last_look()
        self.verdict("verify-fails", not (verified := self.cluster.cli("verify")).returncode, verified.stdout + verified.stderr)
        self.cluster.kill(*self.cluster.parts)
        return self.judge(self.events())


def main(history: Callable[[Run], str], seconds: int) -> None:
    """Plays a function of a Run, and keeps the logs if that fails."""
    def case() -> str:
        run = Run(seconds)
        try:
            return f"seed {run.seed}: {history(run)}"
        except Exception:
            keep_logs(run.cluster)
            raise
    harness.main(case)
