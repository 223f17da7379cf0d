# takes: 45
"""R6, R10 and Y7. partial=true gives "the rows that are left" of a version (docs/reading.md), and after a delete "no older row of the key comes back"
(docs/reference/tables.md). A late row loses to its key's row, which is then deleted. If a period of erasure ends before the next settling, the winner is
erased a period before the loser. Meanwhile the earlier version shows the loser, which no version ever had: with partial=true, and to a read that resumes.

Each table's periods end at other times, so there are many tables. With CONTROL=1 each is settled before its delete."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import os
import time

from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main, wait_until

TABLES = [f"t{n}" for n in range(60)]
WINNER, OTHER, LOSER = {"id": 1, "at": 10}, {"id": 2, "at": 10}, {"id": 1, "at": 5}


def case():
    c = Cluster("--nodes 1", epoch_length="1s", erase_within="120s")
    versions = {}
    for table in TABLES:
        create_keyed(c, table)
        versions[table] = c.append(table, [WINNER, OTHER, LOSER]).ok().json()["version"]
        if os.environ.get("CONTROL"):
            assert wait_until(lambda: any(v["kind"] == "settle" for v in c.versions(table)), 10)
        assert c.rows(table, f"?version={versions[table]}") == [WINNER, OTHER]
        assert delete(c, table, "id.eq.1")["rows"] == 1
        time.sleep(0.13)

    wrong, deadline = {}, time.monotonic() + 35
    while time.monotonic() < deadline and not wrong:
        time.sleep(0.5)
        for table, version in versions.items():
            for query in ("partial=true", "from_row=1"):  # The second goes on after the winner, whose id is 0.
                reply = c.call("GET", f"/v1/tables/{table}/rows?version={version}&{query}")
                if reply.status == 200 and LOSER in reply.lines():
                    wrong[f"{table} with {query}"] = reply.lines()
    expect(not wrong, f"version 1 had {[WINNER, OTHER]}, and now gives the row that lost: {wrong}")
    assert all(c.call("GET", f"/v1/tables/{table}/rows?version={version}").status == 410 for table, version in versions.items()), "nothing was erased"


main(case)
