# needs: kafka
# takes: 520
# seconds: 900
"""docs/kafka.md: members keep their partitions when a node fails, and a record comes again only after a rebalance.
In a rolling restart, some partitions move from healthy nodes to one that has returned. kafka-python then asks the new leader while its fetch still waits at the former one.
Both answer with the next records, and `for record in consumer` yields those twice.
All settings are the defaults. It takes four nodes, since with three the nodes hang up on the client at each join. About one restart in twenty shows it.
The control, which is played first, has the same load without restarts."""
import collections
import itertools
import signal
import threading
import time

import kafka
from _ingest_kafka import brokers
from harness import Cluster, expect, main, wait_until


def case():
    c, got, assignments = Cluster("--nodes 4"), collections.Counter(), []
    c.create("scans", id="long")

    class Listener(kafka.ConsumerRebalanceListener):
        def on_partitions_revoked(self, _): pass
        def on_partitions_assigned(self, partitions): assignments.append(partitions)

    def consume():
        consumer = kafka.KafkaConsumer(bootstrap_servers=brokers(c), security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username="any", sasl_plain_password=c.token,
                                       group_id="billing", auto_offset_reset="earliest")
        consumer.subscribe(["scans"], listener=Listener())
        for record in consumer:
            got[len(assignments), record.partition, record.offset] += 1
            time.sleep(0.015)  # The application's work.

    def write():
        for n in itertools.count(step=8):  # Each write has a name of its own, and so they spread over the partitions.
            bundle = [line for i in range(n, n + 8) for line in ({"_turntable_write": {"table": "scans", "key": f"k{i}"}}, {"id": i})]
            c.call("POST", "/v1/writes", bundle)
            time.sleep(0.4)

    def trickle():
        for n in itertools.count(1):
            c.append("scans", [{"id": -n}], headers={"Turntable-Producer": "busy-depot", "Turntable-Sequence": str(n)})
            time.sleep(0.025)

    for work in consume, write, trickle:
        threading.Thread(target=work, daemon=True).start()
    twice = lambda: sorted(place for place, count in dict(got).items() if count > 1)
    assert wait_until(lambda: got, 40)
    time.sleep(12)
    assert not twice(), twice()
    print("without restarts:", len(got), "records, and none twice")
    for restarts, node in enumerate(itertools.islice(itertools.cycle(c.nodes[1:]), 100), 1):
        c.signal(signal.SIGTERM, node)
        assert wait_until(lambda node=node: not c.is_running(node), 30)
        time.sleep(1.5)
        c.start(node)
        assert c.await_ready()
        time.sleep(2.5)
        expect(not twice(), f"after {restarts} restarts, {len(twice())} of {len(got)} records came twice without a rebalance, as (assignment, partition, offset): {twice()[:4]}")
    count = len(got)
    assert wait_until(lambda: len(got) > count, 20), "the consumer has ended"
    return f"{len(got)} records came once"


main(case)
