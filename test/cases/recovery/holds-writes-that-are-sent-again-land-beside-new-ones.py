"""Promise 4. After a promotion, eight senders send a keyed table's writes again, in no order and through two nodes, while new writes of other keys
never stop. Each must land at its first request, and only once."""
import concurrent.futures
import itertools
import random
import threading
import time

from _copies import keyed
from _durability_parts import add_part
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

WRITES = 200


def case() -> None:
    c = Cluster("--nodes 2")
    copy = add_part(c, "copy", "store", 9100)
    keyed(c, "t", "state:string")
    mirror_once(c, copy)

    def send_older(n: int, headers: dict[str, str]):
        return c.append("t", [{"id": n, "state": "older"}], key=f"older-{n}", headers=headers, node=n % 2).ok()

    receipts = [(n, send_older(n, {"Turntable-Resendable": "true"}).json()["resend"]) for n in range(WRITES)]
    random.Random(1).shuffle(receipts)
    lose_the_region(c)
    fail_over(c, copy)
    stop, ids = threading.Event(), itertools.count(WRITES)

    def write_new(node: int) -> list[float]:
        waits = []
        while not stop.is_set():
            began = time.monotonic()
            c.append("t", [{"id": next(ids), "state": "newer"}], node=node).ok()
            waits.append(time.monotonic() - began)
        return waits

    with concurrent.futures.ThreadPoolExecutor(4) as writers, concurrent.futures.ThreadPoolExecutor(8) as senders:
        new, began = [writers.submit(write_new, n % 2) for n in range(4)], time.monotonic()
        try:
            list(senders.map(lambda r: send_older(r[0], {"Turntable-Generation": r[1]}), receipts))
        finally:
            stop.set()
        waits = [wait for writer in new for wait in writer.result()]
    print(f"sent again in {time.monotonic() - began:.1f} s, beside {len(waits)} new writes, of which the slowest took {max(waits):.2f} s")
    found = sorted(row["id"] for row in c.rows("t"))
    expect(found == list(range(WRITES + len(waits))), f"the table has {len(found)} of {WRITES + len(waits)} rows")


main(case)
