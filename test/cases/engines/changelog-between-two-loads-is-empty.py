# needs: readers
# takes: 30
"""docs/engines.md: a query "never gets a wrong answer".

Four writes land between two loads. Spark's changelog is read from a time after the first to a time before the last.
It must have the two rows between, or fail. It was empty, without an error. The control has a load after each write."""
import time

from _engines_common import attempt, load, spark
from harness import Cluster, expect, main


def moment():
    time.sleep(0.05)
    now = int(time.time() * 1000)
    time.sleep(0.05)
    return now


def case():
    cluster = Cluster("--nodes 1")
    session = spark(cluster, "iceberg")

    def play(table, loads):
        cluster.create(table)
        after, got = [], []
        for n in range(5):
            cluster.append(table, [{"id": n}]).ok()
            if n in loads:
                load(cluster, table)
            after.append(moment())
        reader = session.read.option("start-timestamp", after[1]).option("end-timestamp", after[3])
        error = attempt(lambda: got.extend(row.id for row in reader.table(f"tt.default.{table}.changes").collect()), whole=True)
        assert not error or "does not support Spark's changelogs" in error, error
        return None if error else sorted(got)

    assert play("control", loads=range(5)) in (None, [2, 3])
    got = play("scans", loads=(0, 4))
    expect(got in (None, [2, 3]), f"2 and 3 landed between the two times, but the changelog has {got}")


main(case)
