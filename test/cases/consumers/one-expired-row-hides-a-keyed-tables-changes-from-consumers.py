# fails: the consumer never got the removals of
# needs: kafka
"""C5. "A keyed table gives every change until it is erased" (docs/reference/kafka.md). One late row expires. The log's start then moves past all settled
rows before it, though they are seconds old, have not expired and are not erased. A consumer that was among them never gets those removals,
even with auto.offset.reset=earliest. In the control, the late row is too young to expire."""
from _keyed_consumer import consume
from _removal_common import ago, retain
from harness import Cluster, expect, main, wait_until

KEYS, LATE = 100, 1000


def keys_of_copy(c, table, age):
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "at", "type": "timestamptz", "required": True}]
    c.call("PUT", f"/v1/tables/{table}", {"columns": columns, "key": ["id"], "newest_by": "at"}).ok()
    copy = set()
    c.append(table, [{"id": key, "at": ago(60)} for key in range(KEYS)]).ok()
    assert consume(c, table, copy) == KEYS
    c.append(table, [{"id": key, "at": ago(0), "_turntable_deleted": key % 2 == 1} for key in range(KEYS) if key % 2]).ok()
    c.append(table, [{"id": LATE, "at": ago(age)}]).ok()
    last = c.append(table, [{"id": key, "at": ago(0)} for key in range(0, KEYS, 2)]).ok().json()["version"]
    assert wait_until(lambda: any(v["kind"] == "settle" for v in c.versions(table, f"?after={last}")), 20)
    retain(c, table, "at", "2160h")
    wait_until(lambda: any(v["kind"] == "expire" for v in c.versions(table)), 4)
    consume(c, table, copy)
    assert sum(bool(row.get("_turntable_deleted")) for row in c.rows(table, "?after=0")) == KEYS // 2, "some removals are erased"
    return copy - {LATE}


def case():
    c = Cluster("--nodes 1", epoch_length="1s")
    left = set(range(0, KEYS, 2))
    assert keys_of_copy(c, "control", 3600) == left
    copy = keys_of_copy(c, "t", 100 * 86400)
    expect(copy == left, f"the consumer never got the removals of {len(copy - left)} keys")


main(case)
