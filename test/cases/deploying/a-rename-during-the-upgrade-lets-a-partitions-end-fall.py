"""docs/reference/kafka.md: any node serves any partition, and gives the same answers. While a cluster of 4b71e2c3 is being upgraded, a new node lets a table take a used name.
The old nodes must not then report higher ends than the new ones, or the ends that a consumer is told fall. A new node may refuse the rename instead. It needs test/upgrade/build-release.
The control, which is played first, sends the rename to an old node."""
from _kafka_wire import Wire
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main


def case():
    build("4b71e2c3")
    c = Cluster()
    assert restart(c, c.nodes[0], THIS)
    ends = lambda table, node: {partition: end for partition, (_, _, end) in Wire(c, node).offsets(table, -1).items()}
    for table, node in ("control", 1), ("scans", 0):
        for name in table, f"{table}_next":
            c.create(name)
            c.append(name, [{"id": n} for n in range(10)]).ok()
        c.call("DELETE", f"/v1/tables/{table}").ok()
        renamed = c.call("PATCH", f"/v1/tables/{table}_next", {"name": table}, node=node)
        if table == "scans" and 400 <= renamed.status < 504:
            expect(c.call("GET", "/v1/tables/scans_next").status == 200, "a rename that was refused has landed")
            return f"the rename is refused: {renamed.text}"
        renamed.ok()
    before = {table: ends(table, 1) for table in ("control", "scans")}
    assert all(restart(c, node, THIS) for node in c.nodes[1:])
    fallen = {table: {p: (end, ends(table, 1)[p]) for p, end in before[table].items() if ends(table, 1)[p] < end} for table in before}
    assert not fallen["control"], fallen["control"]
    expect(not fallen["scans"], f"{len(fallen['scans'])} partitions' ends fell, as (partition, (before, after)): {list(fallen['scans'].items())[:2]}")


main(case)
