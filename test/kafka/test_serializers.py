"""Confluent's Python serializers, and Java's Avro and Protobuf libraries, with a real registry. Each topic evolves, so its schemas make its table."""

import base64
import datetime
import decimal
import json
import pathlib
import re
import subprocess
import uuid

import confluent_kafka
import pytest
from clients import BINARY, Cluster, Java, Librdkafka, until
from confluent_kafka.schema_registry import (
    Schema,
    SchemaReference,
    SchemaRegistryClient,
    topic_subject_name_strategy,
)
from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer
from confluent_kafka.schema_registry.json_schema import JSONDeserializer, JSONSerializer
from confluent_kafka.schema_registry.protobuf import (
    ProtobufDeserializer,
    ProtobufSerializer,
)
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import (
    descriptor_pb2,
    descriptor_pool,
    message_factory,
    text_format,
    timestamp_pb2,
)
from random_records import Drawer

AT, AT_TEXT = datetime.datetime(2027, 1, 5, 8, 15, tzinfo=datetime.timezone.utc), "2027-01-05T08:15:00.000000Z"
FILLED = "_turntable_value", "_turntable_error", "_turntable_arrived"
BY_TOPIC = {"subject.name.strategy": topic_subject_name_strategy}


@pytest.fixture(scope="module")
def registry_url(tmp_path_factory):
    log = tmp_path_factory.mktemp("registry") / "log"
    jar = next(pathlib.Path(".venv-kafka/registry").glob("*-runner.jar"))
    words = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-Dquarkus.http.host=127.0.0.1", "-Dquarkus.http.port=0", "-jar", jar.resolve()]
    with log.open("w") as out, subprocess.Popen(words, cwd=log.parent, stdout=out, stderr=out) as server:
        try:
            address = lambda: re.search(r"Listening on: (http://127\.0\.0\.1:\d+)", log.read_text())
            until("the registry is up", address, 180)
            yield address()[1] + "/apis/ccompat/v7"
        finally:
            server.kill()


@pytest.fixture
def registry(registry_url):
    return SchemaRegistryClient({"url": registry_url})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, registry_url):
    with Cluster(directory := tmp_path_factory.mktemp("cluster"), TURNTABLE_SCHEMA_REGISTRY=registry_url) as c:
        c.cli = lambda *words: subprocess.check_output([BINARY, *words, "--dir", directory], text=True)
        yield c


class Topic:
    def __init__(self, cluster):
        self.cluster, self.table, self.sent = cluster, "t" + uuid.uuid4().hex, []
        self.name = f"depot.{self.table}-v1"
        cluster.cli("topic", "set", self.name, self.table, "--evolve")

    def send(self, serializer, *records):
        producer = Librdkafka(self.cluster, self.name, {"enable.idempotence": False, "retries": 0})
        for record in records:
            self.sent.append(serializer(record, SerializationContext(self.name, MessageField.VALUE)))
            producer.send(0, self.sent[-1])
        producer.close()
        assert not any(producer.answers.values())

    def send_by_java(self, mode, *lines):
        java = Java.start(self.cluster, mode, self.name)
        java.communicate("".join(f"{line}\n" for line in lines))
        assert java.returncode == 0

    def values(self, count):
        with confluent_kafka.Consumer(Librdkafka.settings(self.cluster) | {"group.id": self.name}) as consumer:
            consumer.assign([confluent_kafka.TopicPartition(self.name, 0, 0)])
            return [consumer.poll(60).value() for _ in range(count)]

    def consume(self, *deserializers):
        """Checks the bytes that are kept, and then drops them, so that the records are made again from their rows."""
        assert self.values(len(self.sent)) == self.sent
        for column in FILLED:
            self.cluster.cli("drop-column", self.table, column, "--yes")
        return [read(value, SerializationContext(self.name, MessageField.VALUE)) for read, value in zip(deserializers, self.values(len(deserializers)))]

    def get(self, path=""):
        return self.cluster.call("GET", f"/v1/tables/{self.table}{path}")

    def rows(self):
        rows = self.get("/rows")
        assert not self.get("/rejects") and not any(row["_turntable_error"] for row in rows)
        return [{name: value for name, value in row.items() if name not in FILLED} for row in rows]

    def columns(self):
        return " ".join(f"{c['name']}:{c['type']}" for c in self.get()[0]["columns"] if c["name"] not in FILLED)


