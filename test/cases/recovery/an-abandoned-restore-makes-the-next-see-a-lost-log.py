# takes: 40
"""docs/reference/restore.md: "A restore that is cut short has given up nothing", and "A plain crash needs no `--accept-loss`."

A restore is killed just before it fills the catalog. The operator lets it be, and the nodes carry on with their catalog. Later they crash, and the catalog is lost.
That restore says that a part of the version log is lost, though the store has lost nothing. In the control the first restore is killed before its first PUT."""
import subprocess
import time

from _durability_parts import (
    Proxy,
    ids,
    lose_catalog,
    must,
    set_flag,
    start,
    stop,
    tool,
    write,
)
from harness import BINARY, Cluster, expect, main


def play(late):
    c = Cluster("--nodes 1", epoch_length="1s")
    c.create("scans")
    write(c, "scans", 0)
    stop(c)

    def cut_short(request):
        if not late or request.command == "PUT" and "/restores/" in request.path:
            first.kill()

    proxy = Proxy(c, after=cut_short)
    set_flag(c, "--store", c.parts["store"]["url"])
    first = subprocess.Popen([BINARY, "restore", "--overwrite", "--catalog", c.info["catalog"]["endpoints"][0], "--store", proxy.url],
                             env={"TURNTABLE_SECRET": c.info["secret"]})
    assert first.wait(60) == -9
    start(c)
    for n in range(1, 40):
        time.sleep(0.25)
        write(c, "scans", n)
    c.kill(*c.nodes)
    lose_catalog(c)
    done = tool(c, "restore")
    if done.returncode == 0:
        start(c)
        assert ids(c, "scans") == list(range(40))
    c.down()
    return done


def case():
    must(play(late=False))
    done = play(late=True)
    expect("version log is lost" not in done.said, f"after a restore that was cut short, a later one with a sound store says: {done.said[:200]}")
    must(done)


main(case)
