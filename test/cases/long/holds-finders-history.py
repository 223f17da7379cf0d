# seconds: 900
# takes: 140
# fails: ^\{'stall while an emptied member has no vote yet': \d+\}$
"""A history of lookups, writes, deletes and expiries in tables that are large enough for finders, on many nodes, judged against a replay of the tables' histories.

SEED, LOAD_SECONDS, EPOCH, FLAGS, BASE (rows) and FAULTS (none, mixed, replays or restores) change the run. RECORD names a file for its record, and JUDGE one to judge again."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import bisect
import collections
import datetime
import itertools
import json
import multiprocessing
import os
import pathlib
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
import types
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from _mixed_clients import Client, now, stamp
from _mixed_disks import LostCatalogFaults
from _mixed_faults import Faults
from _mixed_replays import ReplayFaults
from harness import Cluster, expect, main, wait_until

E = os.environ.get
SEED, SECONDS, EPOCH, BASE, FAULTS = int(E("SEED", 1)), int(E("LOAD_SECONDS", 120)), float(E("EPOCH", 1)), int(E("BASE", 4_800_000)), E("FAULTS", "mixed")
TABLES, BATCH = E("TABLES", "plain,keyed").split(","), min(100_000, BASE // 20)
pick = random.Random(SEED)
IDS = sorted(set(pick.sample(range(BASE), 1500)) | {b + d for b in (1 << 22, BATCH, 2 * BATCH) for d in (-1, 0, 1) if b < BASE} | set(range(BASE, BASE + 200)))
HOT, KEEP, T0 = pick.sample(IDS, 25), 3600, int(E("T0", now()))
COLUMNS = "id,tag,ts,w,_turntable_version"
expiring = lambda id: id < BASE // 20 or id % 97 == 0
at = lambda id: T0 - KEEP + 60 + (id * SECONDS * 20 // BASE if id < BASE // 20 else id % SECONDS) if expiring(id) else None
some = lambda c: c.random.choice(HOT if c.chance(0.3) else IDS)


def writer(c, numbered):
    for n, _ in zip(itertools.count(1), c.rounds(0.03)):
        table, w = c.random.choice(TABLES), f"{c.name}.{n}"
        rows = [{"id": some(c), "tag": f"t{some(c)}", "ts": int(now() - T0) + c.random.randint(-20, 20), "w": f"{w}.{i}"} for i in range(c.random.choice([1, 1, 2, 6]))]
        for row in rows:
            if table != "plain" and c.chance(0.15):
                row["_turntable_deleted"] = True
        key = f"{c.name}/{n}" if numbered else w
        headers = {"Turntable-Producer": c.name, "Turntable-Sequence": str(n)} if numbered else {"Idempotency-Key": key}
        c.note("write", table=table, key=key, rows=rows)
        filler = [{"id": BASE + 1000 + c.random.randrange(10**6), "tag": "f", "ts": 0, "w": "f"} for _ in range(c.random.choice([0] * 30 + [2000]))]
        send = lambda: c.ask("append", "POST", f"/v1/tables/{table}/rows", rows + filler, headers=headers, about={"table": table, "key": key})
        if c.insist(lambda *_: send(), c.run.key_life)["status"] == 200 and numbered:
            c.known[n] = table, key, rows + filler, headers
        if c.known and c.chance(0.1):
            t, k, body, h = c.known[c.random.choice(list(c.known))]
            c.ask("append", "POST", f"/v1/tables/{t}/rows", body, headers=h, about={"table": t, "key": k})
        if c.chance(0.5):
            look(c, table, [("id", "in", [rows[0]["id"]])])


def query(where):
    return "&".join("where=" + urllib.parse.quote(f"{col}.in.{json.dumps(v)}" if op == "in" else f"{col}.{op}.{v}") for col, op, v in where)


def matches(row, where):
    return all({"in": lambda a: a in v, "ge": lambda a: a >= v, "lt": lambda a: a < v}[op](row[col]) for col, op, v in where)


def filters(c):
    n = c.random.choice([1, 1, 1, 3, 20])
    where = [("id", "in", sorted({some(c) for _ in range(n)}))] if c.chance(0.6) else [("tag", "in", sorted({f"t{some(c)}" for _ in range(n)}))]
    return where + [("ts", "ge", c.random.randint(0, int(now() - T0)))] * c.chance(0.15)


def look(c, table, where, extra="", **about):
    return c.ask("read", "GET", f"/v1/tables/{table}/rows?columns={COLUMNS}&{query(where)}{extra}", about={"table": table, "where": where, **about}, timeout=6)


def reader(c):
    seen = {t: [1] for t in TABLES}
    for _ in c.rounds(0.04):
        table, where, dice = c.random.choice(TABLES), filters(c), c.random.random()
        old = c.random.choice(seen[table][-c.random.choice([5, 50, 500]):])
        if dice < 0.07: got = look(c, table, where, f"&version={old}", old=old)
        elif dice < 0.2 and table == "plain": got = look(c, table, where, f"&after={old}", after=old)
        elif dice < 0.3 and table == "plain": got = look(c, table, where, f"&newest={where[0][0]}&by=ts", newest=where[0][0])
        else: got = look(c, table, where)
        if got["status"] == 200 and dice > 0.07:
            seen[table].append(got["version"])


def deleter(c):
    for n, _ in enumerate(c.rounds(0.5)):
        table, key, first = c.random.choice(TABLES), f"{c.name}.{n}", c.random.randrange(BASE)
        where = [("id", "ge", first), ("id", "lt", first + BASE // 150)] if c.chance(0.06) else filters(c)
        c.note("wish", table=table, key=key, where=where)
        c.insist(lambda *_: c.ask("delete", "DELETE", f"/v1/tables/{table}/rows?{query(where)}", headers={"Idempotency-Key": key}, about={"table": table, "key": key}, timeout=8), c.run.key_life)


def historian(c):
    last = dict.fromkeys(TABLES, 0)
    for _ in c.rounds(1):
        for table in TABLES:
            if (got := c.ask("history", "GET", f"/v1/tables/{table}/versions?after={max(last[table] - 20, 0)}", about={"table": table}))["status"] == 200 and got["answer"]:
                last[table] = json.loads(got["answer"].splitlines()[-1])["version"]


def pinned(c, node):
    for n, _ in enumerate(c.rounds(0.4)):
        c.ask("pinned", "POST", "/v1/tables/pinned/rows", [{"id": n, "val": node}], node=node, timeout=25, about={"n": n})


def crew(run, members):
    threads = [threading.Thread(target=work, args=(Client(run, name), *more)) for name, work, *more in members]
    [t.start() for t in threads], [t.join() for t in threads]


def judge(events):
    by, bad, counts = collections.defaultdict(list), collections.defaultdict(list), collections.Counter()
    for e in events:
        by[e["op"]].append(e)
        counts[e["op"], e.get("status")] += 1
    for table in TABLES:
        mine = lambda op: [e for e in by[op] if e["table"] == table]
        history, writes, wishes = {}, {e["key"]: e["rows"] for e in mine("write")}, {e["key"]: e["where"] for e in mine("wish")}
        for e in mine("history"):
            for v in map(json.loads, e["answer"].splitlines() if e["status"] == 200 else []):
                shape = lambda v: (v["kind"], [w["key"] for w in v["writes"]], v.get("removed"), v["parent"], v["time"])
                if shape(history.setdefault(v["version"], v)) != shape(v): bad["fork"].append((table, history[v["version"]], v))
        if sorted(history) != list(range(1, len(history) + 1)): bad["gap"].append(table); continue
        reads, state, floors, landed = collections.defaultdict(list), collections.defaultdict(list), {}, {}
        for e in mine("read"):
            if e["status"] == 200: reads[e["version"]].append(e)
        order = itertools.count()
        tags = collections.defaultdict(set)

        def put(row, version):
            row, id = {**row, "_turntable_version": version, "n": next(order)}, row["id"]
            tags[row["tag"]].add(id)
            if table == "plain": return state[id].append(row)
            rank = row["ts"] if table == "keyed" else 0
            highest = (state[id][0]["ts"] if table == "keyed" else 0) if state[id] else floors.get(id, -1e9)
            if row.get("_turntable_deleted"):
                floors[id] = max(floors.get(id, -1e9), rank)
                if rank >= highest: state[id] = []
            elif rank >= highest: state[id] = [row]

        def select(where):
            col, op, v = where[0]
            ids = list(state) if op != "in" else v if col == "id" else set().union(*(tags[t] for t in v))
            return sorted((r for id in ids for r in state[id] if matches(r, where)), key=lambda r: r["n"])
        for number, v in sorted(history.items()):
            if number > 1 and v["time"] and datetime.datetime.fromisoformat(v["time"]) < datetime.datetime.fromisoformat(history[number - 1]["time"]): bad["time falls"].append(v)
            for key in [w["key"] for w in v["writes"] if v["kind"] == "append" and w["rows"]] + [v.get("key")] * (v["kind"] == "delete"):
                if landed.setdefault(key, number) != number: bad["twice"].append((table, key, landed[key], number))
                if v["kind"] == "delete":
                    gone = select(wishes[key])
                    if wishes[key][0][1] == "in" and len(gone) != v.get("removed", 0): bad["count"].append((table, v, wishes[key], gone))
                    for r in gone: state[r["id"]].remove(r)
                elif key.startswith("base"):
                    for id in IDS:
                        if id < BASE and id // BATCH == int(key[4:]): put({"id": id, "tag": f"t{id}", "ts": 0, "w": None}, number)
                else:
                    for row in writes[key]: put(row, number)
            if v["kind"] == "expire":
                before = datetime.datetime.fromisoformat(v["older_than"]).timestamp()
                for id in state: state[id] = [r for r in state[id] if not (r["w"] is None and expiring(id) and at(id) < before)]
            for e in reads.pop(number, []):
                want = [r for r in select(e["where"]) if r["_turntable_version"] > e.get("after", 0)]
                if col := e.get("newest"):
                    want = sorted({r[col]: r for r in sorted(want, key=lambda r: r["ts"])}.values(), key=lambda r: r["n"])
                want, got = [{k: r[k] for k in COLUMNS.split(",")} for r in want], [json.loads(line) for line in e["answer"].splitlines()]
                counts["judged"] += 1
                counts["judged rows"] += len(got)
                if want != got: bad["wrong rows"].append((table, {**e, "answer": None}, "lacks", [r for r in want if r not in got][:4], "extra", [r for r in got if r not in want][:4]))
        if reads: bad["unknown version"].append((table, list(reads)[:5]))
        acks, _firsts = sorted((e["end"], e["answer"]["version"]) for e in mine("append") + mine("delete") if e["status"] == 200), collections.Counter()
        acks = sorted(acks + [(e["end"], e["version"]) for e in mine("read") if e["status"] == 200])
        times, highs = [t for t, _ in acks], [0, *itertools.accumulate((v for _, v in acks), max)]
        attempts = collections.defaultdict(list)
        for e in mine("append") + mine("delete"):
            attempts[e["key"]].append(e)
            if e["status"] == 200 and landed.get(e["key"]) != e["answer"]["version"]: bad["lost"].append((e, landed.get(e["key"])))
            if e["status"] in (400, 404, 409, 422, 500): bad[f"status {e['status']}"].append(e)
        for key, tried in attempts.items():
            if sum(e["status"] == 200 and not e["answer"]["duplicate"] for e in tried) > 1: bad["two originals"].append(tried)
            if key in landed and all(e["status"] in (429, 503) for e in tried): bad["refused and landed"].append(tried)
            if key in landed and landed[key] <= highs[bisect.bisect(times, min(e["begin"] for e in tried))]: bad["order"].append(tried)
        for e in mine("read"):
            if e["status"] == 200 and "old" not in e and e["version"] < highs[bisect.bisect(times, e["begin"])]: bad["stale"].append(e)
            if e["status"] in (400, 404, 409) or e["status"] == 410 and "old" not in e: bad[f"read {e['status']}"].append(e)
        counts.update(f"{table} {v['kind']}" for v in history.values())
    held = collections.Counter((r["val"], r["id"]) for r in by["end"][0]["pinned"])
    for e in by["pinned"]:
        if held[e["node"], e["n"]] not in ([1] if e["status"] == 200 else [0] if e["status"] in (429, 503) else [0, 1]): bad["pinned"].append(e)
    worst = 0
    for node in {e["node"] for e in by["pinned"]}:
        marks = sorted([e["end"] for e in by["pinned"] if e["node"] == node and e["status"] == 200])
        for a, b in itertools.pairwise(marks):
            a = max([a] + [f["end"] for f in by["fault"] if node in f["excused"] and f["begin"] < b])
            worst = max(worst, b - a)
            if b - a > 15:
                during = [f for f in by["fault"] if a - 5 < f["end"] and f["begin"] < b]
                emptied = [f["end"] for f in by["fault"] if f["kind"] == "empty a member"]
                two_out = any("a member" in f["kind"] and 0 < f["begin"] - at < 7 and b - max(a, f["end"]) <= 15 for f in during for at in emptied)
                bad["stall while an emptied member has no vote yet" if two_out else "stall"].append((node, stamp(a), b - a, [f["kind"] for f in during]))
    for e in by["exit"] + [e for e in by["verdict"] if not e["holds"]] + [e for e in by["end"] if e["verify"] or e["panics"]]: bad[e["op"]].append({**e, "pinned": None})
    print(dict(counts), f"longest wait {worst:.1f}")
    for kind, found in bad.items():
        print("==", kind, len(found), *(str(f)[:1100] for f in found[:4]), sep="\n  ")
    return bad


def case():
    directory = tempfile.mkdtemp()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "disk", directory], check=True)
    settings = {} if EPOCH == 30 else {"epoch_length": f"{EPOCH}s", "erase_within": f"{int(120 * EPOCH)}s", "file_bytes": E("FILE_BYTES", 1 << 20)}
    c = Cluster(E("FLAGS", "--nodes 7 --zones 3 --catalog-members 3"), directory, **settings)
    run = types.SimpleNamespace(cluster=c, seed=SEED, folder=pathlib.Path(tempfile.mkdtemp()), key_life=min(20 * EPOCH, 60), relay=None, epoch=EPOCH)
    c.create("pinned")
    for table in TABLES:
        columns = [{"name": n, "type": t, "required": n in ("id", "ts")} for n, t in {"id": "long", "tag": "string", "ts": "long", "w": "string", "at": "timestamptz"}.items()]
        c.call("PUT", f"/v1/tables/{table}", {"columns": columns} | {"plain": {}, "last": {"key": ["id"]}, "keyed": {"key": ["id"], "newest_by": "ts"}}[table]).ok()

    def load(batch):
        body = "id,tag,ts,at\n" + "".join(f"{id},t{id},0,{stamp(at(id)) if expiring(id) else ''}\n" for id in range(batch * BATCH, (batch + 1) * BATCH))
        for table in TABLES:
            assert wait_until(lambda: c.append(table, body, key=f"base{batch}", node=batch, headers={"Content-Type": "text/csv"}).status == 200, 60)
    list(ThreadPoolExecutor(2).map(load, range(BASE // BATCH)))
    for table in TABLES:
        c.call("PATCH", f"/v1/tables/{table}", {"retention": {"column": "at", "keep": f"{KEEP}s"}}).ok()
    print(f"T0={T0} loaded in {now() - T0:.0f} s")
    run.until = now() + SECONDS
    crews = [[(f"w{n}", writer, n % 2) for n in range(4)] + [("d0", deleter), ("d1", deleter), ("h", historian)], [(f"r{n}", reader) for n in range(6)] + [(f"p{node}", pinned, node) for node in c.nodes]]
    processes = [multiprocessing.get_context("fork").Process(target=crew, args=(run, members)) for members in crews]
    [p.start() for p in processes]
    operator = Client(run, "operator")
    time.sleep(10)
    if FAULTS != "none":
        {"mixed": Faults, "replays": ReplayFaults, "restores": LostCatalogFaults}[FAULTS](operator).play(run.until)
    [p.join(max(1, run.until + 40 - now())) for p in processes], [p.kill() for p in processes]
    c.await_ready()
    for node in c.nodes:
        print(node, re.findall(r"(?m)^turntable_(finder_tables.*|lookup_index_bytes.*|forwarded_lookups_total.*|contained_panics.*)", c.call("GET", "/metrics", node=node).text))
    for table in TABLES:
        for ids in itertools.batched(IDS, 200) if hasattr(itertools, "batched") else [IDS[i:i + 200] for i in range(0, len(IDS), 200)]:
            assert wait_until(lambda: look(operator, table, [("id", "in", list(ids))])["status"] == 200, 40)
        operator.ask("history", "GET", f"/v1/tables/{table}/versions", about={"table": table}, timeout=30)
    verified = c.cli("verify")
    operator.note("end", pinned=c.rows("pinned"), verify=verified.returncode and (verified.stdout + verified.stderr)[-900:], panics=[p for p in c.parts if re.search("panic|fatal error", c.log(p))])
    events = [json.loads(line) for f in run.folder.iterdir() for line in f.read_text().splitlines() if line.endswith("}")]
    if kept := E("RECORD"):
        pathlib.Path(kept).write_text("".join(json.dumps(e) + "\n" for e in events))
        shutil.copytree(c.directory / "logs", kept + ".logs", dirs_exist_ok=True)
    c.kill(*c.parts)
    expect(not (bad := judge(events)), {kind: len(found) for kind, found in bad.items()})


main((lambda: expect(not judge([json.loads(line) for line in pathlib.Path(E("JUDGE")).read_text().splitlines()]), "broken")) if E("JUDGE") else case)
