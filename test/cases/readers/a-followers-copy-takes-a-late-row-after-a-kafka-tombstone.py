# needs: kafka
# fails: two tables gave the same changes
"""A copy that is built from all of a keyed table's changes is right, or its reader gets an error (guarantees.md).

The table remembers a producer's tombstone, and forgets a delete's. Followers and reads with `after` get the very same line for both.
So whichever rule a copy applies to that line, a late row makes it wrong in one of the two histories. The manual's rule is wrong in the first.
With CONTROL=1 the producer sends a removal with its newest_by in place of the tombstone."""
import itertools
import json
import os
import urllib.request

from _kafka_clients import producer
from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main


def copy_of(changes):
    """The rules of docs/tables.md, "Keeping a copy"."""
    rows, removed = {}, {}
    for change in changes:
        key, at = change["id"], change["at"]
        if change.get("_turntable_deleted") and at is None:
            rows.pop(key, None)
        elif change.get("_turntable_deleted"):
            removed[key] = max(at, removed.get(key, at))
            if key in rows and rows[key] <= at:
                del rows[key]
        elif at >= rows.get(key, removed.get(key, at)):
            rows[key] = at
    return rows


def case():
    cluster = Cluster("--nodes 1")
    client, seen = producer(cluster), {}

    def send(table, value):
        errors = []
        client.produce(table, value and json.dumps(value), json.dumps({"id": 1}), partition=0, on_delivery=lambda error, _: errors.append(error))
        assert client.flush(30) == 0 and errors == [None], errors

    for table in "by_tombstone", "by_delete":
        create_keyed(cluster, table)
        follower = urllib.request.urlopen(urllib.request.Request(
            f"{cluster.url()}/v1/tables/{table}/rows?follow=true&marks=true", headers={"Authorization": f"Bearer {cluster.token}"}), timeout=30)
        send(table, {"id": 1, "at": 10})
        if table == "by_delete":
            delete(cluster, table, "id.eq.1")
        else:
            send(table, {"id": 1, "at": 10, "_turntable_deleted": True} if os.environ.get("CONTROL") else None)
        send(table, {"id": 1, "at": 5})  # It comes late.
        last = int(cluster.call("GET", f"/v1/tables/{table}/rows").ok().headers["Turntable-Version"])
        lines = itertools.takewhile(lambda line, last=last: line.get("_turntable_mark", -1) < last, map(json.loads, follower))
        changes = [line for line in lines if "_turntable_mark" not in line]
        seen[table] = changes, {row["id"]: row["at"] for row in cluster.rows(table)}
        print(table, "changes:", changes, "table:", seen[table][1], "copy:", copy_of(changes))
    (first, first_table), (second, second_table) = seen.values()
    # Any fix will do that tells the two apart, or that gives both the same outcome.
    expect(first != second or first_table == second_table,
           f"two tables gave the same changes, and one has {first_table} and the other {second_table}. By the manual's rules both copies have {copy_of(first)}")


main(case)
