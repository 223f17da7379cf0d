# needs: kafka
"""docs/reference/kafka.md: an event loses to one from a later producer.
The source has moved to a new server, whose log starts again, and all clocks are right. The old server's Connect has died, and its last batch comes after the new one's.
A truncate of the old server then removes the new one's rows of a day later, and the old server's rows outlive a truncate of the new one. The control has one server."""
from _outside_records import Topic
from harness import Cluster, expect, main

DAY = 86400


def ids_after(c, *events):
    topic = Topic(c, "id:long:required --key id", "--envelope debezium")
    old = topic.producer()
    assert not topic.send(None, by=old)  # It has its id.
    for id, second, lsn in events:
        source = {"ts_ms": 1799000000000 + 1000 * second, "lsn": lsn, "txId": lsn}
        refusal = topic.refusal({"before": None, "after": id and {"id": id}, "source": source, "op": "c" if id else "t"}, by=None if second else old)
        assert not refusal or not second
    return [row["id"] for row in topic.rows()]


def case():
    c = Cluster("--nodes 1")
    play = lambda lsn: (ids_after(c, (1, DAY, lsn), (None, 0, 9000)), ids_after(c, (None, DAY, lsn), (1, 0, 9000)))
    assert play(9500) == ([1], [])
    later, earlier = play(100)
    expect((later, earlier) == ([1], []), f"a row from a day after the truncate left {later}, and one from a day before it {earlier}")


main(case)
