# takes: 30
# needs: readers
"""docs/engines.md: "Time travel by timestamp is exact, or fails", and a query "never gets a wrong answer".
Three writes land a second apart between two loads. Spark's changelog is read up to, and from, a time between the second and the third.
Each read must have just the rows of its side of that time, or fail. The first lacks rows, and the second has older ones.
If no engine has loaded the table before that time, the second has every row of the table."""
from _engines_common import *
from harness import *


def case():
    cluster = Cluster()
    session = spark(cluster, "iceberg")

    def changes(table, option, milliseconds):
        got = []
        error = attempt(lambda: got.extend(row.id for row in session.read.option(option, str(milliseconds)).table(f"tt.default.{table}.changes").collect()), whole=True)
        assert not error or "does not support Spark's changelogs" in error, error
        return None if error else sorted(got)

    def play(table, loads):
        cluster.create(table)
        for n in range(4):
            between = int(time.time() * 1000) - 500
            cluster.append(table, [{"id": n}]).ok()
            if n in loads:
                load(cluster, table)
            time.sleep(1)
        return changes(table, "end-timestamp", between), changes(table, "start-timestamp", between)

    assert play("control", loads=range(4)) in ((None, None), ([0, 1, 2], [3]))
    got = {"loaded before and after": play("scans", loads=(0, 3)), "never loaded": play("parcels", loads=())}
    expect(all(until in (None, [0, 1, 2]) and since in (None, [3]) for until, since in got.values()),
           f"0, 1 and 2 landed before the time, and 3 after it. The changelogs up to it and from it have {got}")


main(case)
