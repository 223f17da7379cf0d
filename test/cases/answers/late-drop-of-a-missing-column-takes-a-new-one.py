# needs: python
"""docs/writing.md: the clients always say what a request was meant for, so that one which arrives late cannot undo a later one. client/alter.go: "a retry can't
drop a table, or a column, that has taken the name in the meantime". A migration drops a column if it exists, and then adds it. The link to one node is cut under the
drop, so the client asks another, which says that there is no such column. The column is added, and rows are written to it. Then the link heals, and TCP delivers
the first attempt. An added column leaves the generation as it was, so the drop lands, and the acknowledged values are gone for good.

CONTROL=1 begins with a table that has the column, so that the drop's second attempt makes a new generation."""
import os

import turntable
from _removal_common import cut_first_request
from harness import Cluster, expect, main
from processes import wait_until


def case():
    c = Cluster()
    db = turntable.Client([c.url(n) for n in c.nodes], c.token)
    db.create_table("t", {"id": "long"} | ({"grams": "int"} if os.environ.get("CONTROL") else {}))
    for _ in range(6):
        db.describe("t")  # so that it has a connection to every node
    cut_first_request(c, "DELETE")
    try:
        db.drop_column("t", "grams")
    except turntable.Refused as refusal:
        print("the drop was refused:", refusal)
    db.add_column("t", "grams", "long")
    db.append("t", [{"id": i, "grams": 1200} for i in range(100)])
    assert c.rows("t")[0] == {"id": 0, "grams": 1200}
    c.heal()
    wait_until(lambda: "grams" not in c.rows("t")[0], 20)
    history = [version["kind"] for version in c.versions("t")]
    expect("grams" in c.rows("t")[0], f"100 acknowledged values are gone, since a drop from before their column was added has landed: {history}")


main(case)
