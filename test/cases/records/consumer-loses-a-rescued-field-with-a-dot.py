# fails: was consumed as
# needs: kafka
"""docs/reference/kafka.md: of a framed record, "the same deserializer reads an equal value, also if fields were rescued".
If a struct's rescued field has a dot in its name, as labels often do, a consumer gets the record without that field."""
import json

from _outside_records import Topic, start
from harness import expect, main

SCHEMA = {"type": "object", "properties": {"id": {"type": "integer"}, "labels": {"type": "object", "properties": {"team": {"type": "string"}}}}}


def case():
    c, registry = start()
    frame, to = registry.add("JSON", SCHEMA), Topic(c, topic="--evolve")
    sent = [{"id": 1, "labels": {"team": "north", name: "sorter"}} for name in ("app", "example.com/app")]
    assert not to.send(*(frame + json.dumps(value).encode() for value in sent)) and not to.rejects()
    got = [json.loads(value.removeprefix(frame)) for value in to.consume(2)]
    assert got[0] == sent[0]
    expect(got == sent, f"{sent[1]} was consumed as {got[1:]}")


main(case)
