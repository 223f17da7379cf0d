# needs: readers
# seconds: 700
"""P160: DuckDB adds 1 to a key's count again and again, while depots set it to 0 under a new name. So each change of the engine's must follow from the
change before it, or it has replaced a write that it had not read. parts/_errands_run.py says what an errand is."""
import collections
from typing import Any

from _engines_common import attempt, duckdb
from _errands_run import Errand, play
from _mixed_clients import in_background
from harness import main

KEYS = 4


def counted_keys(client: Errand) -> None:
    columns = [{"name": name, "type": "long", "required": name == "id"} for name in ("id", "w", "n")]
    client.sure("PUT", "/v1/tables/counts", {"columns": columns, "key": ["id"]}).ok()
    outcomes: collections.Counter[str] = collections.Counter()
    changes: list[Any] = []

    def write(keys: range, pause: float) -> None:
        for _ in client.rounds(pause):
            client.append("counts", [{"id": client.random.choice(keys), "w": next(client.numbers), "n": 0}])

    def update() -> None:
        for _ in client.rounds(0.05):
            error = attempt(lambda: duckdb(client.cluster, url=client.cluster.url(client.any_node()))
                            .execute(f"UPDATE tt.default.counts SET n = n + 1 WHERE id = {client.random.randrange(KEYS)}"))
            outcomes["landed" if not error else "refused" if "409" in error else "failed"] += 1

    def read_changes(after: int) -> int:
        reply = client.sure("GET", f"/v1/tables/counts/rows?after={after}&where=id.lt.{KEYS}").ok()
        changes.extend(reply.lines())
        return int(reply.headers["Turntable-Version"])
    threads = [in_background(write, range(KEYS), 0.1), in_background(write, range(KEYS, 100), 0.01), in_background(update), in_background(update)]
    version = 0
    for _ in client.rounds(0.1):  # before erasure takes them
        version = read_changes(version)
    for thread in threads:
        thread.join()
    last: dict[int, Any] = {}
    for row in changes:
        if row["n"]:
            client.verdict("P160", "update-replaced-a-write", last[row["id"]] == row | {"n": row["n"] - 1}, (last[row["id"]], row))
        last[row["id"]] = row
    print("statements:", dict(outcomes))
    assert outcomes["landed"] and outcomes["refused"], outcomes


main(lambda: play([counted_keys], [], more_flags="--store-latency 10ms"))
