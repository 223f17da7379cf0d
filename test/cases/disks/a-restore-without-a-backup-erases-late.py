# takes: 70
"""P46: a dropped table's values are in no object within --erase-within. The catalog is lost, and restored without a backup, so nothing says
how long the past epochs were. The table's time must not begin again. Only the time in which the nodes serve is counted here."""
import time

from _durability_parts import (
    await_checkpoint,
    keys,
    lose_catalog,
    restore_anyway,
    start,
    stop,
    write,
)
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="60s")

    def erased():
        return not any(key.endswith(".parquet") for key in keys(c, "tables/"))

    c.create("scans")
    write(c, "scans", 1, 2)
    await_checkpoint(c, "scans")
    c.call("DELETE", "/v1/tables/scans").ok()
    assert not wait_until(erased, 30, 1)
    stop(c)
    lose_catalog(c)
    restore_anyway(c)
    start(c)
    began = time.monotonic()
    expect(wait_until(erased, 30, 0.5), "with --erase-within 60s, the dropped table's data file is still there after 60 s of service")
    return f"gone after {30 + time.monotonic() - began:.0f} s"


main(case)
