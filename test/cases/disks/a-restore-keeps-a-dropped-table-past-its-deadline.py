# takes: 80
"""P46: a dropped table's values are in no object within --erase-within. The catalog is lost, and restored from a backup of before the drop, with no loss and no change of any setting.
The restore must count the epochs since the backup, or the table's time begins again. Only the time in which the nodes serve is counted here."""
from _durability_parts import *
from harness import *

WITHIN = 60


def case():
    c = Cluster("--nodes 2", epoch_length="250ms", erase_within=f"{WITHIN}s")
    c.create("scans")
    write(c, "scans", 1, 2)
    await_checkpoint(c, "scans")
    must(tool(c, "backup", "nightly"))
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/scans").status in (204, 404), 20)
    time.sleep(served := 30)
    stop(c)
    lose_catalog(c)
    must(tool(c, "restore", "nightly"))
    start(c)
    began, files = time.monotonic(), lambda: [key for key in keys(c, "tables/") if key.endswith(".parquet")]
    assert files()
    gone = wait_until(lambda: not files(), 90, 0.5)
    served += time.monotonic() - began
    expect(gone and served <= WITHIN, f"with --erase-within {WITHIN}s, the dropped table's data file stayed for {served:.0f} s of service{'' if gone else ', and is still there'}")
    return f"gone after {served:.0f} s"


main(case)
