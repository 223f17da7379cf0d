# needs: readers
"""docs/engines.md: "Incremental reads and streams get each row once, or fail."

A column is added and a row is written, both between two loads. PyIceberg's incremental read from the start then has every row of the oldest
snapshot twice. In the control, no column is added."""
from _engines_common import load, pyiceberg
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    catalog = pyiceberg(cluster, "iceberg")

    def play(table, adds_a_column):
        cluster.create(table, id="long", grams="int")
        cluster.append(table, [{"id": 1}, {"id": 2}]).ok()
        load(cluster, table)
        if adds_a_column:
            cluster.cli("add-column", table, "depot:string").check_returncode()
        cluster.append(table, [{"id": 3}]).ok()
        return sorted(catalog.load_table(f"default.{table}").incremental_append_scan().to_arrow()["id"].to_pylist())

    assert play("control", adds_a_column=False) == [1, 2, 3]
    got = play("parcels", adds_a_column=True)
    expect(got == [1, 2, 3], f"after a column was added, an incremental read from the start gives {got}, and not [1, 2, 3]")


main(case)
