# needs: python
"""docs/reference/clients.md: "What would be changed on the way raises ValueError, at any depth". A pandas column of dicts goes to a struct with a json field.
That field's strings are taken for JSON text, so "123" becomes a number and "null" a null. The control sends the same rows as dicts."""
import pandas
import turntable
from harness import Cluster, expect, main

ROWS = [{"attribute": {"value": "123"}}, {"attribute": {"value": "null"}}]


def case():
    c = Cluster("--nodes 1")
    db = turntable.Client(c.url(), c.token)

    def stored(table, rows):
        db.create_table(table, {"attribute": "struct<value:json>"})
        try:
            db.append(table, rows)
        except (ValueError, turntable.Refused):
            return None
        return c.rows(table)

    assert stored("dicts", ROWS) == ROWS
    got = stored("frame", pandas.DataFrame(ROWS))
    expect(got in (None, ROWS), f"the frame landed as {got}")


main(case)
