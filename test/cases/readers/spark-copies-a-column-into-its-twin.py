# needs: readers
"""A statement changes only the values that it names. Two columns whose names differ by a dotless i are two to Turntable, and one to Java.
Spark's UPDATE of the first then overwrites the second. Either refusal, of the names or of Spark's file, mends it."""
from harness import *
from _engines_common import *


def case():
    c = Cluster("--nodes 1")
    session, bad = spark(c), []
    pairs = [("sinir", "s\u0131n\u0131r"), ("\u00b5g", "\u03bcg")]
    for n, (a, b) in enumerate(pairs):
        columns = [{"name": "id", "type": "long"}, {"name": a, "type": "int"}, {"name": b, "type": "int"}]
        if c.call("PUT", f"/v1/tables/t{n}", {"columns": columns}).status == 400:
            continue
        c.append(f"t{n}", [{"id": 1, a: 10, b: 70}]).ok()
        print(attempt(lambda: session.sql(f"UPDATE tt.default.t{n} SET `{a}` = 5 WHERE id = 1")), rows := c.rows(f"t{n}"))
        bad += [row for row in rows if row[b] != 70]
    expect(not bad, f"after an UPDATE of the first column, rows that had 70 in the second are {bad}")


main(case)
