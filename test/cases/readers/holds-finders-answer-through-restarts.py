# takes: 60
"""The lookups of a large table go to one finder in each zone (reading.md). Six nodes in three zones get lookups of old rows, and of rows that were
acknowledged just before. One finder is paused, one killed and one drained. No lookup through a healthy node may fail or be stale, and the new finders
must get the index. A finder's answer must be the node's own in every format, after a delete, a rename and a drop too, and only for a token that may read."""
import itertools
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, expect, main, wait_until

BATCH, BATCHES, READERS = 100_000, 44, 6
OLD = BATCH * BATCHES


def case():
    c, ids, over, harmed, wrong, done = Cluster("--nodes 6 --zones 3"), itertools.count(OLD), threading.Event(), set(), [], []
    c.create("scans")
    zone = {node["name"]: node["zone"] for node in c.call("GET", "/v1/cluster").ok().json()["nodes"]}

    def load(batch):
        body = "".join(f'{{"id":{id},"val":"v{id % 7}"}}\n' for id in range(batch * BATCH, (batch + 1) * BATCH))
        assert wait_until(lambda: c.append("scans", body, key=f"old-{batch}", node=batch % 6).status == 200, 60)

    def metric(name, node):
        return sum(float(line.split()[-1]) for line in c.call("GET", "/metrics", node=node).ok().text.splitlines() if line.startswith(name))

    def healthy():
        return [node for node in c.nodes if node not in harmed]

    def finders():
        return [node for node in healthy() if metric("turntable_finder_tables", node) and metric("turntable_lookup_index_bytes", node) > 3 << 22]

    def forwarded(nodes):
        return sum(metric('turntable_forwarded_lookups_total{result="answered"}', node) for node in nodes)

    def read():
        while not over.is_set():
            id = random.randrange(OLD)
            if random.random() < 0.3:
                id = next(ids)
                while c.append("scans", [{"id": id, "val": f"v{id % 7}"}], key=str(id), node=random.choice(healthy()), timeout=3).status != 200:
                    pass
            node = random.choice(healthy())
            reply = c.call("GET", f"/v1/tables/scans/rows?where=id.eq.{id}", node=node, timeout=20)
            if (reply.status == 200 or node not in harmed) and reply.text != f'{{"id":{id},"val":"v{id % 7}"}}\n':
                wrong.append(f"{node} gave {reply.status} {reply.text!r} for row {id}")
            done.append(id)

    def await_lookups(count):
        target = len(done) + count
        expect(wait_until(lambda: len(done) > target or wrong, 120, 0.2), "lookups have stopped")
        expect(not wrong, wrong[:3])

    def await_finders(when):
        expect(wait_until(lambda: sorted(zone[node] for node in finders()) == sorted(set(zone.values())), 90, 0.3), f"{when}, the finders with an index are {finders()}")

    def drain(node):
        c.signal(signal.SIGTERM, node)
        assert wait_until(lambda: not c.is_running(node), 60)

    list(ThreadPoolExecutor(3).map(load, range(BATCHES)))
    readers = [threading.Thread(target=read, daemon=True) for _ in range(READERS)]
    [one.start() for one in readers]
    await_finders("at first")
    for harm, heal in ((c.pause, c.resume), (c.kill, c.start), (drain, c.start)):
        victim = random.choice(finders())
        harmed.add(victim)
        harm(victim)
        await_finders(f"without {victim}")
        await_lookups(100)
        heal(victim)
        assert c.await_ready(seconds=60)
        harmed.clear()
        await_finders(f"with {victim} back")
    others = [node for node in c.nodes if node not in finders()]
    before = forwarded(others)
    await_lookups(100)
    expect(forwarded(others) > before, "no lookup goes to a finder")
    over.set()
    [one.join() for one in readers]
    expect(not wrong, wrong[:3])

    def alike(query, table="scans", **options):
        """Returns the answer through a node that is no finder, which must be that of one that is."""
        ordered = sorted(c.nodes, key=lambda node: metric("turntable_finder_tables", node))
        passed, own = (c.call("GET", f"/v1/tables/{table}/rows?{query}", node=node, **options) for node in (ordered[0], ordered[-1]))
        shown = lambda reply: (reply.status, reply.text, reply.headers.get("Content-Type"), reply.headers.get("Turntable-Generation"))
        expect(shown(own) == shown(passed), f"{query} gave {shown(own)!r:.300} on a finder, and {shown(passed)!r:.300} through another node")
        return passed

    def from_finder(query, **options):
        """A node runs a lookup itself if the finders are silent, as they can be on a busy machine."""
        for _ in range(20):
            before, reply = forwarded(c.nodes), alike(query, **options)
            if forwarded(c.nodes) > before:
                return reply
        expect(False, f"no finder answers {query}")

    expect(from_finder("where=id.in.[5,4000000]&columns=val", headers={"Accept": "text/csv"}).text.split() == ["val", "v5", "v4"], "CSV is wrong")
    expect(len(from_finder("where=val.eq.v1&limit=3", headers={"Turntable-Row-Ids": "true"}).lines()) == 3, "the limit was not kept")
    expect(len(alike("where=val.eq.v1&limit=50000").lines()) == 50_000, "a long answer was cut")
    expect(alike("where=id.eq.x").status == 400, "a bad value was not refused")
    expect(alike("where=id.eq.5", headers={"Turntable-Generation": "1.999"}).status == 409, "another generation was not refused")
    expect(alike("where=id.eq.5", token=c.new_token("other", "read", tables=["other"])).status == 403, "a token read a table that it may not")
    depot = c.call("POST", "/v1/tokens", {"name": "depot", "right": "read", "where": {"column": "val", "value": "v5"}}).ok().json()["token"]
    for token, query, wanted in (None, "", [5, 6, 12]), (depot, "", [5, 12]), (None, "&newest=id", [5, 6, 12]), (depot, "&newest=val&by=id", [12]):
        got = from_finder("where=id.in.[5,6,12]" + query, token=token, headers={"Turntable-Row-Ids": "true"}).lines()
        expect([row["id"] for row in got] == wanted and ("_turntable_row" in got[0]) == (token is None), f"{query} gave {got}")
    c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.5").ok()
    expect(from_finder("where=id.in.[5,6]").lines() == [{"id": 6, "val": "v6"}], "a deleted row is shown")
    c.call("PATCH", "/v1/tables/scans/columns/id", {"name": "parcel"}).ok()
    expect(from_finder("where=parcel.eq.6").lines() == [{"parcel": 6, "val": "v6"}], "a renamed column is wrong")
    c.call("PATCH", "/v1/tables/scans", {"name": "former"}).ok()
    expect(alike("where=parcel.eq.6").status == 404 and len(alike("where=parcel.eq.6", "former").lines()) == 1, "a renamed table is wrong")
    c.create("scans")
    c.append("scans", [{"id": 6, "val": "new"}], key="new", headers={"Turntable-Generation": c.call("GET", "/v1/tables/scans").ok().headers["Turntable-Generation"]}).ok()
    expect(alike("where=id.eq.6").lines() == [{"id": 6, "val": "new"}], "the table that has taken the name shows the former one's rows")


main(case)
