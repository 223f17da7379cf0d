# seconds: 600
"""docs/upgrading.md: a cluster from before 9145042 is refused. This builds 258a35c, and upgrades one node while the cluster has no data file to be known by.
If that node is admitted, it must read what the cluster then acknowledges. The short epochs only bring the checkpoints sooner."""
from harness import Cluster, expect, main, wait_until
from _known_builds import THIS, build, restart


def case():
    build("258a35c")
    c, tables = Cluster(epoch_length="500ms"), [f"t{n}" for n in range(12)]  # so that the old nodes checkpoint some of them
    for table in tables:
        c.create(table)
    if not restart(c, c.nodes[0], THIS):
        return
    written = [table for table in tables if c.append(table, [{"id": 1}], node=1).status == 200]

    def unreadable():
        reads = (c.call("GET", f"/v1/tables/{table}/rows") for table in written)
        return next((read.text for read in reads if "lineage" in read.text), None)

    found = wait_until(unreadable, 30, 0.5)
    expect(not found, f"the new node has joined, and cannot read an acknowledged row: {found}")


main(case)
