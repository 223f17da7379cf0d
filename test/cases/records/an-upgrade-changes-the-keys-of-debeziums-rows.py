# needs: kafka
"""A table that Debezium kept equal to its source stops following it after an upgrade, if a `string` column holds the source's bytes.

docs/kafka.md: "Debezium can keep a keyed table equal to a table in another database". 143dcc3b stored such bytes in base64. This build stores
them as text, or makes a reject if they are not UTF-8. With a VARBINARY key, an update so adds a second row and a delete removes none, in silence."""
import base64

from _known_builds import THIS, build, restart
from _outside_records import Topic, event, start, with_schema
from harness import expect, main


def change(to, op, code, n=None):
    row = {"code": base64.b64encode(code).decode(), "n": n}
    assert not to.send(with_schema(event(op, before=row) if op == "d" else event(op, row), code="bytes", n="int64"), key=code)


def case():
    build("143dcc3b")
    cluster, _ = start()
    tables = [Topic(cluster, "code:string:required n:long --key code", "--envelope debezium") for _ in range(2)]
    for to in tables:
        change(to, "c", b"HAM-1", 1)
        change(to, "c", b"HAM-2", 2)

    def go_on(to):
        change(to, "u", b"HAM-1", 10)
        change(to, "d", b"HAM-2")
        return [row["n"] for row in to.rows()]

    assert go_on(tables[0]) == [10]
    assert restart(cluster, cluster.nodes[0], THIS)
    to = tables[1]
    expect(go_on(to) == [10], f"after the upgrade, the same key of bytes is spelt differently: the source has one row, and the table {to.rows()}, with the rejects {to.rejects()}")


main(case)
