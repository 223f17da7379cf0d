# needs: python
"""python/turntable/client.py: "Threads may share one". One thread appends dicts, while another appends its first Arrow table, for which pyarrow
imports pandas. The client finds the half-made module in sys.modules, and the appends of dicts raise AttributeError until the import has ended.

CONTROL=1 imports pandas first."""
import os
import threading

import pyarrow
import turntable
from harness import Cluster, expect, main


def case():
    if os.environ.get("CONTROL"):
        import pandas  # noqa: F401
    c = Cluster("--nodes 1")
    c.create("scans")
    db, errors = turntable.Client(c.url(), c.token), []
    other = threading.Timer(0.5, lambda: db.append("scans", pyarrow.table({"id": [2]})))
    other.start()
    while other.is_alive() and not errors:
        try:
            db.append("scans", [{"id": 1}])
        except AttributeError as error:
            errors.append(error)
    expect(not errors, f"an append of dicts raised {errors}")


main(case)
