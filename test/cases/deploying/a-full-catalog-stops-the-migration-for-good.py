"""docs/operating.md: the nodes give a full catalog its room back. A cluster of 143dcc3b is stopped while its catalog is full, and what filled that is then removed.
Nodes of this build can't raise the format until the catalog takes writes again, and only a node makes it do so."""
from _durability_parts import stop
from _full_catalog import Full
from _known_builds import THIS, build
from harness import expect, main, wait_until


def case():
    build("143dcc3b")
    c = Full()
    stop(c)
    c.ballast("empty")
    for node in c.nodes:
        c.parts[node]["argv"][0] = THIS
    c.start(*c.nodes)
    expect(wait_until(lambda: c.append("t", [{"id": 1}], key="once").status == 200, 60, 0.5), f"no write lands: {c.log(c.nodes[0])[-300:]}")
    expect(c.call("GET", "/v1/cluster").ok().json()["format"] == 6, "the format has not risen")


main(case)
