# takes: 60
"""No input crashes a node, and no key leaves a keyed table without a change that says so.
Six compacted topics have 64 partitions of 700 keys of 2,000 bytes. Five get a delete at once, which makes files of tombstones for all partitions, and one is purged.
A node that makes all those files side by side passes its memory. One that makes them a few at a time must still bring one tombstone for each key."""
import concurrent.futures
import gzip

from _access_memory import MEMORY_MIB, Peak
from _access_wire import Client, records
from harness import Cluster, expect, main, wait_until

TOPICS, PARTITIONS, KEYS = [f"state-{n}" for n in range(6)], 64, 700


def case():
    c = Cluster("--nodes 1", memory=f"{MEMORY_MIB}MiB", epoch_length="1s")
    client = Client(c)
    assert {code for code, _ in client.create_topics(TOPICS, PARTITIONS, {"cleanup.policy": "compact,delete"})} == {0}
    batch = records([(f"{n:x<2000}", "v") for n in range(KEYS)], 1, gzip.compress)
    for topic in TOPICS:
        for partition in range(PARTITIONS):
            assert wait_until(lambda topic=topic, partition=partition: client.produce(topic, batch, partition)[0] == 0, 60)
    *deleted, purged = [c.call("GET", f"/v1/topics/{topic}").ok().json()["table"] for topic in TOPICS]
    peak = Peak(c)

    def delete(table):
        return c.call("DELETE", f"/v1/tables/{table}/rows?where=kafka_partition.ge.0", timeout=200).ok().json()

    def purge():
        return {code for _, _, code in Client(c).delete_records(TOPICS[-1], dict.fromkeys(range(PARTITIONS), -1))} == {0}

    with concurrent.futures.ThreadPoolExecutor(len(TOPICS)) as pool:
        purging, deleting = pool.submit(wait_until, purge, 200), [pool.submit(delete, table) for table in deleted]
    expect(peak.is_within(), f"the removals took {peak}")
    took = peak.mib()
    expect(purging.result() and not c.rows(purged), "the purge did not end")
    for table, receipt in zip(deleted, (future.result() for future in deleting), strict=True):
        changes = c.rows(table, f"?after={receipt['version'] - 1}&columns=kafka_partition", timeout=90)
        told = sorted(change["kafka_partition"] for change in changes if change["_turntable_deleted"])
        expect(receipt["rows"] == PARTITIONS * KEYS and told == sorted([*range(PARTITIONS)] * KEYS), f"{receipt} brought {len(told)} tombstones")
    return f"holds, at {took} MiB"


main(case)
