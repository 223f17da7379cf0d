"""docs/guarantees.md: "No input crashes a node". `--memory` is "how much the node may use".
One row has a list of 500,000 small structs, in a body of 4 MB. Before the next checkpoint the struct gains 900 fields. The checkpoint fills those with
real nulls, and the table's owner runs out of memory. So does each node that takes over, and each that is started again, with no further request.
With CONTROL=1 the struct gains one field. Short epochs only bring the checkpoint sooner."""
import os
import time

from _known_structs import gain, table_with_items
from harness import expect, main, wait_until


def case():
    cluster, limit = table_with_items("--nodes 3", rows=1, items=500_000, epoch_length="1s")
    gain(cluster, 1 if os.environ.get("CONTROL") else 900)
    deaths, end = [], time.monotonic() + 75
    while time.monotonic() < end and len(deaths) < 6:
        if wait_until(lambda: limit.killed, 1) and len(limit.killed) == 3:
            assert wait_until(lambda: not any(map(cluster.is_running, cluster.nodes)), 20)
            deaths += sorted(limit.killed)
            limit.peaks.update(dict.fromkeys(cluster.nodes, 0)), limit.killed.clear()
            cluster.start(*cluster.nodes)
        elif limit.killed:
            time.sleep(0.5)
        elif not deaths and "checkpoint" in cluster.call("GET", "/v1/tables/t/versions").text:
            break
    deaths += sorted(limit.killed)
    expect(not deaths, f"these nodes of 1 GiB passed 2 GiB and were killed, and all were started again once none was left: {deaths}")
    return f"holds; peak memory in MiB: {limit.peaks}"


main(case)
