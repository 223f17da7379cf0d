"""docs/reference/restore.md: "A catalog that lacks a stamped swap is refused."

A move to another catalog is cut short at its last step, so the nodes go on with the old one, and take writes. Then they are started with the new one,
which lacks those writes. In the control the restore is not cut short: the nodes refuse the old catalog, and take the writes with the new one."""
import subprocess

import _durability_parts as parts
from harness import BINARY, Cluster, expect, main


def play(cut):
    c = Cluster("--nodes 1")
    c.create("scans")
    parts.write(c, "scans", 0)
    catalog = parts.add_part(c, "next", "catalog", 9100)
    parts.stop(c)
    parts.must(parts.tool(c, "backup", "catalog.backup"))

    def cut_short(request):
        if cut and request.command == "PUT" and "/rollback-markers/" in request.path:
            first.kill()
            raise ConnectionError

    proxy = parts.Proxy(c, before=cut_short)
    parts.set_flag(c, "--store", c.parts["store"]["url"])
    first = subprocess.Popen([BINARY, "restore", "catalog.backup", "--failed-at", "5s", "--catalog", catalog, "--store", proxy.url],
                             env={"TURNTABLE_SECRET": c.info["secret"]}, cwd=c.directory)
    assert first.wait(60) == (-9 if cut else 0)

    parts.start(c, ready=False)
    if not c.await_ready(seconds=10):
        c.kill(*c.nodes)
        parts.set_flag(c, "--catalog", catalog)
        parts.start(c)
    parts.write(c, "scans", *range(1, 12))
    parts.stop(c)
    parts.set_flag(c, "--catalog", catalog)
    parts.start(c, ready=False)
    left = parts.ids(c, "scans") if c.await_ready(seconds=10) else None
    c.down()
    return left


def case():
    assert play(cut=False) == list(range(12))
    left = play(cut=True)
    expect(left in (None, list(range(12))), f"nodes accept the catalog of an abandoned restore, and a read gives the ids {left} of 12 acknowledged writes")


main(case)
