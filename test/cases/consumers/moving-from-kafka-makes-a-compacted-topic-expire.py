# needs: kafka
# takes: 40
"""docs/moving-from-kafka.md, of cleanup.policy and retention.ms: topics "get these two settings, even where those are Kafka's defaults". MirrorMaker never copies
a value that comes from the broker's own file of settings. Where that has log.cleanup.policy=compact, a topic arrives as cleanup.policy=delete,
but does get the retention.ms of a week, which meant nothing on Kafka. So keys that Kafka would keep for ever expire a week after the move, and the topic
can't be made compacted afterwards. None of the page's steps shows it.

The case runs the page's own commands. With CONTROL=1 the topic has cleanup.policy=compact as a setting of its own."""
import time

from _outside_kafka import CONTROL, Apache, Turntable, start_mirror_maker
from confluent_kafka.admin import ConfigResource
from harness import expect, main, wait_until

TOPIC = "depot.addresses"


def settings_of(s):
    topic = ConfigResource("topic", TOPIC)
    found = s.admin.describe_configs([topic])[topic].result()
    return {name: found[name].value for name in ("cleanup.policy", "retention.ms")}


def case():
    kafka, ours = Apache("log.cleanup.policy=compact"), Turntable()
    kafka.create(TOPIC, **({"cleanup_policy": "compact"} if CONTROL else {}))
    kafka.produce(TOPIC, [(b"york", b"1 Wharf Road")])
    start_mirror_maker(kafka, ours)
    assert wait_until(lambda: TOPIC in ours.admin.list_topics(timeout=30).topics and ours.read(TOPIC), 120, 1)
    time.sleep(5)  # for MirrorMaker's first round of settings
    table = ours.cluster.call("GET", f"/v1/topics/{TOPIC}").ok().json()["table"]
    rule = ours.cluster.call("GET", f"/v1/tables/{table}").ok().json().get("retention")
    expect(settings_of(ours) == settings_of(kafka), f"on Kafka the topic has {settings_of(kafka)}, and here {settings_of(ours)}. Its table's rule is {rule}")


main(case)
