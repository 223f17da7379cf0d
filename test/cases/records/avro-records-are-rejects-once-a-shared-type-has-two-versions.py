# needs: kafka
"""docs/reference/kafka.md: framed Avro becomes a row, and "Nodes follow a schema's references".

Parcel refers to Money and to Leg, and Leg refers to Money too. Money has gained a field, and Leg's subject still pins the first version.
Confluent's serializer and deserializer take one definition for each name, and agree. A node calls the schema unusable, so every record is
acknowledged and becomes a reject, which no read or consumer gets. With CONTROL=1 Leg pins the second version too."""
import os

from _clients_references import register
from _specs_registry import errors, produce, record, start
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer
from confluent_kafka.serialization import SerializationContext
from harness import expect, main

PARCEL = {"price": {"pence": 450, "currency": "GBP"}, "leg": {"toll": {"pence": 20, "currency": "EUR"}}}


def case():
    c, registry = start()
    first, _ = register(registry, "Money", 1, record("Money", pence="long"))
    money = record("Money", pence="long")
    money["fields"].append({"name": "currency", "type": "string", "default": "GBP"})
    second, _ = register(registry, "Money", 2, money)
    leg, _ = register(registry, "Leg", 1, record("Leg", toll="Money"), second if os.environ.get("CONTROL") else first)
    register(registry, "parcels-value", 1, record("Parcel", price="Money", leg="Leg"), leg, second)

    client, context, by_topic = SchemaRegistryClient({"url": registry.url}), SerializationContext("parcels", "value"), {"subject.name.strategy.type": "TOPIC"}
    sent = AvroSerializer(client, conf={"auto.register.schemas": False, "use.latest.version": True} | by_topic)(PARCEL, context)
    assert AvroDeserializer(client, conf=by_topic)(sent, context) == PARCEL

    c.create("parcels", price="struct<pence:long,currency:string>", leg="struct<toll:struct<pence:long,currency:string>>")
    produce(c, "parcels", sent)
    expect(c.rows("parcels") == [PARCEL], f"the record was acknowledged, the table has {c.rows('parcels')}, and its rejects say {errors(c, 'parcels')}")


main(case)
