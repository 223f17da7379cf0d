# takes: 60
"""docs/reference/kafka.md: to leave out a keyed table's deleted rows, a consumer that is far behind "waits longer for its first record".
If the delete lands while the node has a consumer behind, or had one in the last five minutes, the node instead reads all the deleted keys again
for every few megabytes that it delivers. So the time to catch up is the product of the backlog and the delete.

The deleted rows are all from before the consumer's position. With CONTROL=1 the node restarts after the delete, and then reads their keys once."""
import os
import pathlib
import time

from _kafka_wire import Wire
from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main, wait_until

OLD, NEW = 1_500_000, 4000


def case():
    c = Cluster("--nodes 1", epoch_length="2s")
    create_keyed(c, "t", "note")
    for first in range(0, OLD, 250_000):
        c.append("t", "".join(f'{{"id":{i},"at":1}}\n' for i in range(first, first + 250_000))).ok()
    for first in range(OLD, OLD + NEW, 100):
        last = c.append("t", [{"id": i, "at": 2, "note": "x" * 100_000} for i in range(first, first + 100)]).ok().json()["version"]
    assert wait_until(lambda: any(v["kind"] == "checkpoint" and v["version"] > last for v in c.versions("t")), 60)

    def cpu_seconds():
        return sum(map(int, pathlib.Path(f"/proc/{c.parts['node-1']['pid']}/stat").read_text().split()[13:15])) / 100

    def catch_up(most):
        """Returns how many records it got, and the node's CPU time, and gives up once that is over most."""
        time.sleep(5)
        wire, offsets, got, began = Wire(c), dict.fromkeys(range(16), OLD), 0, cpu_seconds()
        while got < NEW and cpu_seconds() - began < most:
            for partition, (_, _, records, offset) in wire.fetch("t", offsets).items():
                offsets[partition], got = offset, got + sum(record[0] < OLD + NEW for record in records)  # The tombstones follow.
        return got, cpu_seconds() - began

    got, before = catch_up(60)
    assert got == NEW
    assert delete(c, "t", "at.eq.1")["rows"] == OLD
    if os.environ.get("CONTROL"):
        c.down()
        c.up()
    got, after = catch_up(5 * before + 10)
    print(got, before, after)
    expect(got == NEW, f"after a large delete, the same records took {after:.0f} s of CPU for {got} of {NEW}, and before it {before:.1f} s for all")


main(case)
