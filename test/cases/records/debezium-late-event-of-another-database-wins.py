# needs: kafka
# fails: the table has the value 'old'
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. An update from MySQL lands after a later one of its key, as when a dead Connect's batch arrives late.
Only Postgres's events have a place that nodes read, so the late one wins. The control has them land in order."""
from _outside_records import Topic, start
from harness import expect, main


def value_after(c, order: list[int]) -> str:
    to = Topic(c, "id:long:required val:string --key id", "--envelope debezium")
    for n in order:
        source = {"connector": "mysql", "ts_ms": 1799000000000 + 1000 * n, "file": "binlog.000003", "pos": 500 + 300 * n, "row": 0}
        assert not to.send({"before": None, "after": {"id": 1, "val": ("old", "new")[n]}, "source": source, "op": "u"})
    return to.rows()[0]["val"]


def case() -> None:
    c, _ = start()
    assert value_after(c, [0, 1]) == "new"
    value = value_after(c, [1, 0])
    expect(value == "new", f"the table has the value {value!r}")


main(case)
