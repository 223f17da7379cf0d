# needs: python
"""Y6 and R12. `after=V`, "even if V is 0", gives every change of a keyed table (docs/reference/tables.md), and a follower that resumes with its
generation gets every row appended since, or 410 (docs/reference/clients.md). Python's follow takes after=0 for no after at all.
So one that has saved its place in a table that was still empty silently misses replaced rows, removals and expired rows."""
import turntable
from _keyed_common import create_keyed
from _removal_common import ago, retain
from harness import Cluster, expect, main, wait_until

END = 99


def followed(db, table, place):
    got = []
    for row in db.follow(table, after=place[b"turntable.version"], generation=place[b"turntable.generation"]):
        if row["id"] == END:
            return got
        got.append(row["id"])


def misses(c, db, name, first):
    """Returns what two followers lack that resume from the version of a read. With first, that is 1."""
    keyed, plain = f"{name}_keyed", f"{name}_plain"
    create_keyed(c, keyed)
    c.create(plain, id="long", at="timestamptz")
    if first:
        c.append(keyed, [{"id": 0, "at": 0}]).ok(), c.append(plain, [{"id": 0}]).ok()
    places = {table: db.read(table).schema.metadata for table in (keyed, plain)}
    c.append(keyed, [{"id": 1, "at": 1}, {"id": 1, "at": 2}, {"id": 2, "at": 1}, {"id": 2, "at": 2, "_turntable_deleted": True}, {"id": END, "at": 1}]).ok()
    c.append(plain, [{"id": 1, "at": ago(7200)}, {"id": 2, "at": ago(0)}, {"id": END}]).ok()
    retain(c, plain, "at", "1h")
    assert wait_until(lambda: len(c.rows(plain)) == 2 + first, 30), "nothing expired"
    got = {table: followed(db, table, place) for table, place in places.items()}
    return [f"{table} gave the ids {got[table]}, not {want}" for table, want in ((keyed, [1, 1, 2, 2]), (plain, [1, 2])) if got[table] != want]


def case():
    c = Cluster("--nodes 1", epoch_length="1s")
    db = turntable.Client([c.url()], token=c.token)
    assert not (wrong := misses(c, db, "control", True)), wrong
    wrong = misses(c, db, "empty", False)
    expect(not wrong, "from version 0, " + "; ".join(wrong))


main(case)
