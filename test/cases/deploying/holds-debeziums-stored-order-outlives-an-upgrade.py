# needs: kafka
# takes: 60
"""Formats 5 and 6 ordered Debezium's events by their positions and clocks, and format 6 kept a truncate to its own source table. Each stored version must read as it did,
through old and new nodes, and after finish-upgrade. While both kinds of node run, an event must not lose to an earlier one that the other kind took.
From format 7 on, a producer's events beat all stored ones, and its truncate takes the rows of every source table."""
import harness
from _known_builds import THIS, build, migrate, restart
from _outside_records import Topic
from harness import Cluster, expect, main, wait_until


def event(op, place, key=None, table="jan"):
    row = key and {"id": key, "place": place}
    return {"op": op, "before": row, "after": None if op == "d" else row, "source": {"ts_ms": 1799000000000 + place, "lsn": 1000 + place, "txId": place, "table": table}}


# A row overtakes a truncate, and others fall behind it, behind an update and behind a delete.
HISTORY = [event("c", 1, 1), event("c", 2, 2, "feb"), event("c", 30, 3), event("t", 20), event("c", 10, 4), event("u", 25, 3),
           event("c", 40, 5), event("d", 50, 5), event("u", 45, 5)]


def places(rows):
    return {row["id"]: row["place"] for row in rows}


def play(commit, wanted):
    build(commit)
    c = Cluster("--nodes 2")
    to = Topic(c, "id:long:required place:long --key id", "--envelope debezium")
    producer, shown = to.producer(), {}
    for one in HISTORY:
        assert not to.send(one, by=producer)
        reply = c.call("GET", f"/v1/tables/{to.name}/rows").ok()
        shown[reply.headers["Turntable-Version"]] = places(reply.lines())
    assert places(to.rows()) == wanted, to.rows()

    def check(when):
        for node in c.nodes:
            got = {version: places(c.rows(to.name, f"?version={version}", node=node)) for version in shown}
            expect(got == shown, f"{when}, {node} shows the versions of {commit} as {got}, and not as {shown}")
            expect(places(c.rows(to.name, node=node)) == wanted, f"{when}, {node} shows {c.rows(to.name, node=node)}, and not {wanted}")

    if commit == "143dcc3b":
        assert migrate(c)
    else:
        assert restart(c, c.nodes[0], THIS)
        for partition in range(16):  # The new node deals them out among both.
            assert not to.send(event("u", 100 + partition, 6), partition=partition)
            wanted = wanted | {6: 100 + partition}
            check("beside an old node")
        assert restart(c, c.nodes[1], THIS)
    check("before finish-upgrade")
    harness.BINARY = THIS
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)
    assert c.cli("topic", "set", to.name, to.name, "--envelope", "debezium", "--source-table", "all").returncode == 0
    check("after finish-upgrade")
    assert wait_until(lambda: all(len(to.producer().list_topics(to.name, 10).topics[to.name].partitions) == 1 for _ in range(4)), 15)
    assert not to.send(event("u", 3, 3, "all"), event("c", 4, 5, "all"))
    wanted = wanted | {3: 3, 5: 4}
    check("after events with early positions")
    assert not to.send(event("t", 0, table="all"), event("c", 1, 7, "all"))
    wanted = {7: 1}
    check("after a truncate")
    c.down()


def case():
    play("4b71e2c3", {2: 2, 3: 30})
    play("143dcc3b", {3: 25, 5: 45})


main(case)
