# needs: readers
# seconds: 600
# takes: 120
"""A delete, an expiry or an engine's DELETE of millions of keys takes no key that is written meanwhile, and a follower's copy stays right (T10, Y3, Y17, Y18, Y21).

SEED chooses the kind of removal, whether the table has `newest_by`, and whether a node is killed beside it."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import datetime
import os
import random
import threading
import time

import harness
from _engines_common import duckdb
from harness import GENERATION, Cluster, expect, wait_until

KEYS, OLD = int(os.environ.get("KEYS", "4300000")), "2020-01-01T00:00:00Z"


def case():
    pick = random.Random(seed := int(os.environ.get("SEED", "0")))
    kind, dated, kills = ["expiry", "delete", "engine"][seed % 3], seed // 3 % 2 == 0, seed // 6 % 2
    c = Cluster("--nodes 3", memory="2GiB")
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "at", "type": "timestamptz", "required": True}, {"name": "n", "type": "long"}]
    c.call("PUT", "/v1/tables/t", {"columns": columns, "key": ["id"]} | ({"newest_by": "at"} if dated else {})).ok()
    for first in range(0, KEYS, 100_000):
        body = "id,at,n\n" + "".join(f"{n},{OLD},0\n" for n in range(first, first + 100_000))
        assert wait_until(lambda: c.append("t", body, key=f"load{first}", headers={"Content-Type": "text/csv"}, node=first // 100_000).status == 200, 60)
    described, acknowledged, done, waits = c.call("GET", "/v1/tables/t").ok(), {}, threading.Event(), [0]

    def write():
        for n in range(1, 10 ** 9):
            ids = [pick.choice([pick.randrange(KEYS), KEYS - 1 - pick.randrange(200_000)]) for _ in range(5)]
            rows, began = [{"id": one, "at": datetime.datetime.now(datetime.UTC).isoformat(), "n": n} for one in ids], time.monotonic()
            assert wait_until(lambda: c.append("t", rows, key=f"w{n}", node=pick.randrange(3), timeout=20).status == 200, 90)
            acknowledged.update(dict.fromkeys(ids, n))
            waits.append(time.monotonic() - began)
            if done.wait(0.02):
                return
    (writer := threading.Thread(target=write)).start()
    if kills:
        threading.Timer(pick.uniform(2, 8) + 25 * (kind == "expiry"), lambda: (c.kill(c.nodes[2]), c.start(c.nodes[2]))).start()
    removals = lambda: [v for v in c.versions("t", f"?after={described.json()['version']}") if v["kind"] in ("delete", "expire")]
    if kind == "expiry":
        c.call("PATCH", "/v1/tables/t", {"retention": {"column": "at", "keep": "90d"}}).ok()
        wait_until(lambda: sum(v["removed"] for v in removals()) > 4_000_000, 150, 3)
    elif kind == "delete":
        print(c.call("DELETE", "/v1/tables/t/rows?where=n.eq.0", headers={"Idempotency-Key": "all"}, timeout=150).text[:300])
    else:
        try:
            duckdb(c).execute("DELETE FROM tt.default.t WHERE n = 0")
        except Exception as refusal:  # noqa: BLE001 - a refusal keeps the promise too
            print(" ".join(str(refusal).split())[-300:])
    done.set()
    writer.join()

    shown = {row["id"]: row["n"] for row in c.rows("t", "?where=n.gt.0&columns=id,n", timeout=100)}
    expect(shown == acknowledged, f"of {len(acknowledged)} keys that were written beside the {kind}, {sum(shown.get(one) != n for one, n in acknowledged.items())} have lost their rows")
    reply = c.call("GET", f"/v1/tables/t/rows?after={described.json()['version']}&columns=id,n", headers={"Accept": "text/csv", GENERATION: described.headers[GENERATION]}, timeout=100).ok()
    copy = dict.fromkeys(range(KEYS), 0)
    for one, n, *removed in (line.split(",") for line in reply.text.split()[1:]):
        copy.pop(int(one), None) if removed == ["true"] else copy.update({int(one): int(n)})
    rows = c.call("GET", f"/v1/tables/t/rows?version={reply.headers['Turntable-Version']}&columns=id,n", headers={"Accept": "text/csv"}, timeout=100).ok().text.split()[1:]
    expect(copy == dict(map(int, line.split(",")) for line in rows), f"after the {kind} the copy has {len(copy)} keys, and the table {len(rows)}")
    return f"{kind}, newest_by {dated}, kills {kills}: {[v['removed'] for v in removals()]} removed beside {len(waits)} writes, of which the slowest took {max(waits):.1f} s"


harness.main(case)
