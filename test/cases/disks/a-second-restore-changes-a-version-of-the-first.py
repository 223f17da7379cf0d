"""P2 and P107. A restore adds a version to a table with a retention rule, and a client reads it. The table gets no write, while another does.
After a second restore from the same backup, that version must be as it was read."""
import time

from _durability_parts import lose_catalog, must, start, tool, write
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("idle", at="timestamptz")
    c.create("busy")
    c.call("PATCH", "/v1/tables/idle", {"retention": {"column": "at", "keep": "1h"}}).ok()
    must(tool(c, "backup", "b"))
    histories = []
    for n in range(2):
        write(c, "busy", n)
        time.sleep(3)
        c.kill(*c.nodes)
        lose_catalog(c)
        must(tool(c, "restore", "b", "--keep-retention"))
        start(c)
        histories.append([{**version, "ticket": None} for version in c.versions("idle")])
    first, second = histories
    expect(second[:len(first)] == first, f"the history had {first[1:]}, and now has {second[1:]}")


main(case)
