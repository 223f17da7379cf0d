# needs: python
"""docs/reference/clients.md: "What would be changed on the way raises ValueError, at any depth". A pandas column holds one of NumPy's masked arrays.
Arrow ignores the mask, so a missing reading lands as the filler under it. The control sends the same row as a dict, which raises ValueError."""
import numpy
import pandas
import turntable
from harness import Cluster, expect, main

ROWS, RIGHT = [{"readings": numpy.ma.masked_equal([4, -9999], -9999)}], (None, [{"readings": [4, None]}])


def case():
    c = Cluster("--nodes 1")
    db = turntable.Client(c.url(), c.token)

    def stored(table, rows):
        db.create_table(table, {"readings": "list<long>"})
        try:
            db.append(table, rows)
        except ValueError:
            return None
        return c.rows(table)

    assert stored("dicts", ROWS) in RIGHT
    got = stored("frame", pandas.DataFrame(ROWS))
    expect(got in RIGHT, f"the masked reading landed as {got}")


main(case)
