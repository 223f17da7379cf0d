# needs: python
"""Promise 1. After a promotion, three senders send their writes to a keyed table again, at the same time. They share no key, and no new write is made.
But each had had several writes of one key under way. None may be refused. With CONTROL=1 they send one after the other."""
import concurrent.futures
import os
import time

import turntable
from _copies import keyed
from _durability_parts import add_part
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

SENDERS, WRITES, TO_A_KEY = 3, 300, 6


def case() -> None:
    c = Cluster("--nodes 2 --store-latency 10ms")
    copy = add_part(c, "copy", "store", 9100)
    keyed(c, "t", "n:long", key="id:string")
    mirror_once(c, copy)
    writers = [turntable.Client(c.url(s), c.token).writer(keep=300) for s in range(SENDERS)]

    def write(s: int) -> list[int]:
        receipts = []
        for n in range(WRITES):
            receipts.append(writers[s].append("t", [{"id": f"{s} depot {n // TO_A_KEY}", "n": n}, {"id": f"{s} scan {n}", "n": n}]))
            time.sleep(0.002)
        return [receipt.result().version for receipt in receipts]

    def first_versions() -> dict[str, int]:
        """Has for each key the version in which its present row had first landed."""
        return {row["id"]: versions[int(row["id"].split()[0])][row["n"]] for row in c.rows("t")}

    def resend(writer: turntable.Writer) -> str:
        try:
            writer.resend(since)
        except turntable.Refused as refusal:
            return str(refusal)
        return ""

    with concurrent.futures.ThreadPoolExecutor(SENDERS) as pool:
        versions = list(pool.map(write, range(SENDERS)))
    want = first_versions()
    lose_the_region(c)
    since = fail_over(c, copy)["resend_from"]
    with concurrent.futures.ThreadPoolExecutor(1 if os.environ.get("CONTROL") else SENDERS) as pool:
        refusals = set(pool.map(resend, writers)) - {""}
    got = first_versions()
    expect(not refusals and len(got) == len(want), f"{len(want) - len(got)} of {len(want)} keys are missing, and the refusals are {refusals}")
    expect(got == want, f"an older row has won for {sum(got[key] != want[key] for key in want)} keys")


main(case)
