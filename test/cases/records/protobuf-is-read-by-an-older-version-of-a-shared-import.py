# needs: kafka
"""K5, K10 and docs/reference/kafka.md: framed Protobuf becomes a row with its values, and "Nodes follow a schema's references".

parcel.proto imports version 2 of common.proto, and leg.proto, whose subject still pins version 1. Confluent's deserializers take the first
reference of each name. A node takes the last. So an enum's new symbol is stored as the text "2", and a record with a new field is acknowledged
and becomes a reject, which no read or consumer gets. With CONTROL=1 leg.proto pins version 2 too."""
import base64
import os

from _clients_references import register
from _specs_registry import errors, produce, start
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.protobuf import ProtobufDeserializer
from confluent_kafka.serialization import SerializationContext
from google.protobuf import (
    descriptor_pb2,
    descriptor_pool,
    json_format,
    message_factory,
    text_format,
)
from harness import expect, main

COMMON = """name: "common.proto" syntax: "proto3"
    enum_type { name: "State" value { name: "UNKNOWN" number: 0 } value { name: "IN_TRANSIT" number: 1 } %s }
    message_type { name: "Money" field { name: "pence" number: 1 type: TYPE_INT32 label: LABEL_OPTIONAL } %s }"""
FIRST, SECOND = COMMON % ("", ""), COMMON % ('value { name: "DELIVERED" number: 2 }', 'field { name: "currency" number: 2 type: TYPE_STRING label: LABEL_OPTIONAL }')
LEG = """name: "leg.proto" syntax: "proto3" dependency: "common.proto"
    message_type { name: "Leg" field { name: "state" number: 1 type: TYPE_ENUM type_name: ".State" label: LABEL_OPTIONAL } }"""
PARCEL = """name: "parcel.proto" syntax: "proto3" dependency: "common.proto" dependency: "leg.proto"
    message_type { name: "Parcel" field { name: "state" number: 1 type: TYPE_ENUM type_name: ".State" label: LABEL_OPTIONAL }
        field { name: "price" number: 2 type: TYPE_MESSAGE type_name: ".Money" label: LABEL_OPTIONAL }
        field { name: "leg" number: 3 type: TYPE_MESSAGE type_name: ".Leg" label: LABEL_OPTIONAL } }"""
VALUES = [{"state": "DELIVERED"}, {"state": "IN_TRANSIT", "price": {"pence": 450, "currency": "EUR"}}]


def compiled(text):
    return text_format.Parse(text, descriptor_pb2.FileDescriptorProto()).SerializeToString()


def case():
    c, registry = start()

    def add(subject, version, text, *references):
        return register(registry, subject, version, base64.b64encode(compiled(text)).decode(), *references, kind="PROTOBUF")

    first, second = add("common.proto", 1, FIRST)[0], add("common.proto", 2, SECOND)[0]
    leg, _ = add("leg.proto", 1, LEG, second if os.environ.get("CONTROL") else first)
    _, frame = add("parcels-value", 1, PARCEL, second, leg)

    pool = descriptor_pool.DescriptorPool()
    for text in SECOND, LEG, PARCEL:
        pool.AddSerializedFile(compiled(text))
    parcel = message_factory.GetMessageClass(pool.FindMessageTypeByName("Parcel"))
    sent = [frame + b"\0" + json_format.ParseDict(value, parcel()).SerializeToString() for value in VALUES]
    theirs = ProtobufDeserializer(parcel, {"subject.name.strategy.type": "TOPIC"}, SchemaRegistryClient({"url": registry.url}))
    assert [json_format.MessageToDict(theirs(one, SerializationContext("parcels", "value"))) for one in sent] == VALUES

    c.create("parcels", state="string", price="struct<pence:int,currency:string>", leg="struct<state:string>")
    produce(c, "parcels", *sent)
    rows = [{name: value for name, value in row.items() if value is not None} for row in c.rows("parcels")]
    expect(rows == VALUES, f"{VALUES} were acknowledged, the table has {rows}, and its rejects say {errors(c, 'parcels')}")


main(case)
