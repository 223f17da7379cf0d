# needs: python
# takes: 70
"""docs/reference/clients.md: a call keeps trying for retry_for. While the store is down, an alteration's first attempt supersedes earlier requests and then gets 503.
Its retry has the same revision, so it gets 409 overtaken from itself, and the client starts anew with a new allowance of time.
The call takes many times its retry_for, and then blames "other changes", of which there were none. The store is never mentioned."""
import time

import turntable
from harness import Cluster, expect, main

RETRY_FOR = 8


def case():
    c = Cluster("--nodes 1")
    db = turntable.Client(c.url(), c.token, retry_for=RETRY_FOR)
    c.create("scans")
    db.add_column("scans", "control", "long")
    c.pause(*c.names("store"))
    began = time.monotonic()
    try:
        db.add_column("scans", "grams", "long")
        raise AssertionError("it landed without the store")
    except turntable.TurntableError as error:
        said = f"after {time.monotonic() - began:.0f} s with retry_for={RETRY_FOR}: {error}"
    expect("other changes" not in said, f"the only alteration of a table blamed other changes, {said}")
    return said


main(case)
