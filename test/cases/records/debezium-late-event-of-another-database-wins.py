# needs: kafka
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. An update from MySQL lands after a later one of its key, as when a dead Connect's batch arrives late.
The late one must lose, or be refused. The control has them land in order."""
from _outside_records import Topic, start
from harness import expect, main


def value_after(c, order: list[int]) -> str:
    to = Topic(c, "id:long:required val:string --key id", "--envelope debezium")
    dead = to.producer()
    assert not to.send({"before": None, "after": {"id": 1, "val": "first"}, "source": {"connector": "mysql"}, "op": "c"}, by=dead)
    for n in order:
        source = {"connector": "mysql", "ts_ms": 1799000000000 + 1000 * n, "file": "binlog.000003", "pos": 500 + 300 * n, "row": 0}
        refusal = to.refusal({"before": None, "after": {"id": 1, "val": ("old", "new")[n]}, "source": source, "op": "u"}, by=(dead, None)[n])
        assert not refusal or n < order[0]
    return to.rows()[0]["val"]


def case() -> None:
    c, _ = start()
    assert value_after(c, [0, 1]) == "new"
    value = value_after(c, [1, 0])
    expect(value == "new", f"the table has the value {value!r}")


main(case)
