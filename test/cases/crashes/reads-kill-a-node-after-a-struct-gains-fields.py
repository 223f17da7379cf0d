"""docs/guarantees.md: "No input crashes a node". `--memory` is "how much the node may use".
A table has 4,000 rows with 1,000 small structs each, and the struct gains 100 fields. A read reserves memory by what was stored, but fills the new fields
with real nulls. Sixteen reads of one row each take a node of 1 GiB past 2 GiB. The control makes the same reads before the struct has gained them."""
import concurrent.futures
import time

from _known_structs import gain, table_with_items
from harness import main, wait_until


def case():
    cluster, limit = table_with_items("--nodes 1", rows=4000, items=1000, epoch_length="500ms")
    assert wait_until(lambda: cluster.versions("t")[-1]["kind"] != "append", 30)
    time.sleep(2)

    def read():
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            return list(pool.map(lambda _: cluster.call("GET", "/v1/tables/t/rows?limit=1").status, range(16)))

    assert read() == [200] * 16 and limit.peaks["node-1"] < 1024, limit.peaks
    print("before:", limit.peaks)
    gain(cluster, 100)
    for _ in range(3):
        read()
    return limit.expect_alive("16 reads with limit=1")


main(case)
