# needs: kafka
# takes: 60
"""docs/reference/mirror.md: a mirror works at format 6, and the last release's nodes refuse its store until it is promoted.
It follows a rolling upgrade, after which the copy has a managed topic with its settings, its records and a group's offset."""
import time

import harness
from _durability_parts import add_node, add_part, ids, tool, write
from _kafka_clients import consumer, producer, send, settings, take
from _known_builds import THIS, build, restart
from _regions import add_mirror, await_copy_of, fail_over, lose_the_region
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
from harness import Cluster, expect, main, wait_until

CONFIG = {"retention.ms": "86400000", "cleanup.policy": "delete"}


def add_old_node(c: Cluster, old: str, name: str, port: int, catalog: str, store: str) -> None:
    add_node(c, name, port, catalog, store)
    c.kill(name)
    c.parts[name]["argv"][0] = old
    c.start(name)


def case() -> None:
    old = build("4b71e2c3")
    c = Cluster("--nodes 2")
    harness.BINARY = THIS
    c.create("scans")
    write(c, "scans", 1, 2)
    copy, scratch, trial = add_part(c, "copy", "store", 9100), add_part(c, "scratch", "store", 9105), add_part(c, "trial", "catalog", 9120)
    add_mirror(c, "mirror", copy, "--interval", "200ms")
    await_copy_of(c, time.time())
    add_old_node(c, old, "stray", 9200, trial, copy)
    expect(wait_until(lambda: not c.is_running("stray"), 60), "a node of the last release runs on a mirror")
    done = tool(c, "restore", "--rehearse", copy, catalog=trial, store=scratch, bare=True)
    expect(done.returncode == 0, f"the rehearsal at format 6 fails: {done.said}")
    add_old_node(c, old, "rehearsing", 9210, trial, scratch)
    expect(c.await_ready("rehearsing") and ids(c, "scans", node="rehearsing") == [1, 2], f"the last release can't use a promoted copy: {c.log('rehearsing')[-400:]}")
    c.kill("rehearsing", "trial")

    for node in c.nodes:
        assert restart(c, node, THIS)
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 30)
    admin = AdminClient(settings(c))
    admin.create_topics([NewTopic("wide", 40, 1, config=CONFIG)], request_timeout=60)["wide"].result()
    offsets = send(producer(c), "wide", [b"\xfe", b"\xff"], partition=39, key="k")
    first = consumer(c, group_id="billing")
    first.commit(offsets=[TopicPartition("wide", 39, offsets[1])], asynchronous=False)
    write(c, "scans", 3)
    await_copy_of(c, time.time())
    lose_the_region(c)

    expect(fail_over(c, copy, "--keep-retention")["format"] == 8 and ids(c, "scans") == [1, 2, 3], "the copy has not followed the upgrade")
    admin = AdminClient(settings(c))
    (described,) = admin.describe_configs([ConfigResource("topic", "wide")], request_timeout=60).values()
    got = {key: entry.value for key, entry in described.result().items() if key in CONFIG}
    expect(got == CONFIG and len(admin.list_topics("wide", timeout=30).topics["wide"].partitions) == 40, f"the topic has the settings {got}, or other partitions")
    reader = consumer(c, group_id="billing")
    reader.assign([TopicPartition("wide", 39)])
    records = [(m.offset(), m.key(), m.value()) for m in take(reader, 1, 60)[0]]
    expect(records == [(offsets[1], b"k", b"\xff")], f"the group goes on with {records}")


main(case)
