# fails: rows, and load says
# takes: 40
"""docs/reference/load.md: the same file again adds nothing "at any time", and a load that has stopped goes on when the same command is run again.

The last release loads a CSV file with one empty row (",") near its start, and stops at a bad row in a later piece. The cluster is upgraded, and
the row is corrected. This release leaves the empty row out of the first piece, so it calls the file changed, and no flag finishes the load.
Its advice, --as, would land the first piece twice. The control is the same file without the empty row."""
import harness
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main, wait_until

ROWS = 200_000


def save(c, table, empty_row, last):
    path = c.directory / f"{table}.csv"
    path.write_text("id,val\n0,first\n" + empty_row + "".join(f"{n},value {n}\n" for n in range(1, ROWS)) + f"{last},last\n")
    return path


def case():
    build("52f489f5")
    c, files = Cluster("--nodes 1"), {"control": "", "scans": ",\n"}
    for table, empty_row in files.items():
        c.create(table)
        assert "run the same command again" in c.cli("load", save(c, table, empty_row, "bad")).stderr
    assert all(restart(c, part, THIS) for part in [*c.nodes, "store", "catalog-1"])
    harness.BINARY = THIS
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)

    def finish(table):
        path = save(c, table, files[table], ROWS)
        said = [c.cli("load", path, *flags).stderr for flags in ([], ["--same-file"])]
        return [row["id"] for row in c.rows(table, "?where=id.ge.0&columns=id")], said[0]

    assert finish("control")[0] == list(range(ROWS + 1))
    ids, said = finish("scans")
    expect(ids == list(range(ROWS + 1)), f"the table has {len(ids)} of {ROWS + 1} rows, and load says: {said}")


main(case)
