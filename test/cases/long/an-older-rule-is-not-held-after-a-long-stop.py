# seconds: 1800
# takes: 1550
""""If the clocks suddenly gain more than a tenth of `keep`, and more than 15 minutes, the table's rows stop expiring. Stopping the whole
cluster for that long has the same effect" (docs/tables.md).

The limit grows by over a quarter of the time for which the cluster has run since the reading that it trusts. So a stop of over 16 minutes
holds a rule that has just been set, but not one that was set nine minutes before. No part fails."""
import datetime
import time

from harness import Cluster, expect, main, wait_until

RUN, STOP = 540, 980


def retain(cluster, table):
    cluster.create(table, at="timestamptz")
    cluster.append(table, [{"at": datetime.datetime.now(datetime.UTC).isoformat()}]).ok()
    cluster.call("PATCH", f"/v1/tables/{table}", {"retention": {"column": "at", "keep": "15m"}}).ok()


def is_held(cluster, table):
    return cluster.call("GET", f"/v1/tables/{table}").ok().json().get("expiry_held", False)


def case():
    cluster = Cluster("--nodes 1")
    retain(cluster, "older")
    time.sleep(RUN)
    retain(cluster, "newer")
    assert cluster.rows("older")
    cluster.down()
    time.sleep(STOP)
    cluster.up()
    assert cluster.await_ready()

    assert wait_until(lambda: is_held(cluster, "newer"), 90) and cluster.rows("newer")
    assert wait_until(lambda: is_held(cluster, "older") or not cluster.rows("older"), 90)
    expect(cluster.rows("older"), f"after a stop of {STOP} s, the older rule was not held, and its rows expired")


main(case)
