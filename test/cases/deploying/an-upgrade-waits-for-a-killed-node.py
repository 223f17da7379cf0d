# seconds: 600
"""Promises 1 and 4. All nodes of a cluster of 08d015a are killed before it has a data file, or any has left. Two of the three come back with this build.
They must serve its row, and not wait for the third to say which build it runs."""
from harness import Cluster, expect, main
from _known_builds import THIS, build


def case():
    build("08d015a")
    c = Cluster()
    c.create("t")
    c.append("t", [{"id": 1}]).ok()
    c.pause(*c.nodes)  # so that none evicts another
    c.kill(*c.nodes)
    for name in c.nodes[:2]:
        c.parts[name]["argv"][0] = THIS
        c.start(name)
    expect(c.await_ready(0, 1), f"they do not start: {c.log(c.nodes[0])[-500:]}")
    expect(len(c.rows("t")) == 1, "the row is gone")


main(case)
