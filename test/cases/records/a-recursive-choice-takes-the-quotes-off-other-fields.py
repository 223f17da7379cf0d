# needs: kafka
"""docs/reference/kafka.md: "A number keeps its quotes if its JSON Schema allows only a string". id is a plain string. Beside it is a choice of seven
kinds of load that can hold each other. Expanding that uses up the budget for shapes, and id loses its own if it comes later in a map's order.
So each node, after each start, may deliver a number there. 22ea3aea never did. The control has three kinds."""
import json

import jsonschema
from _outside_records import Topic, start
from harness import expect, main

SENT = {"id": "9007199254740993"}
KINDS = ["parcel", "bag", "box", "cage", "pallet", "container", "trailer"]


def case():
    c, registry = start()

    def there_and_back(kinds):
        load = {"anyOf": [{"$ref": f"#/definitions/{kind}"} for kind in kinds]}
        schema = {"type": "object", "properties": {"load": load, "returns": load, "id": {"type": "string"}},
                  "definitions": {kind: {"type": "object", "properties": {"kind": {"const": kind}, "holds": {"type": "array", "items": load}}} for kind in kinds}}
        jsonschema.validate(SENT, schema)
        topic = Topic(c, "id:long load:json returns:json")
        assert not topic.send(*(registry.add("JSON", schema) + json.dumps(SENT).encode() for _ in range(12)))
        return [json.loads(value[5:]) for value in topic.consume(12)]

    assert there_and_back(KINDS[:3]) == [SENT] * 12
    wrong = [got for got in there_and_back(KINDS) if got != SENT]
    expect(not wrong, f"under {len(wrong)} of 12 ids of one schema, the record {SENT} came back as {wrong[:1]}")


main(case)
