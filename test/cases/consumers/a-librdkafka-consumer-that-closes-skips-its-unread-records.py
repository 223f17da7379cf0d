# needs: kafka
"""docs/guarantees.md: a consumer passes over no row that is still there. A member with librdkafka's default commits takes one record and closes.
In a keyed table, a control batch carries it over the gap at each partition's end. While it closes, librdkafka throws away the records that it has
fetched ahead, but stores the offset of that control batch, and commits it. The next member so begins behind them. With CONTROL=1 the last release plays it."""
import os
import time

from _kafka_clients import consumer, ids, take
from _known_builds import build
from harness import Cluster, expect, main


def case():
    if os.environ.get("CONTROL"):
        build("143dcc3b")
    c = Cluster("--nodes 1")
    c.call("PUT", "/v1/tables/parcels", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()

    def member():
        one = consumer(c, enable_auto_commit=True, auto_offset_reset="earliest")
        one.subscribe(["parcels"])
        return one
    got = []
    for first in 0, 100, 200:
        c.append("parcels", [{"id": i} for i in range(first, first + 100)]).ok()
        leaver = member()
        got += ids([leaver.poll(30)])
        time.sleep(2)  # for its work on that record
        leaver.close()
    rest, errors = take(member(), 1000, 10)
    assert not errors, errors
    missed = set(range(300)) - {*got, *ids(rest)}
    other = consumer(c, "another-group", auto_offset_reset="earliest")
    other.subscribe(["parcels"])
    expect(sorted(ids(take(other, 300, 30)[0])) == list(range(300)), "a group whose member stays does not get each row once")
    expect(not missed, f"after three members' close(), their group never got {len(missed)} of 300 rows of a keyed table")


main(case)
