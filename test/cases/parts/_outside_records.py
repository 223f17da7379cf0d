"""A stand-in for a schema registry, and records for it, as Debezium and the serializers make them."""
import base64
import http.server
import io
import itertools
import json
import struct
import threading
import time

import confluent_kafka
import fastavro
from _filled import drop_filled, errors, fit_rows
from harness import Cluster, expect

_numbers = itertools.count()


class Registry:
    """Has the part of Confluent's API that nodes use."""

    def __init__(self):
        self.answers = answers = {}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                found = answers.get(self.path.partition("?")[0])
                body = json.dumps(found or {"error_code": 40403}).encode()
                self.send_response(200 if found else 404)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"

    def add(self, kind, schema, **references):
        """Returns the frame of the schema's records."""
        number = len(self.answers) + 1
        self.answers[f"/schemas/ids/{number}"] = {"schemaType": kind, "schema": schema if isinstance(schema, str) else json.dumps(schema), **references}
        return struct.pack(">bI", 0, number)

    def avro(self, schema):
        """Returns a function that makes a record of a value."""
        frame, parsed = self.add("AVRO", schema), fastavro.parse_schema(schema)

        def record(value):
            fastavro.schemaless_writer(out := io.BytesIO(), parsed, value)
            return frame + out.getvalue()
        return record


def start(flags="--nodes 1"):
    registry = Registry()
    return Cluster(flags, schema_registry=registry.url), registry


def settings(cluster):
    return {"bootstrap.servers": cluster.parts[cluster.nodes[0]]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
            "sasl.username": "any", "sasl.password": cluster.token, "log_level": 2}


class Topic:
    """A new topic. Its table is made by `turntable create` with these words, if there are any."""

    def __init__(self, cluster, create="", topic=""):
        self.cluster, self.name = cluster, f"t{next(_numbers)}"
        for words in create and ["create", self.name, *create.split()], ["topic", "set", self.name, self.name, *topic.split()]:
            assert not words or (done := cluster.cli(*words)).returncode == 0, done.stderr

    def producer(self):
        return confluent_kafka.Producer(settings(self.cluster) | {"message.timeout.ms": 20000, "enable.idempotence": True})

    def send(self, *values, key=None, by=None, partition=0):
        """Returns the errors of the records that were not acknowledged. They come from a new producer, unless one is given."""
        answers, producer = [], self.producer() if by is None else by
        for value in values:
            value = json.dumps(value) if isinstance(value, dict) else value
            producer.produce(self.name, value, key, partition=partition, on_delivery=lambda error, _: answers.append(error))
        assert producer.flush(40) == 0
        return [error.name() for error in answers if error]

    def refusal(self, event, key=None, by=None):
        """Sends one of Debezium's events. If it is refused, that must be for good, and must change nothing."""
        before = self.cluster.rows(self.name, "?after=0")
        codes = self.send(event, key=key, by=by)
        expect(not self.rejects(), f"an event has become a reject: {self.rejects()}")
        if codes:
            expect(codes == ["INVALID_RECORD"] and self.cluster.rows(self.name, "?after=0") == before, f"an event got {codes}, and the table has {self.rows()}")
        return codes

    def rows(self):
        return fit_rows(self.cluster, self.name)

    def rejects(self):
        return errors(self.cluster, self.name)

    def columns(self):
        return {column["name"]: column["type"] for column in self.cluster.call("GET", f"/v1/tables/{self.name}").ok().json()["columns"]}

    def consume(self, count, seconds=10):
        """Returns values that are made again from their rows."""
        drop_filled(self.cluster, self.name)
        consumer = confluent_kafka.Consumer(settings(self.cluster) | {"group.id": self.name, "enable.auto.commit": False, "fetch.wait.max.ms": 50})
        consumer.assign([confluent_kafka.TopicPartition(self.name, 0, 0)])
        values, end = [], time.monotonic() + seconds
        while len(values) < count and time.monotonic() < end:
            if (record := consumer.poll(0.1)) is not None:
                assert not record.error(), record.error()
                values.append(record.value())
        consumer.close()
        return values


def unscaled(n):
    return n.to_bytes(n.bit_length() // 8 + 1, "big", signed=True)


def in_base64(n):
    return base64.b64encode(unscaled(n)).decode()


def event(op, after=None, before=None):
    """One of Debezium's, without a schema."""
    return {"before": before, "after": after, "source": {"ts_ms": 1799000000000, "lsn": 1000 + next(_numbers)}, "op": op}


def with_schema(payload, **fields):
    """As Connect's JsonConverter wraps an event."""
    row = {"type": "struct", "optional": True, "fields": [{"field": name, **({"type": kind} if isinstance(kind, str) else kind)} for name, kind in fields.items()]}
    return {"schema": {"type": "struct", "fields": [{**row, "field": "before"}, {**row, "field": "after"}, {"type": "string", "field": "op"}]}, "payload": payload}


def avro_record(name, **fields):
    return {"type": "record", "name": name, "fields": [{"name": field, "type": kind} for field, kind in fields.items()]}


def avro_envelope(**fields):
    """As Confluent's AvroConverter describes events."""
    return avro_record("Envelope", before=["null", avro_record("Value", **fields)], after=["null", "Value"],
                       source=avro_record("Source", ts_ms="long", lsn=["null", "long"]), op="string")


def landed(cluster, columns, *events, topic=""):
    """Sends Debezium's events to a new table with the key id, one batch for each. Returns its rows, and the errors of a batch that was refused, which is the last."""
    to = Topic(cluster, f"id:long:required {columns} --key id", f"--envelope debezium {topic}")
    for one in events:
        if refusal := to.refusal(one, key=b'{"id":1}'):
            return to.rows(), refusal
    return to.rows(), []
