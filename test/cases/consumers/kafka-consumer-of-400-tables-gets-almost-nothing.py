# needs: kafka
# takes: 70
"""A consumer that subscribes to 400 tables gets almost no records if it sees one broker, as it does behind the balancer.

docs/kafka.md: "A consumer can read any table", and docs/reference/kafka.md has room for a group with "the offsets of about 1,000 topics".
A Fetch names each of its partitions in 28 bytes, and a node hangs up on any Fetch of over 128 KiB. That is about 280 topics. No page has that limit.
A few records arrive when librdkafka happens to fetch only some of its partitions. Java's consumer gets none."""
from _kafka_clients import consumer, take
from harness import Cluster, expect, main

TABLES = 400


def read(cluster, names):
    client = consumer(cluster, f"of-{len(names)}", auto_offset_reset="earliest")
    client.subscribe(names)
    records, errors = take(client, len(names), 45)
    print(f"{len(names)} tables: {len(client.assignment())} partitions assigned, {len(records)} records, errors {errors[:2]}")
    return len(records)


def case():
    cluster, names = Cluster("--nodes 1"), [f"scans_{n}" for n in range(TABLES)]
    for name in names:
        cluster.create(name)
        cluster.append(name, [{"id": 1}]).ok()
    assert read(cluster, names[:250]) == 250
    got = read(cluster, names)
    expect(got == TABLES, f"a consumer of {TABLES} tables with one row each got {got} records in 45 s")


main(case)
