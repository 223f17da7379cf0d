# seconds: 600
"""docs/operating.md: nodes of 4b71e2c3 and of this build work together. One node is upgraded while the cluster has no data file.
It must read what the cluster then acknowledges. The short epochs only bring the checkpoints sooner."""
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main, wait_until


def case():
    build("4b71e2c3")
    c, tables = Cluster(epoch_length="500ms"), [f"t{n}" for n in range(12)]  # so that the old nodes checkpoint some of them
    for table in tables:
        c.create(table)
    expect(restart(c, c.nodes[0], THIS), "the new node does not join")
    written = [table for table in tables if c.append(table, [{"id": 1}], node=1).status == 200]

    def unreadable():
        reads = (c.call("GET", f"/v1/tables/{table}/rows") for table in written)
        return next((f"{read.status} {read.text}" for read in reads if read.status != 200 or len(read.lines()) != 1), None)

    found = wait_until(unreadable, 30, 0.5)
    expect(not found, f"the new node has joined, and cannot read an acknowledged row: {found}")


main(case)
