# fails: one follower got
# needs: python
"""reading.md: a follower "does not get columns that are added later".

Python's follower asks again whenever its table has been quiet for try_timeout, which is 10 s by default. From then on its rows have the
added column, although earlier rows with a value in it came without."""
import queue
import threading
import time

import turntable
from harness import Cluster, expect, main


def case():
    cluster = Cluster()
    cluster.create("scans", parcel="string")
    db, rows = turntable.Client(cluster.url(), cluster.token, try_timeout=3), queue.Queue()
    threading.Thread(target=lambda: [rows.put(row) for row in db.follow("scans")], daemon=True).start()
    for parcel in "P0", "P1":  # The second surely comes by the stream.
        db.append("scans", {"parcel": parcel})
        rows.get(timeout=30)
    db.add_column("scans", "van", "string")
    db.append("scans", {"parcel": "P2", "van": "V2"})
    before = rows.get(timeout=30)
    time.sleep(7)
    db.append("scans", {"parcel": "P3", "van": "V3"})
    after = rows.get(timeout=30)
    expect(list(before) == list(after), f"one follower got {before}, and then {after}")


main(case)
