# needs: kafka
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. Once a key's type has changed, its events go by another partition.
An update that leaves a large value alone overtakes the one that has changed it, and gets the value from before. It must be refused, as it is in order, where the table has the new value."""
from _outside_records import Topic, event, start
from harness import expect, main


def essay_after(c, order):
    to = Topic(c, "id:long:required essay:string --key id", "--envelope debezium")
    log = [event("u", {"id": 1, "essay": essay}) for essay in ("old", "new", "__debezium_unavailable_value")]
    for n in order:
        expect(bool(to.refusal(log[n], key=b'{"id":1}')) == (n == 2), f"of the events {order}, number {n} got the wrong answer")
    return to.rows()[0]["essay"]


def case():
    c, _ = start()
    assert essay_after(c, [0, 1, 2]) == "new"
    essay = essay_after(c, [0, 2, 1])
    expect(essay == "new", f"the table has the essay {essay!r}")


main(case)
