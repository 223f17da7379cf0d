"""A schema registry that serves the texts it is given, and a producer and a consumer of framed records."""
import http.server
import json
import struct
import threading

import _filled
from harness import Cluster


class Registry(http.server.ThreadingHTTPServer):
    def __init__(self):
        answers = self.answers = {}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                found = answers.get(self.path.partition("?")[0])
                body = json.dumps(found or {"error_code": 40403, "message": "no such schema"}).encode()
                self.send_response(200 if found else 404)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def add(self, schema, kind="AVRO", references=()):
        """Returns the frame of the schema's records."""
        number = len(self.answers) + 1
        text = schema if isinstance(schema, str) else json.dumps(schema)
        self.answers[f"/schemas/ids/{number}"] = {"schema": text, "schemaType": kind, "references": list(references)}
        return struct.pack(">bI", 0, number)


def start():
    registry = Registry()
    return Cluster("--nodes 1", schema_registry=registry.url), registry


def settings(cluster):
    return {"bootstrap.servers": cluster.parts[cluster.nodes[0]]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
            "sasl.username": "any", "sasl.password": cluster.token, "log_level": 2}


def produce(cluster, topic, *records):
    """A record is a value, or a key and a value. Each is acknowledged before the next is sent."""
    assert not (refused := offer(cluster, topic, *records)), refused


def offer(cluster, topic, *records):
    """Is produce for records that may be refused. Returns the names of their errors."""
    import confluent_kafka
    answers, producer = [], confluent_kafka.Producer(settings(cluster) | {"message.timeout.ms": 20000, "enable.idempotence": True, "linger.ms": 0})
    for record in records:
        key, value = record if isinstance(record, tuple) else (None, record)
        producer.produce(topic, value, key=key, partition=0, on_delivery=lambda error, _: answers.append(error))
        assert producer.flush(40) == 0
    return [error.name() for error in answers if error]


def consume(cluster, topic, count):
    import confluent_kafka
    consumer = confluent_kafka.Consumer(settings(cluster) | {"group.id": "reader", "enable.auto.commit": False})
    consumer.assign([confluent_kafka.TopicPartition(topic, 0, 0)])
    records = consumer.consume(count, 20)
    consumer.close()
    assert len(records) == count and not any(r.error() for r in records), records
    return [r.value() for r in records]


def evolving(cluster, name, *more):
    done = cluster.cli("topic", "set", name, name, "--evolve", *more)
    assert done.returncode == 0, done.stderr
    return name


def errors(cluster, table):
    return _filled.errors(cluster, table)


def avro(schema, record):
    import io

    import fastavro
    fastavro.schemaless_writer(out := io.BytesIO(), fastavro.parse_schema(schema), record)
    return out.getvalue()


def from_avro(schema, body):
    import io

    import fastavro
    return fastavro.schemaless_reader(io.BytesIO(body), fastavro.parse_schema(schema))


def record(name, /, **fields):
    return {"type": "record", "name": name, "fields": [{"name": n, "type": t} for n, t in fields.items()]}


def mirror(cluster, table, *columns, evolve=False):
    """A keyed table, and a topic of Debezium's events that leads to it."""
    for words in ["create", table, "id:long:required", *columns, "--key", "id"], ["topic", "set", table, table, "--envelope", "debezium", *["--evolve"] * evolve]:
        done = cluster.cli(*words)
        assert done.returncode == 0, done.stderr
    return table


def envelope(**columns):
    """The Avro schema of a table's events."""
    return record("Envelope", before=["null", record("Value", id="long", **columns)], after=["null", "Value"],
                  source=record("Source", ts_ms="long", lsn=["null", "long"]), op="string")


def event(op, place, before=None, after=None):
    return {"before": before, "after": after, "source": {"ts_ms": 1_800_000_000_000 + place, "lsn": place}, "op": op}
