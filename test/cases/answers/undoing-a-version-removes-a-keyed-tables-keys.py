"""docs/tables.md: "To undo the writes of one version, delete with `--where _turntable_version=812`". In a keyed table that removes every key whose shown row
is of that version, with all its good rows: parcel 1's earlier scan, and parcel 2's later one, which had lost to a bad time in 2099. Parcel 3's later scan had won,
and stays. The command may undo the version, or refuse. The control, which is played first, is a table without a key."""
from _copies import keyed
from harness import Cluster, expect, main


def undone(c, table):
    """Returns the command's exit status, and the rows before and after it."""
    scan = lambda parcel, year, state: {"id": parcel, "at": f"{year}-01-05T08:00:00Z", "state": state}
    shown = lambda: sorted((row["id"], row["state"]) for row in c.rows(table))
    c.append(table, [scan(parcel, 2021, "collected") for parcel in (1, 2, 3)]).ok()
    bad = c.append(table, [scan(1, 2022, "garbage"), scan(2, 2099, "garbage"), scan(3, 2022, "garbage")]).ok().json()["version"]
    c.append(table, [scan(2, 2023, "delivered"), scan(3, 2023, "delivered")]).ok()
    before, done = shown(), c.cli("delete", table, "--where", f"_turntable_version={bad}", "--yes")
    print(table, before, done.stdout, done.stderr)
    return done.returncode, before, shown()


def case():
    c = Cluster("--nodes 1")
    c.create("control", id="long", at="timestamptz", state="string")
    assert undone(c, "control")[2] == [(1, "collected"), (2, "collected"), (2, "delivered"), (3, "collected"), (3, "delivered")]
    keyed(c, "parcels", "at:timestamptz:required", "state:string", flags="--newest-by at")
    status, before, after = undone(c, "parcels")
    wanted = before if status else [(1, "collected"), (2, "delivered"), (3, "delivered")]
    expect(after == wanted, f"the undo has removed the parcels {sorted({1, 2, 3} - set(dict(after)))}, and exited with {status}: the table has {after}, and not {wanted}")
    assert c.cli("delete", "parcels", "--where", "_turntable_version>0", "--remove-keys", "--yes").returncode == 0 and not c.rows("parcels")


main(case)
