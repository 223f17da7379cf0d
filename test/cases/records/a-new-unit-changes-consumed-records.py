# needs: kafka
"""docs/reference/kafka.md: a framed record is made again with the schema that it came with, and the same deserializer reads an equal value, also after its column was widened.
An Avro long goes into a column of times whose unit is ms. The unit is then set to s, for newer producers. Consumers now get the old record, in its old schema, with another number."""
import http.server
import threading

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from harness import *

SCHEMA = {"type": "record", "name": "Scan", "fields": [{"name": "at", "type": "long"}]}
SENT = 1_774_944_900_250


class Registry(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"schema": json.dumps(SCHEMA)}).encode())

    def log_message(self, *_):
        pass


def framed(number):
    n, body = 2 * number, b"\0\0\0\0\1"
    while n > 127:
        n, body = n >> 7, body + bytes([n & 127 | 128])
    return body + bytes([n])


def number_in(record):
    return sum((byte & 127) << 7 * i for i, byte in enumerate(record[5:])) // 2 if record[0] == 0 else record


def case():
    registry = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Registry)
    threading.Thread(target=registry.serve_forever, daemon=True).start()
    c = Cluster("--nodes 1", schema_registry=f"http://127.0.0.1:{registry.server_port}")
    settings = {"bootstrap.servers": c.parts["node-1"]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                "sasl.username": "any", "sasl.password": c.token}
    c.call("PUT", "/v1/tables/scans", {"columns": [{"name": "at", "type": "timestamptz", "unit": "ms"}]}).ok()
    producer = Producer(settings)
    producer.produce("scans", framed(SENT), partition=0)
    assert producer.flush(30) == 0 and c.rows("scans") == [{"at": "2026-03-31T08:15:00.250000Z"}], c.rows("scans")

    def consume():
        consumer = Consumer(settings | {"group.id": "billing", "enable.auto.commit": False})
        consumer.assign([TopicPartition("scans", 0, OFFSET_BEGINNING)])
        return number_in(consumer.poll(30).value())
    assert consume() == SENT
    changed = c.call("PATCH", "/v1/tables/scans/columns/at", {"unit": "s"})
    if changed.status != 400:
        changed.ok()
        got = consume()
        expect(got == SENT, f"the record was sent with at={SENT}, and is consumed with at={got}")


main(case)
