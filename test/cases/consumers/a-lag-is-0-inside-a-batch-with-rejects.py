# needs: kafka
"""docs/reference/kafka.md: "A lag of 0 always means that the partition has no row left to read. So an estimate that leaves rows out is at least 1".
One batch has 100 bad records and then 100 good ones. A group reads the first good one and stops. Its lag is 0, although 99 rows are left.
The control has the bad records at the batch's end."""
from _kafka_clients import consumer, producer, send, take
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")

    def lag_after_one(table, rows):
        c.create(table, id="long")
        client = producer(c, linger_ms=1000)
        client.list_topics(table, 10)
        send(client, table, rows)
        assert len(c.versions(table, "?after=0")) == 1
        member = consumer(c, table, auto_offset_reset="earliest")
        member.subscribe([table])
        member.commit(take(member, 1, 30)[0][0], asynchronous=False)
        group, = (one for one in c.call("GET", "/v1/consumers").ok().json()["groups"] if one["name"] == table)
        assert len(take(member, 99, 10)[0]) == 99
        member.close()
        return group["lag_rows"]

    good, bad = [{"id": n} for n in range(100)], [{"id": "none"}] * 100
    assert lag_after_one("control", good + bad) == 99
    lag = lag_after_one("scans", bad + good)
    expect(lag > 0, f"with 99 rows left to read, the lag is {lag}")


main(case)
