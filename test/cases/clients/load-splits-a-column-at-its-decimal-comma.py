# takes: 3
"""docs/writing.md: "`load` does not guess. If a file can be read in two ways …, it stops and names the flag that settles the question."

A list of weights such as 1,5 is loaded with --no-header --decimal-comma. Although it was told what the comma means, `load` takes it for
the separator, and lands 1 and 5 in two columns. The control also gives --delimiter ';'."""
from harness import Cluster, expect, main


def case():
    cluster, want = Cluster("--nodes 1"), [[1.5], [2.25], [30.75]]

    def loaded(table, *flags):
        (path := cluster.directory / f"{table}.csv").write_text("1,5\n2,25\n30,75\n")
        done = cluster.cli("load", path, "--no-header", "--decimal-comma", *flags)
        return None if done.returncode else [list(row.values()) for row in cluster.rows(table)]

    assert loaded("control", "--delimiter", ";") == want
    got = loaded("weights")
    expect(got in (None, want), f"the numbers were split at their decimal commas: {got}")


main(case)
