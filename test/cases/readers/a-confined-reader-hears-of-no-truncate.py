# needs: kafka
"""docs/guarantees.md: "A copy that is built from all the changes is right, or its reader gets an error." The manual says not to filter the changes "at all if truncates can come".
A token with --where depot=york can't help it. The depot is in the key here, so every removal reaches York but one: Debezium's truncate, whose key is null.
The node answers 200 without it, and York's copy keeps all its rows. The control reads with a token that is not confined."""
import os

from _kafka_clients import producer, send
from harness import GENERATION, Cluster, expect, main


def event(operation, lsn, row=None):
    source = {"connector": "postgresql", "name": "shop", "db": "shop", "schema": "public", "table": "stock", "snapshot": "false", "txId": lsn, "lsn": lsn, "ts_ms": lsn}
    return {"before": None, "after": row, "op": operation, "source": source}


def case():
    c = Cluster("--nodes 1")
    c.cli("create", "stock", "depot:string:required", "item:long:required", "--key", "depot,item").check_returncode()
    c.cli("topic", "set", "shop.public.stock", "stock", "--envelope", "debezium").check_returncode()
    token, connect = c.new_token("york", "read", **({} if os.environ.get("CONTROL") else {"where": {"column": "depot", "value": "york"}})), producer(c)
    send(connect, "shop.public.stock", [event("c", 100, {"depot": "york", "item": 1})], key='{"depot": "york", "item": 1}')
    first = c.call("GET", "/v1/tables/stock/rows", token=token)
    if first.status == 403:
        return
    copy = first.ok().lines()
    assert len(copy) == 1
    send(connect, "shop.public.stock", [event("t", 200)])
    assert not c.rows("stock")
    changes = c.call("GET", f"/v1/tables/stock/rows?after={first.headers['Turntable-Version']}", token=token, headers={GENERATION: first.headers[GENERATION]})
    told = 400 <= changes.status < 500 or any(change.get("_turntable_deleted") for change in changes.ok().lines())
    expect(told, f"the table is empty. York got 200 and the changes {changes.text.split()}, so its copy still has {copy}")


main(case)
