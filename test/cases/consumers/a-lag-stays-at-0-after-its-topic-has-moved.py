# needs: kafka
"""docs/reference/kafka.md: "A lag of 0 always means that the partition has no row left to read".
A topic is moved to a table that has 50 rows, which its group has yet to read. For up to 5 s after that is acknowledged, other nodes still count the lag in the former table, and show 0."""
import time

from _kafka_clients import consumer, producer, send, take
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 3")

    def lags():
        return [c.call("GET", "/v1/consumers", node=node).ok().json()["groups"][0]["lag_rows"] for node in range(3)]

    for name in "old", "new":
        c.create(name, id="long")
    c.call("PUT", "/v1/topics/scans.v1", {"table": "old"}).ok()
    send(producer(c), "new", [{"id": n} for n in range(50)])
    send(producer(c), "scans.v1", [{"id": -1}])
    member = consumer(c, auto_offset_reset="earliest")
    member.subscribe(["scans.v1"])
    assert take(member, 1, 30)[0]
    member.commit(asynchronous=False)
    member.close()
    time.sleep(6)
    assert lags() == [0, 0, 0]
    c.call("PUT", "/v1/topics/scans.v1", {"table": "new"}).ok()
    at_once = lags()
    time.sleep(6)
    assert lags() == [50, 50, 50]
    expect(at_once == [50, 50, 50], f"with 50 rows to read, the three nodes show the lags {at_once}")


main(case)
