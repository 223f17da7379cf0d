# needs: kafka
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject." docs/reference/kafka.md: "a `double` fits a `float` only if that changes nothing",
and a topic that evolves makes a `string` column for "longer decimals".

Debezium's events in Avro are first spelt as JSON, which forgets what their schema says. The same values in a topic without the envelope are the control."""
from decimal import Decimal

from _specs_registry import (
    avro,
    envelope,
    errors,
    event,
    evolving,
    mirror,
    offer,
    produce,
    record,
    start,
)
from harness import expect, main

# Kafka Connect's Avro converter gives this precision to a decimal that has none, such as Postgres's money.
MONEY = {"type": "bytes", "logicalType": "decimal", "precision": 64, "scale": 2}
# The name, the type in Avro, the value, the column or None if the topic makes it, and the values that may be stored.
TRIES = [
    ("text_as_decimal", "string", "1500", "decimal(12,2)", [[], ["1500.00"]]),
    ("double_as_float", "double", 0.123456789012, "float", [[]]),
    ("bytes_as_string", "bytes", b"abc", "string", [[], ["abc"]]),
    ("long_decimal", MONEY, Decimal("1.50"), None, [["1.50"]]),
]


def case():
    c, registry = start()
    wrong = []
    for name, kind, value, column, allowed in TRIES:
        plain, schema = f"plain_{name}", record("Value", id="long", v=kind)
        c.create(plain, id="long", v=column) if column else evolving(c, plain)
        produce(c, plain, registry.add(schema) + avro(schema, {"id": 1, "v": value}))
        assert [row["v"] for row in c.rows(plain)] in allowed, (name, c.rows(plain))

        schema = envelope(v=kind)
        mirror(c, name, *[f"v:{column}"] * bool(column), evolve=not column)
        refused = offer(c, name, (b'{"id":1}', registry.add(schema) + avro(schema, event("c", 1, after={"id": 1, "v": value}))))
        if (stored := [row["v"] for row in c.rows(name)]) not in allowed or bool(stored) == bool(refused):
            wrong.append(f"{name}: {value!r} gave {stored} and the rejects {errors(c, name)}")
    expect(not wrong, "; ".join(wrong))


main(case)
