"""docs/tables.md, "Undoing writes in a keyed table". Its last step gave the name to another table, and from then on `read --version` and `read --after` are refused
without `--generation`, which its commands lacked. So at the next bad deploy the three reads failed and left empty files, `load` succeeded with 0 rows, and the last step
put an empty table in place of the parcels. Here the name has passed once already. The control is the first undo alone."""
from _user_common import CONTROL, create_parcels, run, scan, undo
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    create_parcels(c)
    c.append("parcels", [scan("P0", 1, "collected")]).ok()
    run(c, "rename", "parcels", "earlier")
    create_parcels(c)
    york = c.new_token("york", "append")
    c.append("parcels", [scan("P1", 1, "collected"), scan("P2", 1, "collected")]).ok()
    for number in (1,) if CONTROL else (1, 2):
        good = c.append("parcels", [scan("P2", 1 + number, "in a van")]).ok().json()["version"]
        c.append("parcels", [scan("P1", 20, "garbage")], token=york).ok()
        complaints = undo(c, good)
        shown = sorted((row["parcel"], row["status"]) for row in c.rows("parcels"))
        expect(shown == [("P1", "collected"), ("P2", "in a van")], f"after undo number {number}, the table has {shown}. The commands said: {complaints[:200]}")


main(case)
