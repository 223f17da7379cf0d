# needs: readers
# takes: 6
"""docs/engines.md: a query "never gets a wrong answer". docs/reference/iceberg.md: "Each snapshot keeps the schema that it had".

A column gets another type in the usual way: it is renamed, and a new one is added under its name. PyIceberg shows an earlier snapshot with
the old column under that name, but filters it by the new one, without an error. The controls are the same scans before the change, and DuckDB's after it."""
from _engines_common import attempt, duckdb, pyiceberg
from harness import Cluster, expect, main

WANT = {"grams > 100": [(2, 1200)], "grams IS NULL": []}


def case():
    cluster, got = Cluster("--nodes 1"), {}
    cluster.create("parcels", id="long", grams="int")
    cluster.append("parcels", [{"id": 1, "grams": 80}, {"id": 2, "grams": 1200}]).ok()
    catalog = pyiceberg(cluster, "iceberg")
    snapshot = catalog.load_table("default.parcels").current_snapshot().snapshot_id

    def scans():
        table = catalog.load_table("default.parcels")
        return {where: [tuple(row.values()) for row in table.scan(where, snapshot_id=snapshot).to_arrow().to_pylist()] for where in WANT}

    assert scans() == WANT
    cluster.cli("rename-column", "parcels", "grams", "whole_grams").check_returncode()
    cluster.cli("add-column", "parcels", "grams:double").check_returncode()
    db = duckdb(cluster, "iceberg")
    assert {where: db.execute(f"FROM tt.default.parcels AT (VERSION => {snapshot}) WHERE {where}").fetchall() for where in WANT} == WANT
    error = attempt(lambda: got.update(scans()))
    expect(error or got == WANT, f"PyIceberg's filters on the earlier snapshot give {got}, and not {WANT}")


main(case)
