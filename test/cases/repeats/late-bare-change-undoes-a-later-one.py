"""A cut "may cost time, but never a right answer". A request without Turntable-Generation sets a retention rule, and its connection is cut.
The rule is set on another connection, and then corrected. The link heals, and TCP delivers the first request. The correction must stay."""
import threading, time
from harness import BARE, Cluster, expect, main
from _removal_common import cut_first_request, describe, retain


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("t", at="timestamptz")
    cut_first_request(cluster, "PATCH")
    first = threading.Thread(target=cluster.call, args=("PATCH", "/v1/tables/t", {"retention": {"column": "at", "keep": "1h"}}), kwargs={"headers": BARE})
    first.start()
    time.sleep(1)
    retain(cluster, "t", "at", "1h")
    corrected = retain(cluster, "t", "at", "90d")["retention"]
    cluster.heal()
    first.join()
    now = describe(cluster, "t")["retention"]
    expect(now == corrected, f"the last rule that was acknowledged to its sender is {corrected}, and the table has {now}")


main(case)
