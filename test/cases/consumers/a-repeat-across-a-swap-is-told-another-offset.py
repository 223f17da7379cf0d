# needs: kafka
"""docs/guarantees.md: "A consumer gets each record at the offset that its producer was told". docs/reference/kafka.md: the producer "is told that offset, also for a repeat, or -1".

A record lands in `live`, and a consumer gets it. Its answer is lost while `live` and `next` swap their names. The repeat is acknowledged with the offset that the record
has under the other name, which the topic `live` has never had. The control loses the answer without a swap."""
import json

import harness
from _ingest_kafka import brokers, lose_answer
from confluent_kafka import Consumer, Producer, TopicPartition
from harness import Cluster, expect, wait_until


def case():
    cluster = Cluster("--nodes 1")
    settings = {"bootstrap.servers": brokers(cluster)[0], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any", "sasl.password": cluster.token, "log_level": 0}

    def play(live, other, swaps):
        for table in live, other:
            cluster.create(table, id="long")
            cluster.append(table, [{"id": -1}]).ok()
        producer, told, consumed = Producer(settings | {"enable.idempotence": True, "message.timeout.ms": 0, "socket.timeout.ms": 8000, "request.timeout.ms": 7000}), {}, {}

        def send(n):
            producer.produce(live, json.dumps({"id": n}), partition=0, on_delivery=lambda error, message: told.update({n: error or message.offset()}))
            producer.poll(0)

        def landed():
            if len(cluster.rows(live)) < 3:
                return False
            consumer = Consumer(settings | {"group.id": "any", "enable.auto.commit": False})
            consumer.assign([TopicPartition(live, 0, 0)])
            assert wait_until(lambda: consumed.update({json.loads(one.value())["id"]: one.offset() for one in consumer.consume(10, 0.1)}) or 1 in consumed, 10)
            consumer.close()
            for was, to in [(other, "aside"), (live, other), ("aside", live)] * swaps:
                cluster.call("PATCH", f"/v1/tables/{was}", {"name": to}).ok()
            return True
        send(0)
        assert not producer.flush(20)
        lose_answer(cluster, lambda: send(1), landed)
        assert not producer.flush(60)
        cluster.heal()
        print(f"{live}: the producer was told {told}, and the consumer got {consumed}")
        return told[1], consumed[1]

    told, consumed = play("control", "control_next", False)
    assert told == consumed
    told, consumed = play("live", "next", True)
    expect(told == consumed or told is None or told < 0, f"a consumer got the record at the offset {consumed}, and its producer was told {told}")


harness.main(case)
