# seconds: 1500
# takes: 280
"""One object at a time is flipped, cut short or lost, on a store that has no checksums. Every answer of a fresh node must be the one from before, or an error (R19)."""
import collections
import os
import random
import re
import time

import harness
from _durability_parts import get, keys, lose, put, start, stop
from _mixed_clients import stamp
from _record_ledger_wire import Wire
from harness import Cluster, expect

dice, E = random.Random(int(os.environ.get("SEED", "1"))), os.environ.get


def case():
    c, asks = Cluster("--nodes 1", epoch_length="500ms", file_bytes=1 << 16), {}
    tables = ["plain", "keyed", "last"]

    def use(t, n, kept):
        for _ in range(n):
            i, kind = dice.getrandbits(30), dice.random()
            g = {"Turntable-Generation": c.call("GET", f"/v1/tables/{t}").ok().headers["Turntable-Generation"]}
            if kind < 0.25:
                where = dice.choice([f"id.eq.{dice.randrange(300)}", f"tag.eq.t{dice.randrange(40)}"])
                q = ("DELETE", f"/v1/tables/{t}/rows?keep_copies=true&where={where}", None, {"Idempotency-Key": f"d{i}", **g})
            else:
                rows = [{"id": dice.randrange(300), "ts": dice.randrange(100), "tag": f"t{dice.randrange(40)}", "at": stamp(time.time() - 7200) if dice.random() < 0.1 else None} |
                        ({"_turntable_deleted": True} if t != "plain" and dice.random() < 0.2 else {}) for _ in range(dice.choice([1, 10, 40]))]
                rows += [{"id": 1000 + dice.randrange(10**5), "ts": 1, "tag": f"t{dice.randrange(40)}"} for _ in range(30000 * (kind > 0.96))] + [{"id": "bad"}] * (kind < 0.35)
                name = {"Idempotency-Key": f"w{i}"} if i % 2 else {"Turntable-Producer": f"p{i % 5}", "Turntable-Sequence": str(i)}
                q = ("POST", f"/v1/tables/{t}/rows?bad_rows=divert", rows, name | g)
            c.call(q[0], q[1], q[2], headers=q[3]).ok()
            if (kept or "Turntable-Producer" in q[3]) and len(q[2] or []) < 100 and dice.random() < 0.5:
                asks[f"repeat {t} {q[0]} {i}"] = q
    for t in tables:
        columns = [{"name": n, "type": k, "required": n in ("id", "ts")} for n, k in {"id": "long", "tag": "string", "ts": "long", "at": "timestamptz"}.items()]
        c.call("PUT", f"/v1/tables/{t}", {"columns": columns} | {"plain": {}, "last": {"key": ["id"]}, "keyed": {"key": ["id"], "newest_by": "ts"}}[t]).ok()
        c.call("PATCH", f"/v1/tables/{t}", {"retention": {"column": "at", "keep": "1h"}}).ok()
    for _ in range(6):
        [use(t, 8, False) for t in tables]
        time.sleep(4)
    [use(t, 6, True) for t in tables]
    time.sleep(4)
    for t in tables:
        c.call("PATCH", f"/v1/tables/{t}", {"retention": None}).ok()
    stop(c)
    start(c, "30s")
    [use(t, 6, True) for t in tables]
    for t in tables:
        d = c.call("GET", f"/v1/tables/{t}").ok()
        v, g = d.json()["version"], {"Turntable-Generation": d.headers["Turntable-Generation"]}
        small = "&where=id.lt.300"
        for q in ["", "where=id.in.[1,2,3,4,5,6,7,8,9,10,11,12]", "where=tag.eq.t3" + small, *(f"version={v * k // 5}{small}" for k in range(1, 6)), *(f"after={v * k // 4}&version={v}{small}" for k in range(4)),
                  f"after={v // 2}&version={v}&partial=true{small}", f"follow=true&limit=20&after={v // 2}", f"as_of={stamp(time.time() - 15)}{small}"]:
            asks[f"read {t} {q}"] = ("GET", f"/v1/tables/{t}/rows?{q}", None, g)
        asks[f"history {t}"], asks[f"rejects {t}"] = ("GET", f"/v1/tables/{t}/versions?limit={v}", None, {}), ("GET", f"/v1/tables/{t}/rejects", None, {})
        asks[f"count {t}"] = ("GET", f"/v1/tables/{t}", None, {})
        for p in range(5):
            asks[f"last {t} {p}"] = ("GET", f"/v1/tables/{t}/producers/p{p}", None, {})

    def battery(only):
        out = {}
        for name, (method, path, body, headers) in asks.items():
            if name.split()[1] in only:
                r = c.call(method, path, body, headers=headers, timeout=1.5 if len(only) < 3 else 10)
                if r.status in (200, 400, 404, 409, 410, 422):
                    out[name] = r.status, r.json()["rows"] if name.startswith("count") and r.status == 200 else r.text
                    if "rows_at_most" in r.text: del out[name]
                elif r.status == 0 and "imed" in r.text:
                    break
        for t in only:
            try:
                w = Wire(c, c.nodes[0], name="x-by-offset", timeout=4)
                for when in -2, -1, 0:
                    out |= {f"offset {t} {when} {p}": a for p, a in w.offsets(t, when, range(16)).items() if a[0] == 0}
                starts = {p: out[f"offset {t} -2 {p}"][2] for p in range(3) if f"offset {t} -2 {p}" in out}
                for p, a in (w.fetch(t, starts, wait=500, most=20000) if starts else {}).items():
                    if a["code"] == 1 or a["code"] == 0 and len(a["records"]) >= 5:
                        out[f"fetch {t} {p}"] = a["code"], a["records"][:5]
                w.close()
            except OSError:
                pass
        return out
    time.sleep(3)
    base, found, tried, until = battery(tables), collections.Counter(), collections.Counter(), time.time() + int(E("LOAD_SECONDS", 240))
    print(len(base), "answers", collections.Counter(k for k, _ in [(a[0], 0) for a in base.values()]))
    kind_of = lambda key: re.sub(r"\d+", "N", "/".join(key.split("/")[:-1])) if key.startswith("tables") else "packs"
    while time.time() < until:
        stop(c)
        kinds = collections.defaultdict(list)
        for key in keys(c, "tables/") + keys(c, "packs/")[-40:]:
            kinds[kind_of(key)].append(key)
        group = kinds[kind := dice.choice(sorted(kinds))]
        key = group[-1 - int(dice.random() ** 2 * len(group))]
        body, how = get(c, key), dice.choice(["flip", "flip", "flip", "cut", "lose"])
        at = dice.randrange(len(body)) if body else 0
        lose(c, key) if how == "lose" or not body else put(c, key, body[:at] + (bytes([body[at] ^ 1 << dice.randrange(8)]) + body[at + 1:] if how == "flip" else b""))
        start(c)
        only = [tables[int(key.split("/")[1]) - 1]] if key.startswith("tables/") and key.split("/")[1] in "123" else tables
        got = battery(only)
        tried[kind] += 1
        tried["answers"] += len(got)
        for name, answer in got.items():
            if name in base and answer != base[name]:
                if not found[kind, how, name.split()[0]]:
                    print("DIFFERS", key, how, at, name, str(base[name])[:200], "->", str(answer)[:300])
                found[kind, how, name.split()[0]] += 1
        put(c, key, body)
    print(tried, re.findall("panic.*", c.log(c.nodes[0]))[:3])
    expect(not found, dict(found))


harness.main(case)
