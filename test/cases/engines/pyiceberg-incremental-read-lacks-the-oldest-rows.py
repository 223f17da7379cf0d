# needs: readers
"""docs/engines.md: "Incremental reads and streams get each row once". docs/reference/iceberg.md, of a name that has passed to another column:
"their incremental reads are not affected".

A column is renamed, and a new one takes its name. PyIceberg's incremental read from the start then lacks all the rows of the oldest snapshot,
without an error. In the control, the new column has a name of its own."""
from _engines_common import attempt, load, pyiceberg
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    catalog = pyiceberg(cluster, "iceberg")

    def play(table, added):
        cluster.create(table, id="long", grams="int")
        for rows in [{"id": 1}, {"id": 2}], [{"id": 3}]:
            cluster.append(table, rows).ok()
            load(cluster, table)
        cluster.cli("rename-column", table, "grams", "whole_grams").check_returncode()
        cluster.cli("add-column", table, f"{added}:double").check_returncode()
        load(cluster, table)
        cluster.append(table, [{"id": 4}]).ok()
        scan, got = catalog.load_table(f"default.{table}").incremental_append_scan(), []
        return attempt(lambda: got.extend(scan.to_arrow()["id"].to_pylist())) or sorted(got)

    assert (control := play("control", "exact_grams")) == [1, 2, 3, 4], control
    got = play("parcels", "grams")
    expect(got == [1, 2, 3, 4], f"after the name has passed on, an incremental read from the start gives {got}, and not [1, 2, 3, 4]")


main(case)
