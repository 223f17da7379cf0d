# takes: 60
"""Y13. "A table may have 50 million keys, counting the removals that it remembers" (docs/tables.md). Only a key's highest removal matters,
but each settling that meets a removal of a key leaves one more grave, and all are counted. So a table whose few keys come and go is marked
as too full, and refuses every write but removals. Here it never has more than a fifth of --max-keys, with its removals."""
# ruff: noqa: B023 - a function made in a loop is used in that round
from harness import Cluster, expect, main, wait_until

KEYS, MAX_KEYS, ROUNDS = 200, 1000, 12


def come_and_go(c, table, removes):
    """Returns the first refusal, and its round."""
    columns = [{"name": name, "type": "long", "required": True} for name in ("id", "at")]
    c.call("PUT", f"/v1/tables/{table}", {"columns": columns, "key": ["id"], "newest_by": "at"}).ok()
    for n in range(ROUNDS):
        reply = c.append(table, [{"id": key, "at": 2 * n} for key in range(KEYS)])
        if reply.status != 200:
            return n, reply
        last = c.append(table, [{"id": key, "at": 2 * n + 1, "_turntable_deleted": removes} for key in range(KEYS)]).ok().json()["version"]
        assert wait_until(lambda: any(v["kind"] == "settle" and v["version"] > last for v in c.versions(table)), 30), "it was not settled"
    return None


def case():
    c = Cluster("--nodes 1", epoch_length="500ms", max_keys=MAX_KEYS)
    assert come_and_go(c, "control", False) is None
    if refused := come_and_go(c, "t", True):
        n, reply = refused
        expect(False, f"a table that has only ever had {KEYS} keys, and shows {len(c.rows('t'))} rows, refused a write after {n} rounds "
                      f"with --max-keys {MAX_KEYS}: {reply.status} {reply.json()['detail']}")


main(case)
