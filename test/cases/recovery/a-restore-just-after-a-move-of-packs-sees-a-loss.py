"""docs/reference/restore.md: with sound stores, a restore needs no `--accept-loss`.

While the nodes are stopped, the operator moves the packs to pack stores, takes a backup, and moves to another catalog.
The restore calls the pack stores a loss, with or without --failed-at. In the control the nodes run once between the two steps."""
import datetime
import time

from _durability_parts import (
    add_part,
    lose_catalog,
    must,
    set_flag,
    start,
    stop,
    tool,
    write,
)
from harness import Cluster, expect, main


def play(run_between):
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", 1)
    stop(c)
    urls = [add_part(c, f"zone-{n}", "store", 9100 + n) for n in range(3)]
    must(tool(c, "pack-stores", "move", *urls))
    if run_between:
        set_flag(c, "--pack-stores", ",".join(urls))
        start(c)
        time.sleep(3)
        stop(c)
    stopped = (datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(seconds=5)).isoformat(timespec="seconds")
    must(tool(c, "backup", "catalog.backup"))
    lose_catalog(c)
    done = tool(c, "restore", "catalog.backup")
    if done.returncode:
        done = tool(c, "restore", "catalog.backup", "--failed-at", stopped)
    c.down()
    return done


def case():
    must(play(run_between=True))
    done = play(run_between=False)
    expect("nothing shows until when the pack stores" not in done.said, f"after a move of the packs, a restore with sound stores says: {done.said[:220]}")
    must(done)


main(case)
