# needs: kafka
"""Without schemas, an event with bytes becomes a reject if their base64 happens to have only the characters 0-9 and a-f.

docs/reference/kafka.md: "Events may be JSON, with or without schemas", and "Leave binary.handling.mode at its default for binary columns".
These events have that default. One in 256 values of three bytes is hit, such as the colour #69b71d, and the table keeps the key's old row."""
import base64

from _outside_records import event, landed, start
from harness import expect, main


def recolour(cluster, colour):
    after = {"id": 1, "colour": base64.b64encode(bytes.fromhex(colour)).decode()}
    return [after], *landed(cluster, "colour:binary", event("c", {"id": 1, "colour": "////"}), event("u", after))


def case():
    cluster, _ = start()
    source, rows, rejects = recolour(cluster, "69b700")
    assert rows == source and not rejects, (rows, rejects)
    source, rows, rejects = recolour(cluster, "69b71d")
    expect(not rejects, f"bytes in Debezium's default encoding became rejects. The source has {source}, and the table {rows}: {rejects}")
    expect(rows == source, f"the source has {source}, and the table {rows}")


main(case)
