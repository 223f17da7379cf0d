"""Promises 1 and 2. Several writes share a version, and the store damages the bytes of one. That version is given up while the nodes run, as docs/reference/restore.md says.
The other writes must stay, and be duplicates. The lost one must be none, also after a restart, a checkpoint and a restore."""
from _durability_parts import (
    LONG,
    SHORT,
    await_checkpoint,
    get,
    ids,
    keys,
    must,
    put,
    restore_anyway,
    start,
    stop,
)
from harness import Cluster, expect, in_time, main

WRITES, LOST = range(20), 10


def case() -> None:
    c = Cluster("--nodes 2")
    c.create("t")
    bundle = "".join(f'{{"_turntable_write": {{"table": "t", "key": "key-{n}"}}}}\n{{"id": {n}, "val": "value-{n}-end"}}\n' for n in WRITES)

    def send() -> list[dict]:
        return c.call("POST", "/v1/writes", bundle, headers={"Content-Type": "application/x-ndjson"}).ok().lines()

    versions = [answer["version"] for answer in send()]
    in_time(versions.count(versions[LOST]) > 1, "the write has a version to itself")
    stop(c)
    for key in keys(c, "packs/"):
        put(c, key, get(c, key).replace(b"value-%d-end" % LOST, b"VALUE-%d-end" % LOST))
    start(c)
    assert ids(c, "t") is None, "nothing was lost"
    for _ in range(2):  # A repeat takes no more.
        c.call("DELETE", f"/v1/tables/t/rows?where=_turntable_version.eq.{versions[LOST]}").ok()

    def check(when: str) -> None:
        statuses, there = [answer["status"] for answer in send()], sorted(ids(c, "t") or [])
        expect(there == [n for n in WRITES if n != LOST], f"{when}, the table has {there}")
        expect(statuses == [200 if n in there else 422 for n in WRITES], f"{when}, the repeats get {statuses}")

    check("after the delete")
    stop(c)
    start(c)
    check("after a restart")
    stop(c)
    start(c, SHORT)
    await_checkpoint(c, "t")
    stop(c)
    start(c, LONG)
    check("after a checkpoint")
    stop(c)
    must(restore_anyway(c, "--overwrite"))
    start(c)
    check("after a restore")


main(case)
