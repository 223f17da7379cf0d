# takes: 60
# needs: readers
"""docs/reference/iceberg.md, of the published history: "A stream from a time misses no row, and begins up to one `every` before that time."
docs/engines.md: "Incremental reads and streams get each row once, or fail."
A stream on /iceberg/published starts from a time that is just before the table was published. It must get no row that is older than that
time by more than `every`, or fail. It gets all the rows that the table has ever had."""
# ruff: noqa: B023 - a function made in a loop is used in that round
from _engines_common import *
from _engines_spark import *
from harness import *


def case():
    cluster = Cluster(epoch_length="1s")
    session = spark(cluster, "iceberg/published")
    publish = lambda table: cluster.call("PATCH", f"/v1/tables/{table}", {"publish": {"every": "2s", "keep": "1h"}}).ok()
    for table in ("control", "scans"):
        cluster.create(table)
        cluster.append(table, [{"id": 1}]).ok()
    publish("control")
    time.sleep(15)
    start = int(time.time() * 1000)
    time.sleep(0.1)
    for table in ("control", "scans"):
        cluster.append(table, [{"id": 2}]).ok()
    publish("scans")
    for table in ("control", "scans"):
        assert wait_until(lambda: not attempt(lambda: session.table(f"tt.default.{table}").count()) and session.table(f"tt.default.{table}").count() == 2, 30)

    assert stream_from(session, cluster, "tt.default.control", start) == [2]
    got = stream_from(session, cluster, "tt.default.scans", start)
    expect(got in (None, [2]), f"every is 2 s, and row 1 landed 15 s before the stream's start, but the stream gave {got} without an error")


main(case)
