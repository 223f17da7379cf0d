# fails: after the update the row is
# needs: kafka
"""docs/reference/kafka.md: a placeholder is replaced "with the key's last value", and "if there is no such value, the event becomes a reject".
A large value was rescued, and its field has since got a column, as docs/writing.md advises. The next update that leaves the value alone
takes the new column's null for it. The row then has the value neither in the column nor in the rescue column."""
from _outside_records import Topic, event, start
from harness import expect, main

PLACEHOLDER, ESSAY = "__debezium_unavailable_value", "a long text"


def case():
    c, _ = start()
    to = Topic(c, "id:long:required n:int --key id", "--envelope debezium --evolve")

    def send(op, n, essay):
        assert not to.send(event(op, {"id": 1, "n": n, "essay": essay}), key=b'{"id":1}')

    send("c", 1, ESSAY)
    send("u", 2, PLACEHOLDER)
    assert to.rows() == [{"id": 1, "n": 2, "_rescued": {"essay": ESSAY}}]
    assert c.cli("add-column", to.name, "essay:string").returncode == 0
    send("u", 3, PLACEHOLDER)
    (row,) = to.rows()
    expect(ESSAY in (row["essay"], (row["_rescued"] or {}).get("essay")), f"after the update the row is {row}, and the rejects are {to.rejects()}")


main(case)
