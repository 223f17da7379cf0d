# takes: 90
"""docs/reference/restore.md: "A restore that is cut short has given up nothing, and can be run again."
docs/recovery.md: `restore` brings back "every acknowledged write", or else "names each loss, changes nothing, and exits with 1".

A move to another catalog is cut short at its last step, so the nodes go on with the old one. Later that is lost, and the same restore is run again,
with the --overwrite that it asks for. The store has lost nothing. In the control the first restore is killed at its first request."""
import subprocess
import time

import _durability_parts as parts
from harness import BINARY, Cluster, expect, main


def play(late):
    c = Cluster("--nodes 1", epoch_length="1s")
    c.create("scans")
    parts.write(c, "scans", 0)
    catalog = parts.add_part(c, "next", "catalog", 9100)
    parts.stop(c)
    parts.must(parts.tool(c, "backup", "catalog.backup"))

    def cut_short(request):
        if not late or request.command == "PUT" and "/rollback-markers/" in request.path:
            first.kill()
            raise ConnectionError

    proxy = parts.Proxy(c, before=cut_short)
    parts.set_flag(c, "--store", c.parts["store"]["url"])
    first = subprocess.Popen([BINARY, "restore", "catalog.backup", "--failed-at", "5s", "--catalog", catalog, "--store", proxy.url],
                             env={"TURNTABLE_SECRET": c.info["secret"]}, cwd=c.directory)
    assert first.wait(60) == -9

    parts.start(c)
    parts.write(c, "scans", 1)
    time.sleep(30)  # until that write is checkpointed, and its pack has gone
    parts.write(c, "scans", *range(2, 12))
    c.kill(*c.nodes, "catalog-1")
    done = parts.tool(c, "restore", "catalog.backup", catalog=catalog)
    if "--overwrite" in done.said:
        done = parts.tool(c, "restore", "catalog.backup", "--overwrite", catalog=catalog)
    parts.must(done)
    parts.set_flag(c, "--catalog", catalog)
    parts.start(c)
    left = parts.ids(c, "scans")
    c.down()
    return left


def case():
    assert play(late=False) == list(range(12))
    left = play(late=True)
    expect(left == list(range(12)), f"the restore over an abandoned catalog named no loss, and left {len(left)} of 12 acknowledged writes")


main(case)
