# seconds: 1400
# takes: 1100
""""If the clocks suddenly gain more than a tenth of `keep`, and more than 15 minutes, the table's rows stop expiring. Stopping the whole
cluster for that long has the same effect" (docs/tables.md).

A busy table gets a rule, and a checkpoint takes the rule's record before the owner's first look. The cluster is then stopped for 17 minutes.
The first look trusts whatever the clocks say, and the rows expire. A table that has had its look is held. No part fails."""
import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, expect, main, wait_until

STOP = 17 * 60
OLD, YOUNG = 1, 2


def ids(cluster, table):
    return [row["id"] for row in cluster.rows(table, "?where=id.gt.0")]


def retain(cluster, table):
    cluster.create(table, id="long", at="timestamptz")
    cluster.append(table, [{"id": OLD, "at": "2020-01-01T00:00:00Z"}, {"id": YOUNG, "at": datetime.datetime.now(datetime.UTC).isoformat()}]).ok()
    return cluster.call("PATCH", f"/v1/tables/{table}", {"retention": {"column": "at", "keep": "10m"}}).ok().json()["version"]


def is_held(cluster, table):
    return cluster.call("GET", f"/v1/tables/{table}").ok().json().get("expiry_held", False)


def case():
    cluster = Cluster("--nodes 1")
    retain(cluster, "quiet")
    assert wait_until(lambda: ids(cluster, "quiet") == [YOUNG], 70)

    rule = retain(cluster, "busy")

    def checkpointed():
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: cluster.append("busy", [{"id": 0}]).ok(), range(100)))
        return any(version["kind"] == "checkpoint" for version in cluster.versions("busy", f"?after={rule}"))

    assert wait_until(checkpointed, 25)
    assert ids(cluster, "busy") == [OLD, YOUNG], "the look came before the checkpoint"
    cluster.down()
    time.sleep(STOP)
    cluster.up()
    assert cluster.await_ready()

    assert wait_until(lambda: is_held(cluster, "quiet"), 90) and ids(cluster, "quiet") == [YOUNG]
    assert wait_until(lambda: is_held(cluster, "busy") or YOUNG not in ids(cluster, "busy"), 90)
    expect(YOUNG in ids(cluster, "busy"), f"after a stop of {STOP} s, the rule that a checkpoint had taken was not held, and its rows expired")


main(case)
