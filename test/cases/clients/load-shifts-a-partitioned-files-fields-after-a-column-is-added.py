"""docs/reference/load.md: "Without a header, the columns are the table's in their order", and a directory gives its value "unless the row has that column itself".

Files without a header, in depot=Leeds/, have the depot as their first field. Then the table gains a column, which they lack. They are now one narrower
than the table, so load takes it that they lack the depot, although their first field is "Leeds" in every row. Each value lands in the next column,
and load says nothing. The last release loaded them rightly. The control is such a file before the column is added."""
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans", depot="string", parcel="string", status="string")

    def load(parcel):
        path = c.directory / "depot=Leeds" / f"{parcel}.csv"
        path.parent.mkdir(exist_ok=True)
        path.write_text(f"Leeds,{parcel},arrived\nLeeds,{parcel},left\n")
        return c.cli("load", "--table", "scans", "--no-header", path)

    assert load("P1").returncode == 0 and [row["parcel"] for row in c.rows("scans")] == ["P1", "P1"]
    assert c.cli("add-column", "scans", "note:string").returncode == 0
    done, rows = load("P2"), c.rows("scans")[2:]
    expect([row["parcel"] for row in rows] == ([] if done.returncode else ["P2", "P2"]), f"the file's fields have landed one column too far: {rows}")


main(case)
