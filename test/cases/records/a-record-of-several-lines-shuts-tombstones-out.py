# needs: kafka
"""docs/kafka.md: a record may have a row on each line, and a tombstone removes the row that its key names. A record whose key named its first row
counted as miskeyed because of the others. The topic then refused all tombstones, or with a stated spelling such records. CONTROL=1 sends one line."""
import os

from _copies import keyed, produce
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    lines = ['{"id":"bad"}', '{"id":1}', '{"id":2}']
    lines, others = (lines[1:2], []) if os.environ.get("CONTROL") else (lines, [{"id": 2}])
    for table, flags in ("unstated", []), ("stated", ["--keys", "object"]):
        keyed(c, table)
        if flags:
            c.cli("topic", "set", table, table, *flags).check_returncode()
        expect(produce(c, table, ('{"id":1}', "\n".join(lines))), f"{table} has refused a record whose key names its first row")
        expect(produce(c, table, ('{"id":1}', None)) and c.rows(table) == others, f"after a tombstone, {table} has {c.rows(table)}")

    keyed(c, "orders")
    assert produce(c, "orders", ('{"id":42}', '{"id":1}\n{"id":42}'))
    expect(not produce(c, "orders", ('{"id":42}', None)), "a tombstone was taken after a record whose key does not name its first row")


main(case)
