"""P109. A replay has withheld a table for a damaged pack. A restore must name that pack, and lose nothing once it is back."""
import time

from _durability_parts import get, keys, put, start, stop, tool
from _unstamped import Unstamped
from harness import expect, main


def case() -> None:
    writes = Unstamped(last="ba")
    c = writes.cluster
    assert writes.etcd
    c.kill(*c.nodes)
    time.sleep(0.5)  # for any copy that the proxy is still passing on
    sound = {key: get(c, key) for key in set(keys(c, "packs/")) - set(writes.packs_before_last)}
    for key, body in sound.items():
        put(c, key, bytes(len(body)))
    writes.go_back()
    start(c)
    assert c.call("GET", "/v1/tables/a/rows").status == 503
    stop(c)

    refused = tool(c, "restore", "--overwrite", catalog=writes.etcd.url)
    for key, body in sound.items():
        put(c, key, body)
    done = tool(c, "restore", "--overwrite", catalog=writes.etcd.url)
    expect(done.returncode == 0, f"the pack is back, and the restore says: {done.said}")
    expect(refused.returncode == 1 and any(key in refused.said for key in sound), f"the first restore names no pack: {refused.said}")
    start(c)
    got = {(table, row["id"]): row["_turntable_version"] for table in "abc" for row in c.rows(table, "?columns=id,_turntable_version")}
    expect(got == writes.told, f"the tables have {got}")


main(case)
