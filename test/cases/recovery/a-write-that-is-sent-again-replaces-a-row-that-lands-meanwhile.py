"""Promises 1 and 2. After a promotion, writes to a keyed table without newest_by are sent again with their receipts. At the same moment as each,
a new write of its key goes through another node. The new rows must stay."""
import concurrent.futures
import time

from _copies import keyed
from _durability_parts import add_part
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 2")
    copy = add_part(c, "copy", "store", 9100)
    keyed(c, "t", "state:string")
    mirror_once(c, copy)

    def send_older(n: int, headers: dict[str, str]):
        return c.append("t", [{"id": n, "state": "older"}], key=f"older-{n}", headers=headers, node=0)

    receipts = [send_older(n, {"Turntable-Resendable": "true"}).ok().json()["resend"] for n in range(100)]
    lose_the_region(c)
    fail_over(c, copy)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for n, resend in enumerate(receipts):
            new = pool.submit(c.append, "t", [{"id": n, "state": "newer"}], node=1)
            time.sleep(n / 20_000)  # Each key tries another head start.
            send_older(n, {"Turntable-Generation": resend})
            new.result().ok()
    stale = [row["id"] for row in c.rows("t") if row["state"] == "older"]
    expect(not stale, f"the older row has replaced the newer for {len(stale)} of 100 keys")


main(case)
