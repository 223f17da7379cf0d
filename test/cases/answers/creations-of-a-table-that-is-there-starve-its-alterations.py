# needs: python
"""The brief: "Clients never see a commit conflict". Workers call create_table, which is safe to repeat, before they write: here 100 times a second in all.
Each such call changes nothing, but now supersedes every alteration of the table that is on its way. An operator who is 150 ms away can then never add a column,
or drop one, since some worker always comes between the client's question for the revision and its request.

The control alters over the same link before the workers start."""
import contextlib
import threading
import time

import turntable
from _clients_proxy import DelayingProxy
from harness import Bug, Cluster, main

WORKERS, EVERY, ROUND_TRIP = 10, 0.1, 0.15


class FarLink(DelayingProxy):
    def back(self, client, node):
        with contextlib.suppress(OSError):
            while data := node.recv(65536):
                time.sleep(ROUND_TRIP)
                client.sendall(data)


def case():
    c = Cluster("--nodes 1")
    operator = turntable.Client(FarLink(c.url()).url, c.token, retry_for=20)
    operator.create_table("scans", {"id": "long"})
    operator.add_column("scans", "control", "long")
    operator.drop_column("scans", "control")

    def work():
        db = turntable.Client(c.url(), c.token)
        with contextlib.suppress(turntable.Refused):  # once the table has other columns
            while True:
                db.create_table("scans", {"id": "long"})
                time.sleep(EVERY)

    for _ in range(WORKERS):
        threading.Thread(target=work, daemon=True).start()
        time.sleep(EVERY / WORKERS)
    time.sleep(1)
    try:
        operator.add_column("scans", "grams", "long")
    except turntable.Unavailable as error:
        raise Bug(f"requests that changed nothing kept an alteration out for 20 s: {error}") from error


main(case)
