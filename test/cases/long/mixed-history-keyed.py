# needs: readers kafka
# seconds: 600
"""P138 to P150: keyed tables are written, read, followed, consumed and loaded by an engine while parts fail, and the record is judged against a model.
FAULTS is mixed, replays, losses, rollbacks or disks. FLAGS are those of `up`. ERASE=1 has superseded rows erased within the run, and EPOCHS=default leaves
every setting as it is. PUBLISH=1 publishes the tables, and MORE_GROUPS=1 goes with replays. parts/_mixed_run.py explains SEED, LOAD_SECONDS and RECORD."""
import json
import multiprocessing
import os
import pathlib
import tempfile
import types
from typing import Any

import _keyed_clients as keyed
from _keyed_judge import Judge
from _late_puts import Relay
from _mixed_clients import Client, now
from _mixed_disks import DiskFaults, LostCatalogFaults, RollbackFaults, small_disk
from _mixed_faults import Faults
from _mixed_replays import ReplayFaults
from _mixed_run import keep_logs, work_as_crew
from harness import Cluster, expect, main, wait_until

INJECTORS = {"mixed": Faults, "replays": ReplayFaults, "losses": LostCatalogFaults, "rollbacks": RollbackFaults, "disks": DiskFaults}
NEEDED = ("P142 wrong-rows", "P143 wrong-rows-at-a-version", "P144 wrong-changes", "P144 follower-got-wrong-changes", "P145 engine-got-wrong-rows",
          "P146 delete-miscounted", "P147 consumed-another-change", "P140 commit-forgotten")


def crews(nodes: list[str]) -> list[list[Any]]:
    return [[(f"writer{crew}-{n}", keyed.writer) for n in range(6)] + [(f"deleter{crew}", keyed.deleter)] for crew in range(2)] + [
        [(f"reader-{node}", keyed.reader, node) for node in nodes] + [(f"follower-{name}", keyed.follower, name) for name in keyed.TABLES],
        [("producer", keyed.producer), ("stayer", keyed.consumer, 1000), ("leaver", keyed.consumer, 11)] + [(f"committer{n}", keyed.committer) for n in range(3)],
        [("engine", keyed.engine)], [("static", keyed.static_engine)]]


def create_tables(cluster: Cluster) -> None:
    cluster.create("plain")  # by which the faults see that a node serves
    for name in keyed.TABLES:
        newest = {"newest_by": "at"} if name == keyed.DATED else {}
        columns = [{"name": column, "type": kind, "required": column in ("id", *newest.values())} for column, kind in keyed.COLUMNS.items()]
        cluster.call("PUT", f"/v1/tables/{name}", {"columns": columns, "key": ["id"], **newest}).ok()
    cluster.call("PUT", f"/v1/topics/{keyed.EVENTS_TOPIC}", {"table": keyed.EVENTS, "envelope": "debezium"}).ok()


def publish(cluster: Cluster, name: str) -> Any:
    return cluster.call("PATCH", f"/v1/tables/{name}", {"publish": {"every": "2s", "keep": "1h"}}).ok().json()["publish"]["location"]


def last_look(client: Client, name: str) -> None:
    expect(wait_until(lambda: client.read(name, timeout=30)["status"] == 200, 30, 1), f"{name} cannot be read after the last fault")
    assert wait_until(lambda: client.ask("history", "GET", f"/v1/tables/{name}/versions?offsets=true", about={"name": name}, timeout=30)["status"] == 200, 30, 1)


def record(cluster: Cluster, run: Any, faults: str) -> None:
    run.healed = multiprocessing.RawValue("d", float("inf"))
    processes = [multiprocessing.get_context("fork").Process(target=work_as_crew, args=(run, crew)) for crew in crews(cluster.nodes)]
    for process in processes:
        process.start()
    injector = INJECTORS[faults](Client(run, "faults"))
    injector.play(run.until - 3)
    run.healed.value = now()
    for process in processes:
        process.join()
    injector.check_parts()
    client = Client(run, "operator")
    for name in keyed.TABLES:
        last_look(client, name)
    verified = cluster.cli("verify")
    client.note("verdict", promise="P89", kind="verify-failed", holds=not verified.returncode, detail=(verified.stdout + verified.stderr)[-1500:])


def case() -> str:
    seed, faults, erases = int(os.environ.get("SEED", "1")), os.environ.get("FAULTS", "mixed"), bool(os.environ.get("ERASE"))
    flags, epoch = os.environ.get("FLAGS", "--nodes 3 --catalog-members 3 --store-latency 15ms"), 30 if os.environ.get("EPOCHS") == "default" else 1
    settings = ({"epoch_length": "1s", "file_bytes": 1 << 16} if epoch == 1 else {}) | ({"erase_within": "120s"} if erases else {})
    cluster = Cluster(flags, None if faults in ("mixed", "losses") else small_disk(), **settings)
    relay = Relay(cluster) if faults == "replays" and "--pack-stores" not in flags else None
    create_tables(cluster)
    run = types.SimpleNamespace(cluster=cluster, seed=seed, folder=pathlib.Path(tempfile.mkdtemp()), key_life=min(25 * epoch, 60), relay=relay,
                                until=now() + int(os.environ.get("LOAD_SECONDS", "90")))
    run.published = {name: publish(cluster, name) for name in keyed.TABLES if os.environ.get("PUBLISH")}
    Client(run, "operator").note("start", seed=seed, flags=flags, faults=faults, epoch=epoch, erases=erases)
    try:
        record(cluster, run, faults)
    finally:
        keep_logs(cluster)
        text = "".join(file.read_text() for file in sorted(run.folder.iterdir()))
        if kept := os.environ.get("RECORD"):
            pathlib.Path(kept).write_text(text)
    judge = Judge([json.loads(line) for line in text.splitlines()])
    print(judge.report())
    assert not judge.events["client-failed"], judge.events["client-failed"][0]["error"]
    expect(not judge.findings, f"seed {seed} broke " + ", ".join(f"{kind} ({len(found)})" for kind, found in judge.findings.items()))
    unplayed = [kind for kind in NEEDED + ("P150 published-wrong-rows",) * bool(run.published) if not judge.counts[kind]]
    assert not unplayed, f"the run had no check of {unplayed}"
    return f"seed {seed}: {judge.counts.total()} checks hold"


main(case)
