# needs: kafka
# takes: 50
"""A partition's start falls back to 0 at its next expiry, if another partition's rows have expired out of order.

docs/reference/kafka.md: "A partition starts after the last of its own expired records that came before all those that it has left.
A consumer below that gets OFFSET_OUT_OF_RANGE." An expiry keeps only the first 2 KiB of the ids that expired behind a row that is left,
for all partitions together. The next one works the start out from those, and a consumer below it passes the lost records in silence."""
import datetime
import random

from _kafka_clients import producer, send
from _kafka_wire import Wire
from harness import Cluster, expect, main, wait_until


def row(number, days):
    return {"id": number, "at": (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)).isoformat()}


def starts(cluster, name, others):
    """Returns where partition 0 starts before and after a later record of it expires, and the code that a fetch from 0 then gets."""
    writer, wire, left = producer(cluster), Wire(cluster), others.count(0) + 1

    def expire(keep):  # A new rule is applied at once.
        cluster.call("PATCH", f"/v1/tables/{name}", {"retention": {"column": "at", "keep": keep}}).ok()
        assert wait_until(lambda: cluster.call("GET", f"/v1/tables/{name}").ok().json()["rows"] == left, 40)

    cluster.create(name, id="long", at="timestamptz")
    send(writer, name, [row(0, 0)])
    send(writer, name, [row(1, days) for days in others], partition=1)
    right = send(writer, name, [row(2, 10)] * 100)[-1] + 1
    expire("7d")
    done = cluster.cli("delete", name, "--where", "id = 0", "--yes")
    assert done.returncode == 0, done.stderr
    assert wait_until(lambda: wire.offsets(name, -2)[0][2] == right, 20), wire.offsets(name, -2)[0]

    send(writer, name, [row(3, 0), row(4, 10)])
    expire("6d")
    return right, wire.offsets(name, -2)[0][2], wire.fetch(name, {0: 0})[0][0]


def case():
    cluster, ages = Cluster("--nodes 1", epoch_length="250ms"), random.Random(1).choices([0, 10], k=20_000)
    before, after, code = starts(cluster, "control", sorted(ages))
    assert (after, code) == (before, 1), (before, after, code)
    before, after, code = starts(cluster, "scans", ages)
    expect((after, code) == (before, 1), f"the partition's start fell back from {before} to {after}, and a fetch below its 100 expired records got code {code}")


main(case)
