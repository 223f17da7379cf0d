# takes: 60
"""Promise 1. All nodes of 143dcc3b crash, and the catalog goes back by a moment, so only the packs have the last acknowledged writes.
The nodes come back with this build, which must replay those before it raises the format."""
from _durability_parts import start
from _known_builds import THIS, build
from _unstamped import Unstamped
from harness import expect, main


def case():
    build("143dcc3b")
    writes = Unstamped()
    c = writes.cluster
    c.kill(*c.nodes)
    writes.go_back()
    for node in c.nodes:
        c.parts[node]["argv"][0] = THIS
    start(c)
    expect(c.call("GET", "/v1/cluster").ok().json()["format"] == 6, "the format has not risen")
    writes.check("after the upgrade")


main(case)
