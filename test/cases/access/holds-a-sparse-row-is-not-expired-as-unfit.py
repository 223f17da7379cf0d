# needs: kafka
"""A null never expires, but an unfit row does. A wide table with exact bytes gets both before it has `_turntable_error`, so only their nulls tell them apart.
The fit rows have one value each, in its first and its last ordinary column, and must stay."""
from _kafka_clients import producer, send
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    c.create("t", **{f"c{n}": "long" for n in range(150)}, at="timestamptz")
    c.cli("add-column", "t", "_turntable_value:binary").check_returncode()
    send(producer(c), "t", [{"c0": 1}, {"c149": 2}, {"c0": "unfit"}])
    assert len(c.rows("t")) == 3
    for column in "_turntable_arrived:timestamptz", "_turntable_error:string":
        c.cli("add-column", "t", column).check_returncode()
    c.cli("retain", "t", "--column", "at", "--keep", "2s", "--yes").check_returncode()
    expect(wait_until(lambda: len(c.rows("t")) < 3, 60), "the unfit row has not expired")
    left = c.rows("t", "?columns=c0,c149")
    expect(left == [{"c0": 1, "c149": None}, {"c0": None, "c149": 2}], f"the table has {left}")


main(case)
