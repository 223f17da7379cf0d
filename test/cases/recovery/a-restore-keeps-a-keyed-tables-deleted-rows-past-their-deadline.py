# takes: 110
"""docs/tables.md: deleted values are erased within --erase-within. A restore began a keyed table's wait of two periods anew, even for rows that were nearly due.
The time for which the cluster is down does not count. Each table's periods begin at other times, so there are several. CONTROL=1 restarts without a restore."""
import os
import time

from _copies import keyed
from _durability_parts import lose_catalog, must, start, tool
from harness import Cluster, expect, in_time, main, wait_until

DEADLINE, TABLES = 130, [f"t{n}" for n in range(12)]


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within=f"{DEADLINE}s")
    written = {}
    for table in TABLES:
        keyed(c, table, "name:string")
        written[table] = c.append(table, [{"id": 1, "name": "Ann"}, {"id": 2, "name": "Bo"}]).ok().json()["version"]
    for table in TABLES:
        c.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.1").ok()
    deleted = time.monotonic()

    def unerased() -> list[str]:
        return [table for table in TABLES if "Ann" in c.call("GET", f"/v1/tables/{table}/rows?version={written[table]}").text]

    assert unerased() == TABLES
    assert wait_until(lambda: len(unerased()) <= len(TABLES) * 2 // 3, DEADLINE, 0.3)
    left, passed = unerased(), time.monotonic() - deleted
    c.kill(*c.nodes)
    in_time(left, "all tables were erased before the restore")
    if not os.environ.get("CONTROL"):
        lose_catalog(c)
        must(tool(c, "restore"))
    start(c)
    began = time.monotonic()
    assert [c.rows(table) for table in TABLES] == [[{"id": 2, "name": "Bo"}]] * len(TABLES)
    wait_until(lambda: not unerased(), DEADLINE - passed, 0.5)
    print(f"restored after {passed:.0f} s, and waited for {time.monotonic() - began:.0f} s more")
    expect(not (left := unerased()), f"after {DEADLINE} s of running, an earlier version of {left} still shows the deleted row")


main(case)
