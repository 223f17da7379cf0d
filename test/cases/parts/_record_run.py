"""Plays the combined history: clients of every kind on the same four tables, two of them keyed, while those are altered, renamed, dropped, sorted, published and expired.

SEED chooses the load and the faults. LOAD_SECONDS is their length. EPOCH is an epoch's seconds, where 30 leaves every setting at its default.
FAULTS is none, mixed, restarts or replays. ENGINES lists who makes statements, and ISOLATION=snapshot lets more of them land.
WITHOUT lists clients to leave out. RECORD names a file for the record,
which `python _record_judge.py FILE` judges again."""
import json
import multiprocessing
import os
import pathlib
import random
import shutil
import subprocess
import tempfile
import time
import traceback
import types

import _record_clients as clients
from _engines_common import choose_snapshot_isolation, set_properties
from _late_puts import Relay
from _mixed_clients import Client, now
from _mixed_faults import Faults
from _mixed_replays import ReplayFaults
from _record_faults import Restarts, work
from _record_judge import Judge
from _record_rows import *
from harness import Cluster, expect, wait_until


def crews(nodes):
    c, without = clients, os.environ.get("WITHOUT", "").split(",")
    all = [[(f"writer{n}", c.writer, 0.07, (1, 8)) for n in range(5)] + [(f"deleter{n}", c.deleter) for n in range(2)] + [(f"changer-{table}", c.changer, table) for table in TABLES],
           [("bulk", c.writer, float(os.environ.get("BULK_EVERY", "4")), (2000, 9000))], [(f"reader-{node}", c.reader, node) for node in nodes[:3]] + [(f"follower{n}", c.follower) for n in range(2)],
           [("librdkafka", c.librdkafka), ("seeker0", c.seeker), ("seeker1", c.seeker)], [("kafkapython", c.kafka_python), ("doors", c.other_doors)], [("increments", c.increments)],
           *[[(f"{engine}{n}-statements", c.statements, engine)] for n, engine in enumerate(os.environ.get("ENGINES", "duckdb,duckdb,pyiceberg").split(","))],
           *[[(f"{engine}-queries", c.queries, engine)] for engine in ("duckdb", "pyiceberg", "clickhouse")]]
    lasting = [[(f"{work.__name__}-{table}", work, table) for table in TABLES for work in (c.scribe, c.historian)],
               [("member0", c.member, 17), ("member1", c.member, 1000)], [("pythonmember", c.python_member)]]
    return [[[one for one in crew if not any(word and word in one[0] for word in without)] for crew in some] for some in (all, lasting)]


