# needs: readers
"""docs/guarantees.md: "Rows leave only when a user asks", and an engine's commit at serializable fails if new rows may match it. A job reads one depot's rows with PyIceberg,
corrects them, and overwrites that part. A row of that depot is acknowledged between the read and the overwrite. It is removed, though the job never saw it.
The same overwrite of the whole table is refused, which is the control."""
from _engines_common import attempt, ids, pyiceberg
from harness import Cluster, expect, main


def correct(cluster, table, **part):
    cluster.create(table, id="long", depot="long")
    cluster.append(table, [{"id": 1, "depot": 9}, {"id": 2, "depot": 8}]).ok()
    read = pyiceberg(cluster).load_table(f"default.{table}").scan(*part.values()).to_arrow()
    cluster.append(table, [{"id": 3, "depot": 9}]).ok()
    print(attempt(lambda: pyiceberg(cluster).load_table(f"default.{table}").overwrite(read, **part)))
    return ids(cluster, table)


def case():
    cluster = Cluster("--nodes 1")
    assert correct(cluster, "whole") == [1, 2, 3]
    left = correct(cluster, "part", overwrite_filter="depot = 9")
    expect(3 in left, f"the ids 1, 2 and 3 were acknowledged, and the table has {left}")


main(case)
