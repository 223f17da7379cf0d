# needs: kafka
"""docs/reference/kafka.md: "A number keeps its quotes if its JSON Schema allows only a string". The schema is a oneOf of two kinds of event, whose ids are both
strings, and the column is a long. The consumer gets a number, which the schema refuses. The control has just one kind."""
import json

import jsonschema
from _outside_records import Topic, start
from harness import expect, main

SENT = {"id": "9007199254740993"}
SCAN = {"type": "object", "properties": {"id": {"type": "string"}}, "additionalProperties": False}
RETURN = {"type": "object", "properties": {"id": {"type": "string"}, "reason": {"type": "string"}}, "required": ["reason"]}


def case():
    c, registry = start()

    def there_and_back(schema):
        jsonschema.validate(SENT, schema)
        frame, topic = registry.add("JSON", schema), Topic(c, "id:long reason:string")
        assert not topic.send(frame + json.dumps(SENT).encode()) and topic.rows()
        return json.loads(topic.consume(1)[0].removeprefix(frame))

    assert there_and_back(SCAN) == SENT
    got = there_and_back({"oneOf": [SCAN, RETURN]})
    expect(got == SENT, f"the record {SENT} came back as {got}")


main(case)
