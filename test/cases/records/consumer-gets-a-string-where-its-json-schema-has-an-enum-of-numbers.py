# needs: kafka
"""docs/reference/kafka.md: "A number keeps its quotes if its JSON Schema allows only a string". These schemas allow a number too, in a branch without a
"type" of its own. The consumer gets the number in quotes, and the first two schemas refuse that. 22ea3aea returned each as it was sent. The control names the type."""
import json

import jsonschema
from _outside_records import Topic, start
from harness import expect, main

SENT, WORD = {"v": 2, "bay": 2}, {"type": "string", "enum": ["none"]}


def having(**properties):
    return {"type": "object", "properties": properties}


def case():
    c, registry = start()

    def there_and_back(schema):
        jsonschema.validate(SENT, schema)
        frame, topic = registry.add("JSON", schema), Topic(c, "v:long bay:long")
        assert not topic.send(frame + json.dumps(SENT).encode()) and topic.rows()
        return json.loads(topic.consume(1)[0].removeprefix(frame))

    assert there_and_back(having(bay={"anyOf": [{"type": "integer", "enum": [1, 2, 3]}, WORD]})) == SENT
    got = [there_and_back(schema) for schema in (
        having(bay={"anyOf": [{"enum": [1, 2, 3]}, WORD]}),
        having(bay={"anyOf": [{"allOf": [{"type": "integer"}, {"minimum": 0}]}, WORD]}),
        {"oneOf": [having(v={"const": 1}, bay={"type": "string"}), having(v={"const": 2})]})]
    expect(got == [SENT] * 3, f"the record {SENT} came back as {got}")


main(case)
