# fails: a producer's write 7 was acknowledged, and its last sequence is
# needs: python
"""writing.md: a producer is "1 to 128 printable ASCII characters", and "can ask for its highest number".

A name from a padded column, such as "leeds   ", loses its spaces in the write's header, and keeps them in the question's path. So the
answer is 0. The producer then starts again at 1, and its new writes are refused, or dropped as repeats."""
import turntable
from harness import Cluster, expect, main


def case():
    cluster = Cluster()
    cluster.create("scans", parcel="string")
    db = turntable.Client(cluster.url(), cluster.token)
    db.append("scans", {"parcel": "P1"}, producer="york north", sequence=7)
    assert db.last_sequence("scans", "york north") == 7
    try:
        db.append("scans", {"parcel": "P2"}, producer="leeds   ", sequence=7)
        last = db.last_sequence("scans", "leeds   ")
    except (ValueError, turntable.Refused):
        return
    expect(last == 7, f"a producer's write 7 was acknowledged, and its last sequence is {last}")


main(case)
