"""docs/writing.md: "after a restart send the same rows under the same numbers", and they land once.
A frame lands as one write, and is repeated under the same name in pieces, or the other way round. The repeat must add nothing."""
# needs: python
import pyarrow, turntable
from harness import Cluster, expect, main


def case():
    cluster, frame, wrong = Cluster("--nodes 1"), pyarrow.table({"id": [1, 2, 3]}), []
    db = turntable.Client(cluster.url(), cluster.token)
    for name in {"key": "k"}, {"producer": "depot-9", "sequence": 1}:
        for first in False, True:
            table = f"{next(iter(name))}_{'pieces' if first else 'whole'}_first"
            cluster.create(table)
            db.append(table, frame, **name, in_pieces=first)
            try:
                db.append(table, frame, **name, in_pieces=not first)
            except (turntable.Refused, turntable.PartlyWritten):
                pass
            if (rows := db.describe(table)["rows"]) != 3:
                wrong.append(f"{table} has {rows}")
    expect(not wrong, f"3 rows were sent twice under one name, and {', '.join(wrong)}")


main(case)
