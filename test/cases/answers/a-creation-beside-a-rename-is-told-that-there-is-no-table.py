# needs: python
"""docs/reference/api.md: creating a table gets 201, 200 if it is there already, or 409. If the table is there, and is renamed away just afterwards,
the node looks it up again for its answer and says 404. A worker that makes sure of its table beside a rotation so fails with table_not_found.

The control has no renames."""
import threading
import time

import turntable
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    db = turntable.Client(c.url(), c.token)

    def refusals(seconds):
        end, got = time.monotonic() + seconds, []
        while time.monotonic() < end:
            try:
                db.create_table("scans", {"id": "long"})
            except turntable.Refused as refusal:
                got += [str(refusal)] * (refusal.status == 404)
        return got

    def rotate():
        for number in range(1000):
            c.call("PATCH", "/v1/tables/scans", {"name": f"scans_{number}"})
            time.sleep(0.1)

    assert not refusals(3)
    threading.Thread(target=rotate, daemon=True).start()
    got = refusals(10)
    expect(not got, f"{len(got)} creations were refused for the lack of their table: {got[:1]}")


main(case)
