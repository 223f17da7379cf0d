# needs: kafka
"""C6: a framed record comes back in its frame, and "the same deserializer reads an equal value", but for five listed differences.

In a table with --provenance, or one that a topic has made and whose _turntable_value has been dropped as the manual allows, every framed JSON
record comes back with _turntable_arrived, and with the name of its producer's token. A schema that allows no other fields, as Java's serializer
derives by default, then fails every record. With CONTROL=1 the table has no filled columns."""
import json
import os

from _clients_references import register
from _specs_registry import consume, produce, start
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.json_schema import JSONDeserializer
from confluent_kafka.serialization import SerializationContext, SerializationError
from harness import expect, main

SCHEMA = {"type": "object", "properties": {"id": {"type": "integer"}, "depot": {"type": "string"}}, "required": ["id"], "additionalProperties": False}
SCAN = {"id": 3, "depot": "york"}


def case():
    c, registry = start()
    _, frame = register(registry, "scans-value", 1, SCHEMA, kind="JSON")
    theirs = JSONDeserializer(json.dumps(SCHEMA), schema_registry_client=SchemaRegistryClient({"url": registry.url}), conf={"subject.name.strategy.type": "TOPIC"})

    def read(record):
        try:
            return theirs(record, SerializationContext("scans", "value"))
        except SerializationError as error:
            return error

    c.cli("create", "scans", "id:long", "depot:string", *([] if os.environ.get("CONTROL") else ["--provenance"])).check_returncode()
    sent = frame + json.dumps(SCAN).encode()
    assert read(sent) == SCAN
    produce(c, "scans", sent)
    [got] = consume(c, "scans", 1)
    expect(read(got) == SCAN, f"{SCAN} came back as {got[5:]}, of which the deserializer makes: {read(got)}")


main(case)
