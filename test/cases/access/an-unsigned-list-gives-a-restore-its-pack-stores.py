# takes: 40
"""docs/reference/restore.md: whoever can write to the main bucket can't tell a restore where the packs go, and so get every later write.

Such a list is put into a store without pack stores, before a restore and before a promotion. Then a cluster of the last release, whose own list is unsigned, is restored."""
import json
import tempfile

import harness
from _durability_parts import (
    add_part,
    ids,
    keys,
    lose,
    lose_catalog,
    must,
    put,
    start,
    stop,
    tool,
    write,
)
from _known_builds import THIS, build
from _regions import mirror_once, promote
from harness import Cluster, expect, main, wait_until

NOTE = "pack-moves/00000100/000000000000"


def check_a_planted_list() -> None:
    c = Cluster("--nodes 1")
    copy, theirs = add_part(c, "copy", "store", 9100), add_part(c, "theirs", "store", 9105)
    c.create("scans")
    write(c, "scans", 1)
    stop(c)
    mirror_once(c, copy)
    for part in "store", "copy":
        put(c, NOTE, json.dumps([{"name": name, "url": f"{theirs}/turntable/{name}"} for name in "abc"]).encode(), part)
    promote(c, copy)
    listed = tool(c, "pack-stores", catalog=c.parts["spare"]["url"], store=copy)
    expect(theirs not in listed.said, f"the promoted cluster has a stranger's pack stores: {listed.said}")
    lose_catalog(c)
    done = tool(c, "restore", "--accept-loss")
    expect(done.returncode == 1 and NOTE in done.said and not keys(c, "", "theirs"), f"a restore has gone to a stranger's pack stores: {done.said}")
    lose(c, NOTE)
    must(tool(c, "restore"))
    c.down()


def check_an_earlier_releases_list() -> None:
    build("57518ada")
    c = Cluster("--nodes 1 --pack-stores 3 --base-port 8400", tempfile.mkdtemp())
    harness.BINARY = THIS
    c.create("scans")
    write(c, "scans", 1)
    assert wait_until(lambda: keys(c, "pack-moves/"), 30)
    stop(c)
    lose_catalog(c)
    urls = ",".join(c.parts[name]["url"] for name in c.names("pack-store"))
    done = tool(c, "restore")
    expect(done.returncode == 1 and urls in done.said and "--pack-stores" in done.said, f"a restore does not ask about an unsigned list: {done.said}")
    must(tool(c, "restore", "--pack-stores", urls))

    c.parts[c.nodes[0]]["argv"][0] = THIS
    before = keys(c, "pack-moves/")
    start(c)
    write(c, "scans", 2)
    expect(wait_until(lambda: keys(c, "pack-moves/") != before, 30), "this release's nodes do not sign the list")
    stop(c)
    lose_catalog(c)
    must(tool(c, "restore"))
    start(c)
    expect(ids(c, "scans") == [1, 2], f"the table has {ids(c, 'scans')}")


def case() -> None:
    check_a_planted_list()
    check_an_earlier_releases_list()


main(case)
