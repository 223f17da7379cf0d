# needs: python
"""docs/reference/values.md: a json value is read back as written. docs/reference/clients.md: "What would be changed on the way raises ValueError".
A pandas frame has a column of dicts, for a json column. Arrow makes one struct of them all, and the node spells that as JSON. So each document gains the
other rows' keys as nulls, its keys change their order, and an integer turns into a float if another row has a fraction under that key.
The same happens to a column that is rescued. The control sends the same rows as dicts."""
import json

import pandas
import turntable
from harness import Cluster, expect, main

DOCUMENTS = [{"event": "scan", "grams": 1234567890}, {"event": "weigh", "grams": 2.5, "note": None}, {"reason": "damaged", "event": "return"}, {}]


def stored(c, db, table, rows):
    db.create_table(table, {"payload": "json"})
    try:
        db.append(table, rows)
    except (ValueError, turntable.Refused):
        return None
    return [line.removeprefix('{"payload":')[:-1] for line in c.call("GET", f"/v1/tables/{table}/rows").ok().text.splitlines()]


def case():
    c = Cluster("--nodes 1")
    db, rows = turntable.Client(c.url(), c.token), [{"payload": document} for document in DOCUMENTS]
    sent = [json.dumps(document, separators=",:") for document in DOCUMENTS]
    assert stored(c, db, "dicts", rows) == sent
    got = stored(c, db, "frame", pandas.DataFrame(rows))
    expect(got is None or list(map(json.loads, got)) == DOCUMENTS, f"the frame had {' '.join(sent)} and the table has {' '.join(got or [])}")


main(case)