@pytest.fixture
def topic(cluster):
    yield (made := Topic(cluster))
    assert made.name in cluster.cli("topic", "list")
    cluster.cli("topic", "delete", made.name)


def record(name, **fields):
    return json.dumps({"type": "record", "name": name, "namespace": "depot", "fields": [{"name": n, "type": t} for n, t in fields.items()]})


def test_avro_makes_its_table_and_a_later_schema_widens_it(topic, registry):
    fields = {"at": {"type": "long", "logicalType": "timestamp-millis"}, "charge": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}}
    topic.send(AvroSerializer(registry, record("Scan", grams="int", **fields), conf=BY_TOPIC), {"grams": 80, "at": AT, "charge": decimal.Decimal("-4.50")})
    registry.register_schema("address", Schema(record("Address", zip=["null", "string"]), "AVRO"))
    later = Schema(record("Scan", grams="long", stops={"type": "array", "items": "depot.Address"}), "AVRO", [SchemaReference("depot.Address", "address", 1)])
    topic.send(AvroSerializer(registry, later, conf=BY_TOPIC), {"grams": 1 << 40, "stops": [{"zip": "LS1"}, {"zip": None}]})
    assert topic.rows() == [{"grams": 80, "at": AT_TEXT, "charge": "-4.50", "stops": None},
                            {"grams": 1 << 40, "at": None, "charge": None, "stops": [{"zip": "LS1"}, {"zip": None}]}]
    assert topic.columns() == "grams:long at:timestamptz charge:decimal(9,2) stops:list<struct<zip:string>>"
    assert topic.consume(*[AvroDeserializer(registry, conf=BY_TOPIC)] * 2) == [{"grams": 80, "at": AT, "charge": decimal.Decimal("-4.50")},
                                                                               {"grams": 1 << 40, "stops": [{"zip": "LS1"}, {"zip": None}]}]


def test_javas_avro(topic, registry):
    schema = record("Weighing", day={"type": "int", "logicalType": "date"}, grams={"type": "map", "values": ["null", "double"]})
    topic.send_by_java("avro", registry.register_schema(topic.name + "-value", Schema(schema, "AVRO")), schema, '{"day": 1, "grams": {"é": {"double": 0.1}}}')
    assert topic.rows() == [{"day": "1970-01-02", "grams": {"é": 0.1}}]


def test_protobuf_from_python_and_java(topic, registry):
    def add(text):
        return descriptor_pool.Default().AddSerializedFile(text_format.Parse(text, descriptor_pb2.FileDescriptorProto()).SerializeToString())

    add('name: "geo.proto" package: "geo" syntax: "proto3" message_type { name: "Address" field { name: "zip" number: 1 label: LABEL_OPTIONAL type: TYPE_STRING } }')
    file = add("""name: "scan.proto" package: "depot" syntax: "proto3" dependency: ["geo.proto", "google/protobuf/timestamp.proto"]
        message_type { name: "Scan" field { name: "grams" number: 1 label: LABEL_REPEATED type: TYPE_SINT64 }
                       field { name: "at" number: 2 label: LABEL_OPTIONAL type: TYPE_MESSAGE type_name: ".google.protobuf.Timestamp" } }
        message_type { name: "Delivery" field { name: "address" number: 1 label: LABEL_OPTIONAL type: TYPE_MESSAGE type_name: ".geo.Address" } }""")
    scan, delivery = (message_factory.GetMessageClass(file.message_types_by_name[name]) for name in ("Scan", "Delivery"))
    topic.send(ProtobufSerializer(scan, registry, BY_TOPIC), scan(grams=[-1, 2], at=timestamp_pb2.Timestamp(seconds=int(AT.timestamp()))))
    topic.send(ProtobufSerializer(delivery, registry, BY_TOPIC), delivery(address={"zip": "LS1"}))
    topic.send_by_java("protobuf", registry.get_latest_version(topic.name + "-value").schema_id, base64.b64encode(file.serialized_pb).decode(), "grams: 3")
    assert topic.rows() == [{"grams": [-1, 2], "at": AT_TEXT, "address": None}, {"grams": None, "at": None, "address": {"zip": "LS1"}},
                            {"grams": [3], "at": None, "address": None}]
    assert topic.consume(*(ProtobufDeserializer(kind, BY_TOPIC) for kind in (scan, delivery, scan))) == [
        scan(grams=[-1, 2], at=AT), delivery(address={"zip": "LS1"}), scan(grams=[3])]


