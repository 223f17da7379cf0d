"""Promise 1. Nodes die in turn under load, while checkpoints and garbage collection go on. Then all die at once, and the catalog loses its disk.
There is no backup. Every acknowledged write must come back in its version, with every read's rows, and so must the last changes."""
import itertools
from _durability_parts import *
from harness import *

TABLES = ["a", "b", "c"]


def case():
    c = Cluster("--nodes 3", epoch_length=SHORT)
    for name in [*TABLES, "quiet"]:
        c.create(name)
    write(c, "quiet", 1, 2)
    its_packs, acknowledged, read, done = keys(c, "packs/"), {}, {}, threading.Event()

    def send(table, i, node):
        return c.append(table, [{"id": i}], headers={"Turntable-Producer": f"depot-{i % 10}", "Turntable-Sequence": str(i)}, node=node, timeout=5)

    def writer(n):
        table = TABLES[n % len(TABLES)]
        for turn in itertools.takewhile(lambda _: not done.wait(0.02), itertools.count()):
            if (reply := send(table, i := 10 * (turn + 1) + n, turn)).status == 200:
                acknowledged[table, i] = reply.json()["version"]
            if n < len(TABLES) and turn % 5 == 0:
                read[table] = ids(c, table, node=turn) or read.get(table, [])

    def await_writes():
        more = len(acknowledged) + 60
        assert wait_until(lambda: len(acknowledged) > more, 60)

    writers = [threading.Thread(target=writer, args=(n,), daemon=True) for n in range(6)]
    for thread in writers:
        thread.start()
    for name in c.nodes:
        await_writes()
        c.kill(name)
        await_writes()
        c.start(name)
        assert c.await_ready()
    assert wait_until(lambda: not set(its_packs) & set(keys(c, "packs/")), 60)
    write(c, "quiet", 3)
    c.call("DELETE", "/v1/tables/quiet/rows?where=id.eq.1").ok()
    c.call("POST", "/v1/tables/quiet/columns", {"name": "added", "type": "long"}).ok()
    c.call("PATCH", "/v1/tables/quiet", {"name": "renamed"}).ok()
    for name in ["empty", "new", "dropped"]:
        c.create(name)
    write(c, "new", 1)
    c.call("DELETE", "/v1/tables/dropped").ok()
    c.kill(*c.nodes)
    done.set()
    for thread in writers:
        thread.join()

    lose_catalog(c)
    must(restore_anyway(c))  # The writes that were under way look like a loss.
    start(c, LONG)
    for table in TABLES:
        got, want = ids(c, table), {i for t, i in acknowledged if t == table}
        expect(not want - set(got) and len(got) == len(set(got)), f"{table} has rows twice, or lacks {sorted(want - set(got))}")
        expect(got[:len(read[table])] == read[table], f"{table} does not start with the rows that were read")
    for (table, i), version in list(acknowledged.items())[-100:]:
        receipt = send(table, i, 0).ok().json()
        expect(receipt["duplicate"] and receipt["version"] == version, f"the repeat of a write in version {version} gets {receipt}")
    others = {name: ids(c, name) for name in ["quiet", "renamed", "empty", "new", "dropped"]}
    expect(others == {"quiet": None, "renamed": [2, 3], "empty": [], "new": [1], "dropped": None}, f"the other tables have {others}")
    expect(c.call("GET", "/v1/tables/renamed").ok().json()["columns"][-1]["name"] == "added", "the added column is gone")
    must(tool(c, "verify"))


main(case)
