"""A Kafka consumer that keeps a copy of a keyed table's keys."""
import json
import time

import confluent_kafka
from _ingest_kafka import brokers


def consume(c, table, copy):
    """Applies what the group has not had yet to copy, and returns the number of records."""
    consumer = confluent_kafka.Consumer({
        "bootstrap.servers": ",".join(brokers(c)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
        "sasl.password": c.token, "group.id": table, "auto.offset.reset": "earliest", "enable.partition.eof": True, "log_level": 2})
    consumer.subscribe([table])
    ended, count, deadline = set(), 0, time.monotonic() + 60
    while len(ended) < 16:
        assert time.monotonic() < deadline, "the consumer did not reach the end"
        for record in consumer.consume(1000, 0.2):
            if record.error():
                assert record.error().code() == confluent_kafka.KafkaError._PARTITION_EOF, record.error()
                ended.add(record.partition())
                continue
            row, count = json.loads(record.value()), count + 1
            (copy.discard if row.get("_turntable_deleted") else copy.add)(row["id"])
    consumer.close()
    return count
