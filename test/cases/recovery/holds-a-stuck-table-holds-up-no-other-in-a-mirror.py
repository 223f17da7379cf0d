# takes: 50
"""docs/reference/mirror.md: a table that gets no checkpoint keeps no bundle, which has other tables' values, for over a quarter of --erase-within.
A table that the mirror can't read stays as it was while the others go on, and the lag and resend_from go by it."""
import time
from typing import Any

from _durability_parts import (
    Proxy,
    add_part,
    await_checkpoint,
    keys,
    lose,
    start,
    stop,
    tool,
    write,
)
from _regions import (
    add_mirror,
    await_copy_of,
    gauge,
    head,
    listing,
    lose_the_region,
    promote,
    seconds,
)
from harness import Cluster, expect, main, wait_until

DEADLINE, METRICS = 40, 9150


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within=f"{DEADLINE}s")
    copy = add_part(c, "copy", "store", 9100)
    for table in "stuck", "damaged", "sound":
        c.create(table)

    def refuse_checkpoints(request: Any) -> None:
        if request.command == "PUT" and "/tables/1/data/" in request.path:
            request.refuse(403)

    stop(c)
    Proxy(c, before=refuse_checkpoints)
    start(c)
    for table in "stuck", "damaged", "sound":
        write(c, table, 1)
    add_mirror(c, "mirror", copy, "--metrics-listen", f"127.0.0.1:{METRICS}")
    await_copy_of(c, time.time())
    bundles = {key for key in listing(c, "copy") if key.endswith(".bundle")}
    assert bundles
    expect(wait_until(lambda: not bundles & set(listing(c, "copy")), DEADLINE), "a table without checkpoints keeps its bundle beyond the deadline")
    assert "checkpoint" not in [version["kind"] for version in c.versions("stuck")]

    await_copy_of(c, time.time())
    stop(c, "mirror")
    before, damaged_at = set(keys(c, "tables/2/data/")), time.time()
    write(c, "damaged", 2)
    await_checkpoint(c, "damaged")
    for key in set(keys(c, "tables/2/data/")) - before:
        lose(c, key)
    write(c, "sound", 2)
    written = time.time()
    c.start("mirror")
    expect(wait_until(lambda: seconds(head(c)["began"]) > written, 60), f"the other tables wait for the damaged one: {c.log('mirror')[-400:]}")
    lag = gauge(METRICS, "turntable_mirror_lag_seconds") or 0
    expect(lag >= written - damaged_at and head(c)["tables_behind"] == 1, f"the lag is {lag} s, and the head says {head(c)}")
    expect(wait_until(lambda: "damaged (id 2)" in c.log("mirror"), 30), "the mirror's log does not name the table")
    lose_the_region(c)
    refused = tool(c, "restore", "--promote", catalog=add_part(c, "spare", "catalog", 9110), store=copy, bare=True)
    expect(refused.returncode == 1 and "--accept-loss" in refused.said and not head(c)["promoted"], f"a cut whose tables are of different times: {refused.said}")
    report = promote(c, copy, "--accept-loss")
    rows = {t["table"].removeprefix("default."): t["rows"] for t in report["tables"]}
    expect(rows == {"stuck": 1, "damaged": 1, "sound": 2} and seconds(report["resend_from"]) <= damaged_at, f"the promotion gives {report}")


main(case)
