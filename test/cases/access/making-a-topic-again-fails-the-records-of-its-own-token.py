# fails: TOPIC_AUTHORIZATION_FAILED
# needs: kafka
"""docs/reference/kafka.md: a managed topic's table gets the same name again, "so a topic that is made again keeps its tokens". While there is no such topic,
a producer is told UNKNOWN_TOPIC_OR_PARTITION, and retries.

A producer with a token for the topic's table sends a record while the topic is deleted for 3 s. It must land once the topic is there again.
With CONTROL=1 the topic is called "old-orders", which no table could be called."""
import os

from _kafka_clients import producer, send, settings
from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    admin, topic, told = AdminClient(settings(c)), "old-orders" if os.environ.get("CONTROL") else "orders", []
    admin.create_topics([NewTopic(topic, 1, 1)])[topic].result()
    p = producer(c, sasl_password=c.new_token("shop", "append", tables=[c.call("GET", f"/v1/topics/{topic}").ok().json()["table"]]))
    send(p, topic, [{"id": 1}])
    admin.delete_topics([topic])[topic].result()
    try:
        p.produce(topic, "{}", partition=0, on_delivery=lambda error, _: told.append(error and error.name()))
        p.flush(3)
        admin.create_topics([NewTopic(topic, 1, 1)])[topic].result()
        p.flush(40)
    except (KafkaException, SystemError) as error:
        told.append(str(error))
    expect(told == [None], f"the record that was sent while the topic was being made again got {told}")


main(case)
