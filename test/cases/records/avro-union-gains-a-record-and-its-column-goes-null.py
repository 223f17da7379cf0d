# fails: a card of the later schema was stored as
# needs: kafka
"""docs/kafka.md: "Fields go to the columns of the same names. A value is stored as it was sent, or its record becomes a reject."
A later schema adds a second record to the union ["null", Card], which Avro calls compatible. From then on a Card's fields are null
in the column that has always had them, and no reject is counted. Their values are in the rescue column, under a name that no schema has."""
from _outside_records import Topic, avro_record, start
from harness import expect, main

CARD, CASH = avro_record("Card", brand="string"), avro_record("Cash", till="int")


def case():
    c, registry = start()
    to = Topic(c, topic="--evolve")
    assert not to.send(registry.avro(avro_record("Order", id="long", paid=["null", CARD]))({"id": 1, "paid": {"brand": "blue"}}))
    assert to.rows() == [{"id": 1, "paid": {"brand": "blue"}}]
    assert not to.send(registry.avro(avro_record("Order", id="long", paid=["null", CARD, CASH]))({"id": 2, "paid": ("Card", {"brand": "green"})}))
    later = to.rows()[1:]
    expect([(row["paid"] or {}).get("brand") for row in later] == ["green"] or not later and to.rejects(), f"a card of the later schema was stored as {later}")


main(case)
