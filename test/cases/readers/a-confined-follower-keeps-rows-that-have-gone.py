# needs: kafka
"""A copy that is built from all the changes is right, or its reader gets an error. A token with --where can't be told of a truncate, nor of any removal if its column is not in the key.
So its follower must be stopped, even if it shares its filter with an admin's, which has asked for that filter and goes on. It can then begin anew."""
import http.client
import json
import urllib.request

from _kafka_clients import producer, send
from harness import Cluster, expect, main


def event(operation, lsn, row=None):
    source = {"connector": "postgresql", "name": "shop", "db": "shop", "schema": "public", "table": "stock", "snapshot": "false", "txId": lsn, "lsn": lsn, "ts_ms": lsn}
    return {"before": None, "after": row, "op": operation, "source": source}


def next_item(follower):
    """Returns None if the stream has ended, or tells of an error."""
    try:
        return json.loads(follower.readline() or "{}").get("item")
    except http.client.IncompleteRead:
        return None


def case():
    c = Cluster("--nodes 1")
    c.cli("create", "stock", "depot:string:required", "item:long:required", "--key", "depot,item").check_returncode()
    c.cli("create", "parcels", "parcel:string:required", "depot:string:required", "--key", "parcel").check_returncode()
    c.cli("topic", "set", "shop.public.stock", "stock", "--envelope", "debezium").check_returncode()
    york, connect = c.new_token("york", "read", where={"column": "depot", "value": "york"}), producer(c)
    statuses = [c.call("GET", f"/v1/tables/parcels/rows?limit=0{query}", token=york).status for query in ("", "&follow=true", "&after=0")]
    expect(statuses == [200, 403, 403], f"a read, a follower and a read of changes got {statuses} from a table whose key lacks the depot")

    def follow(token, query=""):
        return urllib.request.urlopen(urllib.request.Request(f"{c.url()}/v1/tables/stock/rows?follow=true{query}", headers={"Authorization": f"Bearer {token}"}), timeout=60)

    def insert(item, lsn):
        send(connect, "shop.public.stock", [event("c", lsn, {"depot": "york", "item": item})], key=json.dumps({"depot": "york", "item": item}))

    insert(1, 100)
    admin, confined = follow(c.token, "&where=depot.eq.york"), follow(york)
    assert next_item(admin) == next_item(confined) == 1
    send(connect, "shop.public.stock", [event("t", 200)])
    insert(2, 300)
    expect(next_item(confined) is None, "York's follower has passed the truncate, and keeps item 1")
    expect(next_item(admin) == 2, "the admin's follower was stopped too")
    expect(next_item(follow(york)) == 2, "York can't begin anew")


main(case)
