# fails: was stored as \[9007199254740992\]
# needs: kafka
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject. The one exception is that timestamp columns drop nanoseconds."
A JSON Schema's `number` gets a `double` column, which silently rounds a whole number of 16 digits. Avro's is a reject there."""
from _outside_records import Topic, start
from harness import expect, main


def sent(c, frame, number):
    to = Topic(c, topic="--evolve")
    assert not to.send(frame + b'{"order":%d}' % number)
    return [int(row["order"]) for row in to.rows()], to.rejects()


def case():
    c, registry = start()
    frame = registry.add("JSON", {"type": "object", "properties": {"order": {"type": "number"}}})
    assert sent(c, frame, 2**53) == ([2**53], [])
    orders, rejects = sent(c, frame, 2**53 + 1)
    expect(orders == [2**53 + 1] or not orders and rejects, f"{2**53 + 1} was stored as {orders}")


main(case)
