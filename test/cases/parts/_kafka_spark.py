"""Spark's structured streams from Kafka."""
import glob
import os

from _ingest_kafka import brokers
from pyspark.sql import SparkSession


def session(cluster):
    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", SPARK_LOCAL_HOSTNAME="localhost")
    jars = glob.glob(".venv-kafka/spark/*.jar") + glob.glob(".venv-kafka/jars/kafka-clients-*.jar")
    return SparkSession.builder.master("local[2]").config(map={
        "spark.driver.extraClassPath": ":".join(jars), "spark.ui.enabled": False, "spark.log.level": "OFF", "spark.ui.showConsoleProgress": False,
        "spark.driver.extraJavaOptions": "-Xlog:disable -XX:TieredStopAtLevel=1 -XX:-UsePerfData", "spark.sql.warehouse.dir": str(cluster.directory / "spark")}).getOrCreate()


def stream(cluster, spark, topic, got, **options):
    """Adds each record's offset to got."""
    login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{cluster.token}";'
    source = spark.readStream.format("kafka").options(**{
        "kafka.bootstrap.servers": ",".join(brokers(cluster)), "kafka.security.protocol": "SASL_PLAINTEXT", "kafka.sasl.mechanism": "PLAIN",
        "kafka.sasl.jaas.config": login, "subscribe": topic, "startingOffsets": "earliest", **options}).load()
    return source.writeStream.foreachBatch(lambda rows, _: got.extend(row.offset for row in rows.select("offset").collect())).start()
