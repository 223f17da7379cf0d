# fails: the write to depots was told
"""Promise 3: once a write is acknowledged, reads return it. A job loads a table under a fixed Idempotency-Key. The table is renamed and created anew, and the job runs
again for the new table. Its write begins after both were acknowledged, and gets 200, but the table that it names stays empty. Only `former` in the receipt says so.
The control drops the old table instead, and then the write is refused, which is right whichever table was meant."""
from harness import Cluster, expect, main


def load_twice(c, table, *passing):
    c.create(table)
    c.append(table, [{"id": 1}], key="depots.csv").ok()
    c.call(passing[0], f"/v1/tables/{table}", *passing[1:]).ok()
    c.create(table)
    return c.append(table, [{"id": 1}], key="depots.csv")


def case():
    c = Cluster("--nodes 1")
    assert load_twice(c, "control", "DELETE").status == 409
    reply = load_twice(c, "depots", "PATCH", {"name": "depots_old"})
    expect(reply.status != 200 or c.rows("depots"), f"the write to depots was told {reply.text}, and depots is empty")


main(case)
