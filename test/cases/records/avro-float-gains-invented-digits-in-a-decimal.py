# needs: kafka
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject". An Avro float goes to a decimal column as its shortest text,
1.073742e+09, which is then filled up with zeros. So the row has another whole number than the record. The control sends the number as a double."""
from _outside_records import Topic, avro_record, start
from harness import expect, main

NUMBER = 1073741952  # A float holds it exactly.


def case():
    c, registry = start()

    def stored(kind):
        topic = Topic(c, "amount:decimal(20,2)")
        assert not topic.send(registry.avro(avro_record("Payment", amount=kind))({"amount": float(NUMBER)}))
        return [row["amount"] for row in topic.rows()], topic.rejects()

    assert stored("double") == ([f"{NUMBER}.00"], [])
    amounts, rejects = stored("float")
    expect(amounts == [f"{NUMBER}.00"] or rejects, f"the float {NUMBER} was stored as {amounts}")


main(case)
