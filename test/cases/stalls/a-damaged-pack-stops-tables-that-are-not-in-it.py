"""docs/recovery.md: "A damaged object fails the reads that need it [...] Other tables go on." Promise 5: a crash needs no operator.
Sixteen tables get one acknowledged write each, in one request. The node is killed, and one bit of one of their packs flips. The catalog never stops, and loses nothing.
The other 114 tables have nothing in that pack, so they must be read and written as before. With CONTROL=1 no bit flips."""
import concurrent.futures
import os
import time

from _durability_parts import get, keys, rot, start
from harness import Cluster, expect, main

TABLES = [f"t{n}" for n in range(1, 131)]
WRITTEN, OTHERS = TABLES[:16], TABLES[16:]


def write_to_all(c, tables, i):
    lines = [line for table in tables for line in ({"_turntable_write": {"table": table, "key": f"key-{i}"}}, {"id": i})]
    assert all(answer["status"] == 200 for answer in c.call("POST", "/v1/writes", lines).ok().lines())


def case():
    c = Cluster("--nodes 1")
    for table in TABLES:
        c.create(table)
    write_to_all(c, OTHERS, 0)
    time.sleep(3)
    for i in range(1, 10):  # The lanes open.
        before = keys(c, "packs/")
        write_to_all(c, WRITTEN, i)
    largest = max((key for key in keys(c, "packs/") if key not in before and "~" in key), key=lambda key: get(c, key).count(b"key-9"))
    print("the pack is", largest)
    c.kill(*c.nodes)
    if not os.environ.get("CONTROL"):
        rot(c, largest)
    start(c)

    def refusal(table):
        deadline = time.monotonic() + 15
        while True:
            read, write = c.call("GET", f"/v1/tables/{table}/rows"), c.append(table, [{"id": 1}], key="after")
            if read.status == write.status == 200:
                return None
            if time.monotonic() > deadline:
                return f"{table}: read {read.status}, write {write.status} {write.text}"
            time.sleep(1)
    stopped = list(filter(None, concurrent.futures.ThreadPoolExecutor(16).map(refusal, OTHERS)))
    expect(not stopped, f"{len(stopped)} tables that have nothing in the damaged pack are stopped, such as {stopped[:1]}")


main(case)
