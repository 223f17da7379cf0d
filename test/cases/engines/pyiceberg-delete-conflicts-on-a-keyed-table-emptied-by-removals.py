# needs: readers
"""docs/guarantees.md, promise 5, and docs/engines.md: a delete gets 409 only for a change since its load. Removals have taken a keyed table's
last key. Nobody writes, yet PyIceberg's delete is told that rows have arrived, each time that it is run. In the control, one key is left."""
from _engines_common import attempt, pyiceberg
from _engines_keyed import create_keyed, row
from harness import Cluster, expect, main


def refusals(cluster, table, removed):
    create_keyed(cluster, table, newest_by="seen")
    cluster.append(table, [row(1, "a"), row(2, "b")]).ok()
    cluster.append(table, [{"id": key, "seen": 1, "_turntable_deleted": True} for key in removed]).ok()
    errors = [attempt(lambda: pyiceberg(cluster).load_table(f"default.{table}").delete("id = 2")) for _ in range(3)]
    return [error for error in errors if error]


def case():
    cluster = Cluster("--nodes 1")
    assert not refusals(cluster, "control", [2])
    errors = refusals(cluster, "emptied", [1, 2])
    expect(not errors, f"nobody writes, and {len(errors)} of 3 deletes from new loads were refused: {errors[:1]}")


main(case)
