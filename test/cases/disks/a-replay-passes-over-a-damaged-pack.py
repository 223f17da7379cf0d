"""Promises 1 and 2. All nodes crash, the catalog goes back by a moment, and a pack of that moment is damaged.
Its table must not go on as if the write had never been acknowledged. The other tables must, although one of their convoys has a newer copy with rotten rows."""
import time

from _durability_parts import get, keys, put, start, stop, tool
from _unstamped import Unstamped
from harness import expect, main, wait_until


def case() -> None:
    writes = Unstamped(last="ba")
    c = writes.cluster
    assert writes.etcd
    before, last_key = writes.packs_before_last, f"key-{writes.last_id}"
    c.kill(*c.nodes)
    time.sleep(0.5)  # for any copy that the proxy is still passing on
    for key in set(keys(c, "packs/")) - set(before):
        put(c, key, bytes(len(get(c, key))))
    sound = next(key for key in reversed(before) if last_key.encode() in get(c, key))
    position, name = sound.split("-", 1)
    rotten = bytearray(get(c, sound))
    rotten[int.from_bytes(rotten[8:12], "big") + 1] ^= 1  # The index is sound.
    put(c, f"{position}-zz{name}", bytes(rotten))
    writes.go_back()
    start(c)

    for reply in c.call("GET", "/v1/tables/a/rows"), c.append("a", [{"id": 1000}]):
        expect(reply.status == 503 and "restore" in reply.text, f"the table lacks an acknowledged write, and answers {reply.status} {reply.text[:200]}")
    for table in "bc":
        got = {(table, row["id"]): row["_turntable_version"] for row in c.rows(table, "?columns=id,_turntable_version")}
        expect(got == {write: version for write, version in writes.told.items() if write[0] == table}, f"{table} has {got}")
        expect(wait_until(lambda table=table: c.append(table, [{"id": 1000}], key="next").status == 200, 20), f"{table} takes no write")

    stop(c)
    done = tool(c, "restore", "--overwrite", catalog=writes.etcd.url)
    expect(done.returncode == 1 and "--accept-loss" in done.said, f"a restore names no loss: {done.said}")
    done = tool(c, "restore", "--overwrite", "--accept-loss", catalog=writes.etcd.url)
    expect(done.returncode == 0, done.said)
    start(c)
    c.append("a", [{"id": writes.last_id}], key=last_key).ok()
    got = sorted(row["id"] for row in c.rows("a"))
    expect(got == sorted(i for table, i in writes.told if table == "a"), f"after the restore and a repeat, a has {got}")


main(case)
