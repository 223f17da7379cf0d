# takes: 40
"""R6. "Add partial=true to get the rows that are left" (docs/reading.md). In a keyed table, the versions from a delete up to the next settling
get 410 with partial=true too, once the deleted row is erased. Here version 2 has not even lost a row: it never showed the erased one."""
# ruff: noqa: B023 - a function made in a loop is used in that round
from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main, wait_until

ROWS = [{"id": key, "at": 1} for key in range(10)]


def case():
    c = Cluster("--nodes 1", epoch_length="1s", erase_within="120s")
    c.create("control", id="long", at="long")
    versions = {}
    for attempt in range(10):  # A settling must not come between the write and the delete.
        create_keyed(c, keyed := f"t{attempt}")
        c.append(keyed, ROWS).ok()
        if delete(c, keyed, "id.eq.0")["version"] == 2:
            break
    c.append("control", ROWS).ok()
    versions = {"control": delete(c, "control", "id.eq.0")["version"], keyed: 2}
    for table, version in versions.items():
        assert c.rows(table, f"?version={version}") == ROWS[1:]
    for table, version in versions.items():
        assert wait_until(lambda: c.call("GET", f"/v1/tables/{table}/rows?version={version - 1}").status == 410, 90, step=0.5), "nothing was erased"
    assert c.rows("control", f"?version={versions['control']}&partial=true") == ROWS[1:]
    reply = c.call("GET", f"/v1/tables/{keyed}/rows?version=2&partial=true")
    expect(reply.status == 200 and reply.lines() == ROWS[1:], f"all 9 rows of version 2 are still in the table, but partial=true got {reply.status} {reply.text}")


main(case)
