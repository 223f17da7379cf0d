# takes: 90
"""docs/reference/restore.md: "A restore that is cut short has given up nothing, and can be run again", and "Revoked tokens stay revoked."

A move to another catalog is cut short at its last step, so the nodes go on with the old one. A token is revoked, and another is made. Then the old catalog is lost,
and the same restore is run again, with the --overwrite that the command asks for. In the control the first restore is killed at its first request."""
import subprocess
import time

import _durability_parts as parts
from harness import BINARY, Cluster, expect, main


def play(late):
    c = Cluster("--nodes 1", epoch_length="1s")
    c.create("scans")
    parts.write(c, "scans", 0)
    stolen, catalog = c.new_token("stolen", "admin"), parts.add_part(c, "next", "catalog", 9100)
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
    time.sleep(8)
    parts.write(c, "scans", 1)
    c.call("DELETE", "/v1/tokens/stolen").ok()
    depot = c.new_token("depot", "read")
    time.sleep(25)  # until the write is checkpointed, and its pack has gone
    c.kill(*c.nodes, "catalog-1")
    done = parts.tool(c, "restore", "catalog.backup", catalog=catalog)
    if "--overwrite" in done.said:
        done = parts.tool(c, "restore", "catalog.backup", "--overwrite", catalog=catalog)
    parts.must(done)
    parts.set_flag(c, "--catalog", catalog)
    parts.start(c)
    assert parts.ids(c, "scans") == [0, 1]
    answers = [c.call("GET", "/v1/tables/scans/rows", token=token).status for token in (stolen, depot)]
    c.down()
    return answers


def case():
    assert play(late=False) == [401, 200]
    revoked, made = play(late=True)
    expect([revoked, made] == [401, 200],
           f"the restore over an abandoned catalog exits with 0 and undoes the tokens' changes: the revoked one gets {revoked}, and the new one {made}")


main(case)
