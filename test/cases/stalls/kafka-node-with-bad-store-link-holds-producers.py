# takes: 49
# needs: kafka
"""Promise 4: a cut-off peer delays other writers by at most 15 s. Under classic turns, one node loses the packets of over 1,400 bytes that the store sends it.
It can land no write, so it must stop leading partitions. The producer has the timeouts that docs/kafka.md advises, and the fault lasts 30 s.
The restart only stands for a checkpoint by another node, and the short epochs only bring the first one sooner."""
from harness import *
from _core_tools import *
from _ingest_kafka import Librdkafka


def case():
    cluster = Cluster("--turns classic", epoch_length="1s")
    cluster.create("scans", id="long", **{f"column_{n}": "string" for n in range(100)})
    checkpoint(cluster, "scans")
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    assert cluster.await_ready()
    sick = cluster.nodes[0]
    cluster.cut(cluster.names("store"), [sick], "ip length gt 1400 drop", one_way=True)
    producer = Librdkafka(cluster, "scans", enable_idempotence=True, request_timeout_ms=5000, socket_timeout_ms=5000)
    for step in range(160):
        producer.send(partition=step % 16)
        time.sleep(0.02)
    wait_until(lambda: not producer.unanswered(), 27)
    late = [n for n in range(160) if producer.delays.get(n, 30) > 15]
    expect(not late, f"{len(late)} of 160 records waited over 15 s, and {producer.unanswered()} still wait. {sick}'s /readyz is {cluster.call('GET', '/readyz', node=sick).status}, "
                     f"and a write through it gets {said(cluster.append('scans', [{'id': -1}], node=sick))}")


main(case)
