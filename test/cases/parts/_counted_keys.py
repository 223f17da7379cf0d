"""An errand in which DuckDB updates keys beside depots' writes, and each change is judged by the one before it."""
import collections
import concurrent.futures
import threading
import time
from typing import Any, NamedTuple

from _engines_common import attempt, duckdb
from _errands_run import EPOCH, Errand
from _mixed_clients import UNSURE, in_background, now
from harness import wait_until

KEYS = 4
ROWS = f"/v1/tables/counts/rows?where=id.lt.{KEYS}"
PERIOD = 6 * EPOCH  # of erasure, with the errands' deadline. A replaced row stays for at least that long.


class Place(NamedTuple):
    """The version through which the changes have been read, and when that read was sent."""
    version: int
    asked: float


def counted_keys(client: Errand, period: float = PERIOD) -> None:
    columns = [{"name": name, "type": "long", "required": name == "id"} for name in ("id", "w", "n")]
    client.sure("PUT", "/v1/tables/counts", {"columns": columns, "key": ["id"]}).ok()
    outcomes: collections.Counter[str] = collections.Counter()
    last: dict[int, Any] = {}
    gaps: list[float] = []
    updated: list[int] = []  # each statement's count of rows, which is 0 before its key's first write
    place, moving = Place(0, now()), threading.Lock()

    def write(keys: range, pause: float) -> None:
        for _ in client.rounds(pause):
            client.append("counts", [{"id": client.random.choice(keys), "w": next(client.numbers), "n": 0}])

    def update() -> None:
        for _ in client.rounds(0.05):
            error = attempt(lambda: updated.extend(duckdb(client.cluster, url=client.cluster.url(client.any_node()))
                            .execute(f"UPDATE tt.default.counts SET n = n + 1 WHERE id = {client.random.randrange(KEYS)}").fetchone()))
            outcomes["landed" if not error else "refused" if "409" in error else "failed"] += 1

    def judge(changes: list[Any]) -> None:
        for row in changes:
            if row["n"]:
                client.verdict("P160", "update-replaced-a-write", last[row["id"]] == row | {"n": row["n"] - 1}, (last[row["id"]], row))
                outcomes["judged"] += 1
            last[row["id"]] = row

    def read(node: str) -> bool:
        """Returns whether its answer has been taken."""
        nonlocal place
        start, began = place, now()
        reply = client.cluster.call("GET", f"{ROWS}&after={start.version}", node=node, timeout=5)
        if erased := reply.status == 410:
            behind = now() - start.asked
            client.verdict("P144", "changes-erased-early", behind >= period, f"{behind:.1f} s behind: {reply.text}")
            began, reply = now(), client.cluster.call("GET", ROWS, node=node, timeout=5)
        if reply.status in (*UNSURE, 429, 503):
            return False
        rows = reply.ok().lines()
        with moving:
            if place is not start:
                return False
            place = Place(int(reply.headers["Turntable-Version"]), began)
            if erased:
                gaps.append(round(now() - start.asked, 1))
                last.clear()
                last.update({row["id"]: row for row in rows})
            else:
                judge(rows)
            return True

    def keep_reading(node: str) -> None:
        """Each node has a reader, and the first answer moves them all on. So a fault of one node does not hold them until erasure has taken the changes."""
        while any(thread.is_alive() for thread in threads):
            read(node)
            time.sleep(client.random.expovariate(10 / len(client.cluster.nodes)))

    threads = [in_background(write, range(KEYS), 0.1), in_background(write, range(KEYS, 100), 0.01), in_background(update), in_background(update)]
    with concurrent.futures.ThreadPoolExecutor(len(client.cluster.nodes)) as readers:
        list(readers.map(keep_reading, client.cluster.nodes))
    assert wait_until(lambda: read(client.any_node()), 60), "the last changes could not be read"
    client.verdict("P144", "update-not-among-the-changes", gaps or outcomes["judged"] >= sum(updated), (outcomes, updated))
    print("statements:", dict(outcomes), "rows updated:", sum(updated), "seconds of changes that were erased unread:", gaps)
    assert outcomes["landed"] and outcomes["refused"], outcomes
    assert outcomes["judged"] and sum(gaps) < (client.run.until - client.run.begin) / 4, f"too little was judged: {outcomes}, {gaps}"
