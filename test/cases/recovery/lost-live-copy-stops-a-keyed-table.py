# fails: after 60 epochs a read gets
# takes: 45
"""R15 and R19. A damaged object "fails the reads that need it" (docs/recovery.md), and a live copy is made for engines (docs/reference/internals.md).
The store loses one, and the data file that it was made from is sound. A plain table goes on. A keyed table's reads, lookups and deletes fail
from then on, and nothing makes the copy anew. The cache is off, since it could hide that for some minutes."""
from _durability_parts import await_checkpoint, keys, lose
from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main, wait_until

ROWS = 20_000


def lose_live_copy(c, table, number):
    c.append(table, [{"id": n, "at": n % 2} for n in range(ROWS)]).ok()
    await_checkpoint(c, table)
    files = set(keys(c, f"tables/{number}/data/"))
    last = delete(c, table, "at.eq.1")["version"]
    copies = wait_until(lambda: set(keys(c, f"tables/{number}/data/")) - files, 20)
    assert len(copies) == 1, copies
    assert wait_until(lambda: sum(v["kind"] == "checkpoint" for v in c.versions(table, f"?after={last}")) >= 2, 20), "the copy was not brought in"
    lose(c, copies.pop())


def case():
    c = Cluster("--nodes 1", epoch_length="500ms", cache_bytes=1)
    c.create("control", id="long", at="long")
    create_keyed(c, "t")
    for number, table in enumerate(["control", "t"], 1):
        lose_live_copy(c, table, number)
        c.append(table, [{"id": ROWS, "at": 0}]).ok()
    assert len(c.rows("control")) == ROWS // 2 + 1

    def read():
        return c.call("GET", "/v1/tables/t/rows")
    wait_until(lambda: read().status == 200, 30, step=1)
    reply, deleted = read(), c.call("DELETE", "/v1/tables/t/rows?where=id.eq.0")
    expect(reply.status == 200 and len(reply.lines()) == ROWS // 2 + 1,
           f"after 60 epochs a read gets {reply.status} and a delete {deleted.status}: {reply.text[:250]}")


main(case)
