# needs: kafka
"""docs/reference/kafka.md: of a framed record, "the same deserializer reads an equal value". docs/reference/values.md: a time's number "may have a fraction".
A JSON record has Python's time.time() for a column that counts seconds. The row keeps the fraction, but the consumer gets whole seconds.
The control sends the same record to a double."""
import json

from _outside_records import Topic, start
from harness import expect, main

SENT = {"at": 1799000000.25}


def case():
    c, registry = start()
    frame = registry.add("JSON", {"type": "object", "properties": {"at": {"type": "number"}}})
    control, times = Topic(c, "at:double"), Topic(c, "at:timestamptz:s")

    def there_and_back(topic):
        assert not topic.send(frame + json.dumps(SENT).encode())
        return json.loads(topic.consume(1)[0].removeprefix(frame))

    assert there_and_back(control) == SENT
    got = there_and_back(times)
    assert times.rows() == [{"at": "2027-01-03T18:13:20.250000Z"}]
    expect(got == SENT, f"the record {SENT} came back as {got}")


main(case)
