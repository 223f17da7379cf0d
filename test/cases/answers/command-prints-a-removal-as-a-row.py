# fails: a key that is there and one that was removed both print as
"""Y6. A reader of changes gets removals too, and "a removal has _turntable_deleted" (docs/reference/tables.md). On a terminal, or with --format table,
`turntable read --after` and `--follow` leave that field out. A removal then looks just like a row whose other columns are null."""
from _keyed_common import create_keyed
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    for table, removes in ("kept", False), ("removed", True):
        create_keyed(c, table, "status")
        c.append(table, [{"id": 1, "at": 1, "status": "in transit"}, {"id": 1, "at": 2, "_turntable_deleted": removes}]).ok()

    def printed(*flags):
        return [c.cli("read", table, "--after", 0, *flags).stdout for table in ("kept", "removed")]
    assert len(set(printed("--format", "ndjson"))) == 2
    for more in [], ["--follow", "--limit", 2]:
        kept, removed = printed("--format", "table", *more)
        expect(kept != removed, f"a key that is there and one that was removed both print as {removed!r}")


main(case)
