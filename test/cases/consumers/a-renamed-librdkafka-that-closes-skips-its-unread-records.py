# needs: kafka
"""docs/guarantees.md: a consumer passes over no row that is still there. A program gives librdkafka a software name and version of its own.
It takes one record and closes. If the node has sent it a control batch, it commits that one's offset, behind the records that it has not read."""
import time

from _kafka_clients import consumer, ids, take
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.call("PUT", "/v1/tables/parcels", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    c.append("parcels", [{"id": i} for i in range(100)]).ok()

    def member():
        one = consumer(c, enable_auto_commit=True, auto_offset_reset="earliest", client_id="billing", client_software_name="billing", client_software_version="1.0")
        one.subscribe(["parcels"])
        return one
    leaver = member()
    got = ids([leaver.poll(60)])
    time.sleep(2)  # for its work on that record
    leaver.close()
    missed, successor, end = set(range(100)) - set(got), member(), time.monotonic() + 60
    while missed and time.monotonic() < end:
        rest, errors = take(successor, 100, 1)
        assert not errors, errors
        missed -= set(ids(rest))
    expect(not missed, f"after a member's close(), its group never got {len(missed)} of 100 rows")


main(case)
