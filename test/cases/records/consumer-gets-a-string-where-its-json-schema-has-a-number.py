# needs: kafka
"""docs/reference/kafka.md: of a framed record, "the same deserializer reads an equal value". A JSON Schema has integers by patternProperties, and strings
for all other fields. The encoder takes the number for one of those others, and quotes it, which the schema refuses. The control has no additionalProperties."""
import json

import jsonschema
from _outside_records import Topic, start
from harness import expect, main

COUNTS, SENT = {"type": "object", "patternProperties": {"^n_": {"type": "integer"}}}, {"n_boxes": 3, "depot": "Leeds"}


def case():
    c, registry = start()

    def there_and_back(schema):
        jsonschema.validate(SENT, schema)
        frame, topic = registry.add("JSON", schema), Topic(c, "n_boxes:long depot:string")
        assert not topic.send(frame + json.dumps(SENT).encode()) and topic.rows()
        return json.loads(topic.consume(1)[0].removeprefix(frame))

    assert there_and_back(COUNTS) == SENT
    got = there_and_back(COUNTS | {"additionalProperties": {"type": "string"}})
    expect(got == SENT, f"the record {SENT} came back as {got}")


main(case)
