# takes: 130
# seconds: 500
"""docs/reference/tables.md: an expiry lands in steps, and leaves a key that is written meanwhile. Each such write made it work out the partitions' starts again,
which takes seconds on a slow store, while it kept new rows back. So writers waited for many seconds, and the rows never expired.
In the second table the writes are late, so the rows that it leaves are still shown, and no start may pass them. CONTROL=1 writes other keys."""
import os
import random
import threading
import time

from _copies import keyed
from _record_ledger_wire import Wire
from harness import Cluster, expect, main, wait_until

KEYS, PIECE, PARTITIONS = 1_200_000, 100_000, list(range(16))


def expire_beside_writes(c: Cluster, table: str, written_at: str) -> None:
    keyed(c, table, "at:timestamptz:required", flags="--newest-by at")
    for first in range(0, KEYS, PIECE):
        lines = "".join(f"{n},2001-01-01T00:00:00Z\n" for n in range(first, first + PIECE))
        c.call("POST", f"/v1/tables/{table}/rows", "id,at\n" + lines, headers={"Content-Type": "text/csv"}).ok()
    stop, waits, written = threading.Event(), [], set[int]()

    def write(node: int) -> None:
        while not stop.wait(0.03):
            ids, began = [n + KEYS * bool(os.environ.get("CONTROL")) for n in random.sample(range(KEYS), 5)], time.monotonic()
            if c.append(table, [{"id": n, "at": written_at} for n in ids], node=node).status == 200:
                written.update(ids)
            waits.append(time.monotonic() - began)

    def expired() -> int:
        return sum(version.get("removed", 0) for version in c.versions(table) if version["kind"] == "expire")

    for writer in (writers := [threading.Thread(target=write, args=(n,), daemon=True) for n in range(3)]):
        writer.start()
    c.call("PATCH", f"/v1/tables/{table}", {"retention": {"column": "at", "keep": "90d"}}).ok()
    has_ended = wait_until(lambda: expired() > KEYS * 0.95, 120, 2)
    stop.set()
    for writer in writers:
        writer.join()
    print(f"{table}: the longest of {len(waits)} writes took {max(waits):.1f} s")
    expect(has_ended, f"after two minutes, {expired()} of {KEYS} keys have expired in {table}")
    expect(max(waits) < 15, f"a write to {table} has waited for {max(waits):.0f} s")
    if written_at > "2001":
        expect(written <= {row["id"] for row in c.rows(table)}, f"{table} has lost keys that were written during the expiry")
    elif not os.environ.get("CONTROL"):
        starts = [start for _, _, start in Wire(c, c.nodes[0], timeout=60).offsets(table, -2, PARTITIONS).values()]
        left = [row["id"] for row in c.rows(table, "?where=at.eq.2001-01-01T00:00:00Z")]  # Each lies at the offset that is its id.
        assert left, "the expiry has left no row"
        expect(max(starts) > 0 and min(starts) <= min(left), f"the partitions start at {starts}, and the first row that is left is at {min(left)}")


def case() -> None:
    c = Cluster("--nodes 3 --store-latency 150ms", epoch_length="2s")
    expire_beside_writes(c, "renewed", "2099-01-01T00:00:00Z")
    expire_beside_writes(c, "late", "2000-01-01T00:00:00Z")


main(case)
