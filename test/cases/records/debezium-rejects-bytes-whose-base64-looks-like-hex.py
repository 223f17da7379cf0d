# needs: kafka
"""An event with bytes became a reject if their base64 happened to have only the characters 0-9 and a-f, as for the colour #69b71d, and the table kept the key's old row.

docs/reference/kafka.md: with a schema, all bytes in Debezium's default encoding must land. Without one none may, so that no table goes stale by the chance of a value."""
import base64

from _outside_records import event, landed, start, with_schema
from harness import expect, main


def recolour(cluster, colour):
    after = {"id": 1, "colour": base64.b64encode(bytes.fromhex(colour)).decode()}
    return [after], *landed(cluster, "colour:binary", *(with_schema(e, id="int64", colour="bytes") for e in (event("c", {"id": 1, "colour": "////"}), event("u", after))))


def case():
    cluster, _ = start()
    for colour in "abcd", "////":
        expect(landed(cluster, "colour:binary", event("c", {"id": 1, "colour": colour})) == ([], ["INVALID_RECORD"]), f"{colour} was taken without a schema")
    source, rows, rejects = recolour(cluster, "69b700")
    assert rows == source and not rejects, (rows, rejects)
    source, rows, rejects = recolour(cluster, "69b71d")
    expect(not rejects, f"bytes in Debezium's default encoding became rejects. The source has {source}, and the table {rows}: {rejects}")
    expect(rows == source, f"the source has {source}, and the table {rows}")


main(case)
