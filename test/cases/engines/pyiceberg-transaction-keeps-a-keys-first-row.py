# needs: readers
"""docs/tables.md, of keyed tables: "Each row replaces the whole row of its key", and "the last row to land wins".
One PyIceberg transaction appends three states of one key, one after the other. The commit succeeds, but its appends land in
reverse order, so the table keeps the first state and the later ones are lost. The table must have the last, or the commit must fail."""
from _engines_common import *
from _engines_keyed import *
from harness import *

STATES = ["received", "in transit", "delivered"]


def case():
    cluster = Cluster()
    catalog = pyiceberg(cluster)
    for table in ("apart", "together"):
        create_keyed(cluster, table)

    apart = catalog.load_table("default.apart")
    for state in STATES:
        apart.append(frame(row(1, state)))
    assert values(cluster, "apart") == {1: "delivered"}

    def together():
        with catalog.load_table("default.together").transaction() as transaction:
            for state in STATES:
                transaction.append(frame(row(1, state)))
    error = attempt(together)
    got, landed = values(cluster, "together"), [each["val"] for each in cluster.rows("together", "?after=0")]
    expect(got == ({} if error else {1: "delivered"}), f"a transaction appended {STATES} for one key. They landed as {landed}, and the table has {got}")


main(case)
