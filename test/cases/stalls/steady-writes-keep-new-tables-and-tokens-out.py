# takes: 70
"""docs/recovery.md: 403 `catalog_full` follows "a burst of changes", and "passes within seconds". Here nothing is changed, and nothing fails.
200 tables get two small writes a second each. Their tails use up the room for definitions, so no table, column or token can be made.
The small quota only saves time: with the default it takes a third of the peak day. With CONTROL=1 the same tables get no writes."""
import concurrent.futures
import os
import time
import uuid

from _steady_load import metric
from harness import Cluster, expect, main

TABLES, ROUNDS = [f"t{n}" for n in range(200)], 120


def case():
    c = Cluster(f"--nodes 1 --catalog-quota {16 << 20}")
    list(concurrent.futures.ThreadPoolExecutor(8).map(c.create, TABLES))
    c.new_token("old", "read")
    made = []
    for n in range(ROUNDS):
        began = time.monotonic()
        if not os.environ.get("CONTROL"):
            lines = [line for table in TABLES for line in ({"_turntable_write": {"table": table, "key": str(uuid.uuid4())}}, {"id": n})]
            refused = [answer for answer in c.call("POST", "/v1/writes", lines).ok().lines() if answer["status"] != 200]
            assert not refused, refused[0]
        if n % 10 == 9:
            replies = {"table": c.call("PUT", f"/v1/tables/new{n}", {"columns": [{"name": "id", "type": "long"}]}),
                       "column": c.call("POST", "/v1/tables/t0/columns", {"name": f"new{n}", "type": "long"}),
                       "token": c.call("POST", "/v1/tokens", {"name": f"new{n}", "right": "read"})}
            made.append(replies)
            print(f"{metric(c, 'turntable_catalog_room_used_ratio', 0):.2f} of the room is used:", {kind: r.status for kind, r in replies.items()})
        time.sleep(max(began + 0.5 - time.monotonic(), 0))
    assert all(r.status == 201 for r in made[0].values()), made[0]
    expect(c.call("DELETE", "/v1/tokens/old").status == 200, "a token cannot be revoked")
    barred = [kind for kind in made[0] if all(replies[kind].status == 403 for replies in made[-4:])]
    expect(not barred, f"for the last 15 s every new {', '.join(barred)} was refused: {barred and made[-1][barred[0]].text}")


main(case)
