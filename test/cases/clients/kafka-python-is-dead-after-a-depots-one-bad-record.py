# fails: only record 2 of 8 was bad
# needs: kafka
"""docs/kafka.md says that kafka-python 3 needs no setting, and that "a bad record is acknowledged too". With a token that has `--where`, a bad record gets INVALID_RECORD
instead, which that client takes for fatal. Every later record of the producer then fails with the first one's error, in all partitions. Java's client and librdkafka go on.
The later records may land, or the page's line about kafka-python may warn of such tokens. The control has a token without `--where`."""
import json

from _kafka_clients import brokers
from _user_common import CONTROL, confined
from harness import Cluster, expect, main
from kafka import KafkaProducer
from kafka.errors import KafkaError


def case():
    c = Cluster("--nodes 1")
    c.create("scans", id="long", depot="string", grams="int")
    token = c.new_token("york", "append") if CONTROL else confined(c, "york", "append", "depot", "york")
    producer = KafkaProducer(bootstrap_servers=brokers(c), security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username="any", sasl_plain_password=token)
    last = None
    for i in range(8):
        try:
            producer.send("scans", json.dumps({"id": i, "depot": "york", "grams": "heavy" if i == 2 else 80}).encode(), partition=i % 2).get(20)
        except KafkaError as error:
            last = error
    landed = [row["id"] for row in c.rows("scans")]
    expect(landed == [0, 1, 3, 4, 5, 6, 7], f"only record 2 of 8 was bad, and {landed} have landed. The last one got: {last}")


main(case)
