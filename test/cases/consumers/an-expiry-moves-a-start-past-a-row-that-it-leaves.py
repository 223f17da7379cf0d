# needs: kafka
# takes: 40
"""A consumer passes over no row that is still there, and a partition starts after its expired records only (C1, C10).

An expiry leaves a key that is written while it runs. But it has worked out the partitions' starts before that, as if the key had gone.
In a table with `newest_by`, that write may be a late row, so the old row is still the one that the table shows. No consumer can get it any more,
and a new one ends with the late row in its copy. That lasts until the next expiry, which is an hour later. There is no fault.

With CONTROL=1 the late rows stop before the rule is set."""
import datetime
import json
import os
import threading
import time

import harness
from _copies import keyed
from _kafka_clients import consumer, producer, send, take
from confluent_kafka import OFFSET_BEGINNING, TopicPartition
from harness import Cluster, expect, wait_until


def case():
    c = Cluster("--nodes 3 --store-profile s3")
    keyed(c, "parcels", "at:timestamptz:required", "state:string", flags="--newest-by at")
    row = lambda key, days, state: {"id": key, "at": (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)).isoformat(), "state": state}
    client, done = producer(c), threading.Event()
    send(client, "parcels", [row(1, 100, "delivered")], partition=0)
    send(client, "parcels", [row(2, 100, "delivered")], partition=1)

    def send_late_rows():
        while not done.wait(0.01):
            client.produce("parcels", json.dumps(row(1, 101, "in transit")), partition=0)
            client.poll(0)
        assert client.flush(30) == 0
    (sender := threading.Thread(target=send_late_rows)).start()
    time.sleep(1)
    if os.environ.get("CONTROL"):
        done.set()
        sender.join()
    c.call("PATCH", "/v1/tables/parcels", {"retention": {"column": "at", "keep": "90d"}}).ok()
    assert wait_until(lambda: any(version["kind"] == "expire" for version in c.versions("parcels")), 70, 0.5)
    done.set()
    sender.join()

    reader = consumer(c)
    reader.assign([TopicPartition("parcels", 0, OFFSET_BEGINNING)])
    start, got = reader.get_watermark_offsets(TopicPartition("parcels", 0), 20)[0], [json.loads(m.value())["state"] for m in take(reader, 10_000, 5)[0]]
    shown = [row["state"] for row in c.rows("parcels")]
    expect("delivered" not in shown or "delivered" in got, f"the table shows {shown}, which is at offset 0. But its partition starts at {start}, and a consumer gets only {set(got)}")


harness.main(case)
