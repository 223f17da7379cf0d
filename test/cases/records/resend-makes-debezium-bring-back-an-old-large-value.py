# fails: the source has
# needs: kafka
"""docs/writing.md: send rejects "again once the table fits them". docs/reference/kafka.md: a placeholder gets "the key's last value", and
"a value in a rejected event counts". `rejects --resend` sends Debezium's event as if it were a row, so it never fits. It also replaces the reject
by one without its Kafka key. The key's next update then silently gets the large value from before the rejected event."""
from _outside_records import Topic, event, start
from harness import expect, main


def after_mending(c, resends):
    to = Topic(c, "id:long:required n:int essay:string --key id", "--envelope debezium")

    def send(op, n, essay):
        assert not to.send(event(op, {"id": 1, "n": n, "essay": essay}), key=b'{"id":1}')

    send("c", 1, "old")
    send("u", 2**40, "new")
    assert len(to.rejects()) == 1 and c.cli("widen-column", to.name, "n", "long").returncode == 0
    if resends:
        c.cli("rejects", to.name, "--resend")
    send("u", 3, "__debezium_unavailable_value")
    return to.rows()


def case():
    c, _ = start()
    right = [{"id": 1, "n": 3, "essay": "new"}]
    assert after_mending(c, resends=False) == right
    rows = after_mending(c, resends=True)
    expect(rows == right, f"the source has {right}, and the table {rows}")


main(case)
