# needs: readers
# takes: 4
# fails: an append of a key that was written since its load was refused: CommitFailedException
"""docs/guarantees.md: an engine's commit "that only adds rows never conflicts". PyIceberg appends to a keyed table a key that a depot
has written since the load. It gets 409, since an overwrite or a MERGE that found no row makes the same commit. In the control, the depot writes another key."""
from _engines_common import attempt, pyiceberg
from _engines_keyed import create_keyed, frame, row, values
from harness import Cluster, expect, main


def append_beside(cluster: Cluster, table: str, key: int) -> str | None:
    create_keyed(cluster, table)
    cluster.append(table, [row(0, "old")]).ok()
    loaded = pyiceberg(cluster).load_table(f"default.{table}")
    cluster.append(table, [row(key, "depot")]).ok()
    error: str | None = attempt(lambda: loaded.append(frame(row(1, "engine"))))
    assert values(cluster, table)[1] == ("depot" if error else "engine")
    return error


def case() -> None:
    cluster = Cluster("--nodes 1")
    assert not append_beside(cluster, "control", 2)
    error = append_beside(cluster, "parcels", 1)
    expect(not error, f"an append of a key that was written since its load was refused: {error}")


main(case)
