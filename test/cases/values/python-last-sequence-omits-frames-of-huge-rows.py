"""docs/writing.md: `last_sequence` counts a frame once all of it has landed. This one has rows of 6 MiB, so each is a piece of its own."""
# needs: python
import pyarrow, turntable
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("scans")
    db = turntable.Client(cluster.url(), cluster.token)
    db.append("scans", pyarrow.table({"val": [letter * (6 << 20) for letter in "abc"]}), producer="depot-9", sequence=7)
    last = db.last_sequence("scans", "depot-9")
    expect(last == 7, f"sequence 7 was acknowledged, and last_sequence says {last}")


main(case)
