"""docs/reference/load.md: after a restore, --same-file goes on if the table has all the rows that it passes over, and otherwise stops.

Two files grow in three loads. The keyed table loses the first of them, whose name stays since a repeat could replace later rows.
The plain table loses only a write that is no load's."""
from _copies import keyed
from _durability_parts import ids, keys, lose, must, restore_anyway, start, stop, write
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "keyed", "val:string")
    c.create("plain")

    def load(table: str, rows: int) -> str:
        """Returns why it has failed, or nothing."""
        file = c.directory / f"{table}.csv"
        file.write_text("id,val\n" + "".join(f"{n},york\n" for n in range(rows)))
        done = c.cli("load", file, *["--same-file"] * (rows > 10))
        return done.stderr if done.returncode else ""

    assert not load("keyed", 10)
    write(c, "plain", -1)
    lost = keys(c, "packs/")
    for table, rows in ("plain", 10), ("plain", 20), ("plain", 30), ("keyed", 20), ("keyed", 30):
        assert not load(table, rows)
    stop(c)
    for key in lost:
        lose(c, key)
    must(restore_anyway(c, "--overwrite"))
    start(c)
    for rows in 40, 50:
        expect(not (said := load("plain", rows)) and ids(c, "plain") == list(range(rows)), f"load says {said!r}, and the table has {ids(c, 'plain')}")
    expect("rows 1 to 10" in (said := load("keyed", 40)) and sorted(ids(c, "keyed")) == list(range(10, 30)), f"load says {said!r}")


main(case)
