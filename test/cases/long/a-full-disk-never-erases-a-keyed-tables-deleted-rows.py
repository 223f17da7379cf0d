# takes: 70
"""docs/tables.md: deleted values are erased within --erase-within. docs/reference/stores.md: on a full store "deleting or expiring rows frees space once they are erased".
A keyed table has had one removal just before the store filled. To settle that takes a pack, which a full store refuses, and erasure waits for the settlement.
The control is the same table without the removal. Short epochs only save time."""
import pathlib
import subprocess
import tempfile
import time

from harness import Cluster, expect, main, wait_until

COLUMNS = [{"name": "id", "type": "long", "required": True}, {"name": "at", "type": "long", "required": True}, {"name": "val", "type": "string"}]
DEADLINE = 30


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=280m", "disk", disk], check=True)
    c = Cluster("--nodes 1", directory=directory, epoch_length="250ms", erase_within=f"{DEADLINE}s")
    first = {}
    for table in "control", "parcels":
        c.call("PUT", f"/v1/tables/{table}", {"columns": COLUMNS, "key": ["id"], "newest_by": "at"}).ok()
        first[table] = c.append(table, [{"id": i, "at": 0, "val": "secret"} for i in range(100)]).ok().json()["version"]

    def fill():
        (disk / "log-of-something-else").write_bytes(b"")
        assert wait_until(lambda: c.append("control", [{"id": 100, "at": 0}]).status == 200, 20)
        (disk / "log-of-something-else").write_bytes(bytes(30 << 20))
        while all(c.append(table, [{"id": 100, "at": time.time_ns(), "_turntable_deleted": table == "parcels"}]).status == 200 for table in first):
            pass
        return [v["kind"] for v in c.versions("parcels") if v["kind"] != "checkpoint"][-1] == "append"
    assert wait_until(fill, 30)
    for table in first:
        assert c.call("DELETE", f"/v1/tables/{table}/rows?where=id.lt.100").ok().json()["rows"] == 100
    deleted = time.monotonic()

    def erased(table):
        return c.call("GET", f"/v1/tables/{table}/rows?version={first[table]}").status == 410
    assert wait_until(lambda: erased("control"), 2 * DEADLINE, 1)
    print(f"the control was erased after {time.monotonic() - deleted:.0f} s")
    if wait_until(lambda: erased("parcels"), deleted + 2 * DEADLINE - time.monotonic(), 1):
        return
    left = sum(row["val"] == "secret" for row in c.rows("parcels", f"?version={first['parcels']}"))
    (disk / "log-of-something-else").unlink()
    assert wait_until(lambda: erased("parcels"), 2 * DEADLINE, 1)
    expect(not left, f"twice --erase-within after its delete, a full store still has the rows of only the table with a removal: a read gives {left} deleted values")


main(case)
