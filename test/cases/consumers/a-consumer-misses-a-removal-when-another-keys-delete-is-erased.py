# takes: 45
"""docs/reference/kafka.md: "A keyed table gives every change until it is erased". One key gets a removal, and another key is deleted before the next settling.
If a period of erasure ends between the two, the deleted row is erased a period before the removal. For that period, consumers get none of the changes
that the settlement covers, whatever their keys, and no error. So a copy keeps the removed key, although a read with after still has the removal.

Each table's periods end at other times, so there are many tables. With CONTROL=1 each is settled before its delete."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import os
import time

from _kafka_wire import Wire
from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main, wait_until

TABLES = [f"t{n}" for n in range(60)]
REMOVAL, ITS_OFFSET = {"id": 2, "at": 11, "_turntable_deleted": True}, 2


def case():
    c = Cluster("--nodes 1", epoch_length="1s", erase_within="120s")
    versions = {}
    for table in TABLES:
        create_keyed(c, table)
        versions[table] = c.append(table, [{"id": 1, "at": 10}, {"id": 2, "at": 10}]).ok().json()["version"]
        c.append(table, [REMOVAL]).ok()
        if os.environ.get("CONTROL"):
            assert wait_until(lambda: any(v["kind"] == "settle" for v in c.versions(table)), 10)
        assert delete(c, table, "id.eq.1")["rows"] == 1
        time.sleep(0.13)

    wire, deadline = Wire(c), time.monotonic() + 60
    while time.monotonic() < deadline and versions:
        time.sleep(0.5)
        for table, version in list(versions.items()):
            answers = wire.fetch(table, dict.fromkeys(range(16), ITS_OFFSET), wait=1).values()
            is_at_end = all(code == 0 and not records and offset >= high for code, high, records, offset in answers)
            changes = c.call("GET", f"/v1/tables/{table}/rows?after={version}&version={version + 1}")
            if changes.status == 410:
                del versions[table]
            elif REMOVAL in changes.ok().lines():
                expect(not is_at_end, f"a consumer gets no removal that a read of changes still has: {table} has {changes.lines()} after version {version}")
    assert len(versions) < len(TABLES), "nothing was erased"


main(case)
