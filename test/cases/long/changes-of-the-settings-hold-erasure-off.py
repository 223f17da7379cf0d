"""P46: deleted values are in no object within --erase-within. If each change of the settings began the wait of all removed rows again,
changes that are less than a period apart would hold erasure off for as long as they went on. Only the time in which the nodes serve is counted."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="140s")
    c.create("scans")
    c.append("scans", [{"id": 1}, {"id": 2}]).ok()
    await_checkpoint(c, "scans")
    files = lambda: {key for key in keys(c, "tables/") if key.endswith(".parquet")}
    assert (old := files())
    c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.1").ok()
    served = 0
    for n in range(8):
        began = time.monotonic()
        gone = wait_until(lambda: not old & files(), 20, 0.5)
        served += time.monotonic() - began
        if gone:
            break
        stop(c)
        start(c, f"{249 + n % 2}ms")
    expect(gone and served <= 140, f"the file with the deleted row is still there after {served:.0f} s of service")
    return f"gone after {served:.0f} s"


main(case)
