# takes: 6
"""docs/reference/storage.md: a hot table's owner is not its holder, for whose cores every write waits.
A quiet table whose holder is also its owner becomes hot. All nodes must then name one other owner, which must make the
checkpoints. After that one is killed, no row may be lost and no repeat may land."""

import base64
import itertools
import threading

from _core_tools import metric
from harness import *


def roles(cluster: Cluster, node: int | str) -> dict[str, tuple[str, str]]:
    return {
        t["name"]: (t.get("owner"), t.get("holder"))
        for t in cluster.call("GET", "/v1/status", node=node).ok().json()["tables"]
    }


def case() -> str:
    cluster = Cluster()
    for n in range(16):
        cluster.create(f"t{n}")
        cluster.append(f"t{n}", [{"id": -1}]).ok()
    assert wait_until(
        lambda: sum(all(both) for both in roles(cluster, 0).values()) == 16, 60
    )
    shared = [
        name for name, (owner, holder) in roles(cluster, 0).items() if owner == holder
    ]
    in_time(shared, "no table's holder is its owner")
    table, numbers, landed, done = shared[0], itertools.count(), [], threading.Event()
    value = base64.b64encode(os.urandom(300_000)).decode()

    def send(n: int, node: int | str) -> Reply:
        return cluster.append(table, [{"id": n, "val": value}], key=f"k{n}", node=node)

    def write() -> None:
        while not done.wait(0.1):
            n = next(numbers)
            while send(n, n).status != 200 and cluster.process.poll() is None:
                time.sleep(0.1)
            landed.append(n)

    def owners() -> set[str]:
        return {
            None if owner == holder else owner
            for owner, holder in (roles(cluster, node)[table] for node in cluster.nodes)
        }

    writers = [threading.Thread(target=write, daemon=True) for _ in range(4)]
    for writer in writers:
        writer.start()
    deadline = time.monotonic() + 60
    while len(named := owners()) > 1 or None in named:
        expect(
            time.monotonic() < deadline,
            f"after {len(landed) * len(value) >> 20} MiB, the owners are {named}, where None is the holder",
        )
        time.sleep(0.2)
    owner = named.pop()
    before = metric(cluster, "turntable_checkpoints_total", owner)
    expect(
        wait_until(
            lambda: metric(cluster, "turntable_checkpoints_total", owner) > before, 60
        ),
        f"{owner} makes no checkpoint",
    )
    done.set()
    for writer in writers:
        writer.join()
    cluster.kill(owner)
    other = next(node for node in cluster.nodes if node != owner)
    for n in landed[:3] + landed[-3:]:
        expect(
            wait_until(lambda n=n: send(n, other).status == 200, 60),
            "a repeat gets no answer",
        )
    ids = sorted(row["id"] for row in cluster.rows(table, "?columns=id", node=other))
    expect(
        ids == [-1, *sorted(landed)],
        f"{len(landed) + 1} rows were acknowledged, and the table has {len(ids)}",
    )
    return f"{owner} took over within {len(landed)} writes"


main(case)
