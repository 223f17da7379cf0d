# needs: kafka
# takes: 40
"""docs/tables.md: a copy that is built from a keyed table's changes is right. A consumer, a follower and a reader with `after` each keep one, while keys are
written, deleted by many clients at once, and expire, and a node is killed. One table is written over HTTP and one through Kafka.
No tombstone may take a row that came after its delete or expiry had looked, so each key's last write, which is young and matches no delete, must be there."""
import concurrent.futures
import json
import random
import threading
from typing import Any

from _copies import Consumer, Follower, keyed, produce, wrong_keys
from _removal_common import ago
from harness import Cluster, expect, main, wait_until

KEYS, OLD = 400, 100 * 86400


class Poller:
    """Reads the changes since its last read."""
    error = None

    def __init__(self, c: Cluster, table: str) -> None:
        self.c, self.table, self.version = c, table, 0
        self.lines: list[Any] = []

    def changes(self) -> list[Any]:
        head = self.c.versions(self.table)[-1]["version"]
        self.lines, self.version = self.lines + self.c.rows(self.table, f"?after={self.version}&version={head}"), head
        return self.lines


def play(c: Cluster, table: str) -> None:
    def write(keys: Any, state: str, age: int) -> None:
        rows = [{"id": key, "state": state, "at": ago(age)} for key in keys]
        if table == "by_kafka":
            assert len(produce(c, table, *[(f"P{row['id']}", json.dumps(row)) for row in rows])) == len(rows)
        else:
            c.append(table, rows).ok()

    def check(when: str) -> None:
        for reader in readers:
            wrong = wrong_keys(c, table, reader)
            expect(not wrong and not reader.error, f"{when}, the {type(reader).__name__} of {table} has the error {reader.error} and the wrong keys {wrong}")

    keyed(c, table, "state:string", "at:timestamptz")
    write(range(KEYS), "old", OLD)
    write(range(KEYS, 2 * KEYS), "lost", 0)
    readers = [Consumer(c, table).to_the_end(), Follower(c, table), Poller(c, table)]
    check("at first")

    rewritten = random.sample(range(2 * KEYS), KEYS)
    writer = threading.Thread(target=lambda: [write(rewritten[n:n + 10], "found", 0) for n in range(0, KEYS, 10)])
    writer.start()
    c.call("PATCH", f"/v1/tables/{table}", {"retention": {"column": "at", "keep": "90d"}}).ok()
    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        answers = list(pool.map(lambda n: c.call("DELETE", f"/v1/tables/{table}/rows?where=state.eq.lost&where=id.lt.{KEYS + 10 * n}"), range(1, 41)))
    expect({answer.status for answer in answers} == {200}, f"deletes beside each other got {[answer.text for answer in answers if answer.status != 200]}")
    writer.join()
    assert wait_until(lambda: not c.rows(table, "?where=state.eq.old"), 60), "nothing has expired"
    expect(sorted(row["id"] for row in c.rows(table)) == sorted(rewritten), f"{table} does not have just the keys that were written again")
    check("after deletes and expiries")

    c.kill(c.nodes[2])
    assert wait_until(lambda: c.call("DELETE", f"/v1/tables/{table}/rows?where=id.lt.{KEYS}").status == 200, 30)
    check("after a node was killed")
    c.start(c.nodes[2])
    assert c.await_ready()
    if table == "by_kafka":
        removals = [key for key, value in readers[0].records if "_turntable_deleted" in json.loads(value)]
        expect(removals and all(key.startswith(b"P") for key in removals), f"tombstones lack their records' keys: {removals[:3]}")


def case() -> None:
    c = Cluster("--nodes 3", epoch_length="1s")
    play(c, "by_http")
    play(c, "by_kafka")
    expect((done := c.cli("verify")).returncode == 0, done.stdout + done.stderr)


main(case)