def play():
    seed, seconds, epoch, faults = (kind(os.environ.get(name, usual)) for name, kind, usual in (("SEED", int, 1), ("LOAD_SECONDS", int, 90), ("EPOCH", float, 1), ("FAULTS", str, "mixed")))
    pick, context = random.Random(seed), multiprocessing.get_context("fork")
    flags = f"--nodes {pick.choice([3, 3, 4])} --catalog-members {1 if faults == 'none' else 3} --turns {pick.choice(['shared'] * 3 + ['classic'])}"
    flags += pick.choice(["", "", " --store-latency 10ms --catalog-latency 2ms"]) + pick.choice(["", "", "", " --pack-stores 3"])
    directory = tempfile.mkdtemp()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "disk", directory], check=True)
    settings = {} if epoch == 30 else {"epoch_length": f"{epoch}s", "erase_within": f"{int(os.environ.get('ERASE_WITHIN', '170'))}s", "file_bytes": pick.choice([1 << 18, 1 << 27])}
    cluster = Cluster(flags, directory, **settings)
    run = types.SimpleNamespace(cluster=cluster, seed=seed, folder=pathlib.Path(tempfile.mkdtemp()), origin=int(now()), until=now() + 60, key_life=min(25 * epoch, 60), first={},
                                added=context.Value("i", 0), done=context.Event(), change_every=float(os.environ.get("CHANGE_EVERY", "5")))
    run.relay = Relay(cluster) if faults == "replays" and "--pack-stores" not in flags else None
    operator = Client(run, "operator")
    for table in TABLES:
        path = f"/v1/tables/{table}"
        cluster.call("PUT", path, {"columns": COLUMNS} | ({"key": ["k", "z"]} if table in KEYED else {}) | ({"newest_by": "ts"} if table == DATED else {})).ok()
        for change in [{"retention": {"column": "at", "keep": f"{KEEP}s"}}] * (table in EXPIRING) + [{"sort_by": ["g"]}] * (table not in KEYED) + [{"publish": {"every": f"{int(max(2, 2 * epoch))}s", "keep": "1h"}}]:
            cluster.call("PATCH", path, change).ok()
        set_properties(cluster, table, {"turntable.keep-copies": "true"}).ok()
        if os.environ.get("ISOLATION") == "snapshot":
            choose_snapshot_isolation(cluster, table).ok()
        run.first[table] = cluster.call("POST", f"{path}/columns", {"name": "d0", "type": "int"}).ok().json()["version"]
    run.until = now() + seconds
    operator.note("start", begin=now(), seed=seed, flags=flags, settings=settings, faults=faults, origin=run.origin, first=run.first, epoch=epoch,
                  isolation=os.environ.get("ISOLATION"))
    busy, lasting = crews(cluster.nodes)
    numbers = {one[0]: n for n, one in enumerate(one for crew in busy + lasting for one in crew)}
    processes = [context.Process(target=work, args=(run, crew, numbers)) for crew in busy + lasting]
    for process in processes:
        process.start()
    injector = {"restarts": Restarts, "replays": ReplayFaults}.get(faults, Faults)(Client(run, "faults"))
    try:
        injector.play(run.until - 3) if faults != "none" else None
    except Exception:  # noqa: BLE001 - any failure is an outcome
        operator.note("client-failed", error=traceback.format_exc())
    time.sleep(max(0, run.until - now()))
    injector.check_parts()
    wait_until(lambda: not any(process.is_alive() for process in processes[:len(busy)]), 30)
    for process in processes[:len(busy)]:
        process.kill()
    for table in TABLES:
        clients.come_back(operator, table)
        cluster.call("PATCH", f"/v1/tables/{table}", {"retention": None}, timeout=10)
    time.sleep(3)
    for table in TABLES:
        clients.look(operator, table)
        clients.read(operator, operator.any_node(), table, [])
    verified = cluster.cli("verify")
    time.sleep(6)
    operator.note("end", end=now(), verify=verified.returncode and (verified.stdout + verified.stderr)[-1500:], lag=cluster.call("GET", "/v1/consumers").text[:20000],
                  warnings=[line[:400] for part in cluster.nodes for line in cluster.log(part).splitlines() if line.startswith(("panic", "fatal error")) or "ERROR" in line or "panicked" in line][:200])
    run.done.set()
    wait_until(lambda: not any(process.is_alive() for process in processes), 4)
    for process in processes:
        process.kill()
    lines = [line for file in sorted(run.folder.iterdir()) for line in file.read_text().splitlines() if line.endswith("}")]
    if kept := os.environ.get("RECORD"):
        pathlib.Path(kept).write_text("".join(line + "\n" for line in lines))
        shutil.copytree(cluster.directory / "logs", f"{kept}.logs", dirs_exist_ok=True)
    cluster.kill(*cluster.parts)
    judge = Judge(map(json.loads, lines))
    print(judge.report())
    expect(not judge.findings, f"seed {seed} broke " + ", ".join(f"{promise} {kind} ({len(found)})" for (promise, kind), found in judge.findings.items()))
    assert not judge.events["client-failed"], judge.events["client-failed"][0]["error"]
    return f"seed {seed}: {sum(judge.counts.values())} checks hold"
