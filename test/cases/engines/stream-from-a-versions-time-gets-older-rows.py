# takes: 30
# needs: readers
"""docs/reference/iceberg.md: "With `stream-from-timestamp`, a stream gets just the rows from that time on. It fails if one snapshot has rows
from both before and after that time." Three writes land a second apart between two loads. A stream starts from the time that
the history gives for the last of them. It must get only that write, or fail. It gets all three."""
from _engines_common import *
from _engines_spark import *
from harness import *


def case():
    cluster = Cluster()
    session = spark(cluster, "iceberg")
    cluster.create("scans")
    cluster.append("scans", [{"id": 0}]).ok()
    load(cluster, "scans")
    for n in (1, 2, 3):
        time.sleep(1 if n > 1 else 0.1)
        version = cluster.append("scans", [{"id": n}]).ok().json()["version"]
    load(cluster, "scans")
    start = time_of(cluster, "scans", version)

    assert stream_from(session, cluster, "tt.default.scans", start - 1) in (None, [3])
    got = stream_from(session, cluster, "tt.default.scans", start)
    expect(got in (None, [3]), f"a stream from the time of the write of row 3 gave {got} without an error, though 1 and 2 are seconds older")


main(case)
