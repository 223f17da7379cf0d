# needs: readers
"""docs/reference/iceberg.md: after PyIceberg's delete, "the rows that survive are untouched". docs/engines.md: a query "never gets a wrong answer".
An optional struct has a required field. PyIceberg takes that field to be never null, even where the struct is. So a delete with a
condition on it also removes every row of the same files that has no struct, and `IS NULL` finds nothing. The manual lists no such fault."""
from _engines_common import *
from harness import *


def play(cluster, table, field):
    cluster.create(table, id="long", weight=f"struct<{field}>")
    cluster.append(table, [{"id": 1, "weight": {"grams": 1}}, {"id": 2}, {"id": 3, "weight": {"grams": 500}}]).ok()
    loaded = pyiceberg(cluster).load_table(f"default.{table}")
    nulls = loaded.scan("weight.grams IS NULL").to_arrow()["id"].to_pylist()
    error = attempt(lambda: loaded.delete("weight.grams < 100"))
    return nulls, [id for id in ids(cluster, table) if not error or id != 1]


def case():
    cluster = Cluster()
    assert play(cluster, "control", "grams:long") == ([2], [2, 3])
    nulls, left = play(cluster, "scans", "grams:long not null")
    expect((nulls, left) == ([2], [2, 3]), f"row 2 has no weight. IS NULL found {nulls}, and a delete of weight.grams < 100 left {left}")


main(case)
