"""docs/reference/mirror.md: "The mirror goes by its own clock, or by the first region's store's if that is earlier."

A mirror whose clock is five minutes ahead dates its first cut by that clock alone. So resend_from is after writes that are lost, and the lag is 0 for as long."""
import time

from _durability_parts import add_part, write
from _regions import add_mirror, gauge, head, lose_the_region, promote, seconds
from _wrong_clock import build_with_wrong_clock
from harness import Cluster, expect, main, wait_until

METRICS = 9150


def case() -> None:
    ahead, c = build_with_wrong_clock(always_ahead=300), Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    write(c, "scans", 1)
    add_mirror(c, "mirror", copy, "--interval", "1h", "--metrics-listen", f"127.0.0.1:{METRICS}", binary=ahead)  # whose only cut is its first
    assert wait_until(lambda: "whole_before" in head(c), 60), c.log("mirror")
    time.sleep(3)  # The store tells its time in whole seconds, and the mirror allows for that.
    write(c, "scans", 2)
    written = time.time()
    lags = wait_until(lambda: (gauge(METRICS, "turntable_mirror_lag_seconds") or 0) > 3, 20)
    lose_the_region(c)
    late = seconds(promote(c, copy)["resend_from"]) - written
    expect(lags and late <= 0, f"the mirror has {'a' if lags else 'no'} lag, and resend_from is {late:.0f} s after a lost write")


main(case)
