# fails: a delete of val = 'void' OR id = 3 succeeded, and left
# needs: readers
"""docs/engines.md lists the engines' own faults, and otherwise promises that an engine "never gets a wrong answer".
PyIceberg's delete of `val = 'void' OR id = 3` succeeds, but keeps row 3, because its val is null. The manual lists no such fault."""
from _engines_common import *
from harness import *


def play(cluster, table, val):
    cluster.create(table)
    cluster.append(table, [{"id": 1, "val": "void"}, {"id": 2, "val": "ok"}, {"id": 3, "val": val}]).ok()
    error = attempt(lambda: pyiceberg(cluster).load_table(f"default.{table}").delete("val = 'void' OR id = 3"))
    return None if error else ids(cluster, table)


def case():
    cluster = Cluster()
    assert play(cluster, "control", "ok") == [2]
    left = play(cluster, "scans", None)
    expect(left in (None, [2]), f"a delete of val = 'void' OR id = 3 succeeded, and left {left}")


main(case)