def test_json_schema(topic, registry):
    draft = {"$schema": "http://json-schema.org/draft-07/schema#", "type": "object"}
    registry.register_schema("address.json", Schema(json.dumps(draft | {"title": "Address", "properties": {"zip": {"type": "string"}}}), "JSON"))
    text = json.dumps(draft | {"title": "Scan", "properties": {"to": {"$ref": "address.json"}, "at": {"type": "string", "format": "date-time"}}})
    serializer = JSONSerializer(Schema(text, "JSON", [SchemaReference("address.json", "address.json", 1)]), registry, conf=BY_TOPIC)
    topic.send(serializer, {"to": {"zip": "LS1"}, "at": AT.isoformat(), "undeclared": 1})
    assert topic.rows() == [{"to": {"zip": "LS1"}, "at": AT_TEXT, "_rescued": {"undeclared": 1}}]
    assert topic.columns() == "to:struct<zip:string> at:timestamptz _rescued:json"
    assert topic.consume(JSONDeserializer(None, schema_registry_client=registry, conf=BY_TOPIC)) == [{"to": {"zip": "LS1"}, "at": "2027-01-05T08:15:00Z", "undeclared": 1}]


def test_a_schema_that_the_registry_lacks_makes_an_unfit_row_or_a_reject(topic):
    topic.send(lambda value, _: value, b"\0\0\1\0\0\2")
    assert ["does not have" in row["_turntable_error"] for row in topic.get("/rows")] == [True]
    topic.consume()
    topic.send(lambda value, _: value, b"\0\0\1\0\0\2")
    assert [(base64.b64decode(r["record"]), "does not have" in r["error"]) for r in topic.get("/rejects")] == [(b"\0\0\1\0\0\2", True)]


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("form", ["avro_record", "protobuf", "json_object"])
def test_random_records_are_read_and_consumed_as_they_were_sent(topic, registry, form, seed):
    kind = getattr(Drawer(seed), form)()
    sent, rows = zip(*(kind.draw() for _ in range(10)))
    if form == "avro_record":  # Only its bytes show a union's branch.
        serializer = AvroSerializer(registry, json.dumps(kind.schema), conf=BY_TOPIC)
        expected, deserializer = [serializer(value, SerializationContext(topic.name, MessageField.VALUE)) for value in sent], lambda value, _: value
    elif form == "protobuf":
        sent = expected = [kind.schema(**value) for value in sent]
        serializer, deserializer = ProtobufSerializer(kind.schema, registry, BY_TOPIC), ProtobufDeserializer(kind.schema, BY_TOPIC)
    else:
        serializer = JSONSerializer(json.dumps(kind.schema), registry, conf=BY_TOPIC)
        expected, deserializer = list(sent), JSONDeserializer(None, schema_registry_client=registry, conf=BY_TOPIC)
    topic.send(serializer, *sent)
    assert [{name: value for name, value in row.items() if name != "_rescued"} for row in topic.rows()] == list(rows)
    assert topic.consume(*[deserializer] * len(sent)) == expected
