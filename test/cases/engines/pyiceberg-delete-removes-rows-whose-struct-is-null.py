# needs: readers
"""docs/reference/iceberg.md: after PyIceberg's delete, "the rows that survive are untouched". docs/engines.md: a query "never gets a wrong answer".
An optional struct has a required field. PyIceberg takes that field to be never null, even where the struct is. So a delete with a
condition on it also removes every row of the same files that has no struct, and `IS NULL` finds nothing. The manual lists no such fault.

Only an earlier release can make such a table. It must go on taking writes, and keep its check until a widening ends that."""
import pyarrow
from _engines_common import *
from _known_builds import THIS, build, restart
from harness import *

TYPES = {"control": "struct<grams:long>", "scans": "struct<grams:long not null>"}


def play(cluster, table):
    cluster.create(table, id="long", weight=TYPES[table])  # as a program does each time that it starts
    cluster.append(table, [{"id": 2}, {"id": 3, "weight": {"grams": 500}}]).ok()
    cluster.call("PATCH", f"/v1/tables/{table}/columns/weight", {"type": TYPES[table].replace(">", ",more:long>")}).ok()
    loaded = pyiceberg(cluster).load_table(f"default.{table}")
    nulls = loaded.scan("weight.grams IS NULL").to_arrow()["id"].to_pylist()
    error = attempt(lambda: loaded.delete("weight.grams < 100"))
    return nulls, [id for id in ids(cluster, table) if not error or id != 1]


def case():
    build("4b71e2c3")
    cluster = Cluster("--nodes 1")
    for table, kind in TYPES.items():
        cluster.create(table, id="long", weight=kind)
        cluster.append(table, [{"id": 1, "weight": {"grams": 1}}]).ok()
    assert restart(cluster, "node-1", THIS)
    assert play(cluster, "control") == ([2], [2, 3])
    nulls, left = play(cluster, "scans")
    expect((nulls, left) == ([2], [2, 3]), f"row 2 has no weight. IS NULL found {nulls}, and a delete of weight.grams < 100 left {left}")

    lacking, loaded = [{"id": 4, "weight": {"more": 1}}], pyiceberg(cluster).load_table("default.scans")
    taken = not attempt(lambda: loaded.append(pyarrow.Table.from_pylist(lacking, loaded.schema().as_arrow()))) or cluster.append("scans", lacking).status != 400
    expect(not taken, "a weight without its required field was taken")

    def widen():
        generation = cluster.call("GET", "/v1/tables/scans").headers["Turntable-Generation"]
        return cluster.call("PATCH", "/v1/tables/scans/columns/weight", {"type": "struct<grams:long,more:long>"}, headers={"Turntable-Generation": generation})
    expect("finish-upgrade" in widen().text, "the field became optional while a node of the last release could still join")
    cluster.call("POST", "/v1/cluster/finish-upgrade").ok()
    widen().ok()
    cluster.append("scans", lacking).ok()
    nulls = sorted(pyiceberg(cluster).load_table("default.scans").scan("weight.grams IS NULL").to_arrow()["id"].to_pylist())
    expect(nulls == [2, 4], f"once the field was optional, IS NULL found {nulls}")


main(case)
