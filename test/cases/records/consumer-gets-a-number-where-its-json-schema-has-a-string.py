# needs: kafka
"""docs/reference/kafka.md: of a framed record, "the same deserializer reads an equal value". docs/reference/values.md: a long may be written as "7".
A JSON Schema has ids of 64 bits as strings, as is usual for JavaScript, and their column is a long. The consumer gets a number in that schema's frame,
so a deserializer that validates fails at every record. The control has a decimal column."""
import json

import jsonschema
from _outside_records import Topic, start
from harness import expect, main

SCHEMA, SENT = {"type": "object", "properties": {"id": {"type": "string"}}}, {"id": "9007199254740993"}


def case():
    c, registry = start()
    frame = registry.add("JSON", SCHEMA)

    def there_and_back(column):
        topic = Topic(c, column)
        assert not topic.send(frame + json.dumps(SENT).encode()) and topic.rows()
        return json.loads(topic.consume(1)[0].removeprefix(frame))

    assert there_and_back("id:decimal(20,0)") == SENT
    got = there_and_back("id:long")
    verdict = "takes" if jsonschema.Draft7Validator(SCHEMA).is_valid(got) else "refuses"
    expect(got == SENT, f"the record {SENT} came back as {got}, which its own schema {verdict}")


main(case)
