# needs: python
"""docs/reference/values.md and B8: rows are read back as they were given. A generator that fills one dict anew for each row, as when it carries values forward,
works with csv.DictWriter and with sqlite3's executemany. Client.append and Writer.append store its last row as many times, and acknowledge that."""
import turntable
from harness import Cluster, expect, main


def scans(prepare):
    row = {"val": "leeds"}
    for row["id"] in range(3):
        yield prepare(row)


def case():
    c = Cluster("--nodes 1")
    db = turntable.Client(c.url(), c.token)
    for table in "control", "direct", "gathered":
        c.create(table)
    db.append("control", scans(dict))
    db.append("direct", scans(lambda row: row))
    with db.writer() as writer:
        writer.append("gathered", scans(lambda row: row))
    control, *got = ([row["id"] for row in c.rows(table)] for table in ("control", "direct", "gathered"))
    assert control == [0, 1, 2]
    expect(got == [control, control], f"a generator gave the ids {control}, and append and the writer stored {got}")


main(case)
