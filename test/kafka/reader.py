"""Prints a topic's records from its start on, as test_consumers.py expects them: reader.py CLIENT BROKER TOPIC TOKEN."""

import glob
import os
import sys
import tempfile
from typing import Any

client, broker, topic, token = sys.argv[1:]


def show(partition: int, offset: int, timestamp: int, key: bytes | None, value: bytes, headers: Any) -> None:
    print(partition, offset, timestamp, (key or b"").decode(), value.decode(), ",".join(f"{name}={text.decode()}" for name, text in headers or []), flush=True)


def librdkafka() -> None:
    import confluent_kafka

    consumer: Any = confluent_kafka.Consumer({"bootstrap.servers": broker, "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                                              "sasl.username": "any", "sasl.password": token, "group.id": topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    while True:
        r = consumer.poll()
        assert not r.error(), r.error()
        show(r.partition(), r.offset(), r.timestamp()[1], r.key(), r.value(), r.headers())


def kafka_python() -> None:
    import kafka

    for r in kafka.KafkaConsumer(topic, bootstrap_servers=broker, security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN",
                                 sasl_plain_username="any", sasl_plain_password=token, group_id=topic, auto_offset_reset="earliest"):
        show(r.partition, r.offset, r.timestamp, r.key, r.value, r.headers)


def spark() -> None:
    from pyspark.sql import SparkSession

    def show_all(batch: Any, _: int) -> None:
        for row in batch.selectExpr("partition", "offset", "unix_millis(timestamp)", "key", "value", "headers").collect():
            show(*row)

    jars = glob.glob(os.environ.get("SPARK_KAFKA_JARS", ".venv-kafka/spark") + "/*.jar") + glob.glob(".venv-kafka/jars/kafka-clients-*.jar")
    session = SparkSession.builder.master("local[2]").config(map={
        "spark.driver.extraClassPath": ":".join(jars), "spark.ui.enabled": False, "spark.driver.host": "127.0.0.1", "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1", "spark.sql.warehouse.dir": tempfile.gettempdir()}).getOrCreate()
    login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{token}";'
    session.readStream.format("kafka").options(**{
        "kafka.bootstrap.servers": broker, "kafka.security.protocol": "SASL_PLAINTEXT", "kafka.sasl.mechanism": "PLAIN", "kafka.sasl.jaas.config": login,
        "subscribe": topic, "startingOffsets": "earliest", "includeHeaders": "true"}).load().writeStream.foreachBatch(show_all).start().awaitTermination()


{"librdkafka": librdkafka, "kafka-python": kafka_python, "spark": spark}[client]()
