# takes: 40
"""docs/guarantees.md: "No input crashes a node". docs/reference/limits.md: only two bodies that are mostly nulls are parsed at once.
But a body's values are reckoned as its lines times the table's width, which leaves out the entries of lists. Each write here is one row of 3 KB, whose list
has 1,000 structs of 990 null fields: just within "one row's lists and maps may hold 1,048,576 values". Such a write takes no place, so all are parsed at once,
in 10 MB or more each. One request of 9 MB to /v1/writes, from an append token, takes a node of 1 GiB to several times that.

The control sends the same objects as the rows of a flat table with those columns."""
import collections
import concurrent.futures
import json
import os
import time

from harness import Cluster, expect, main

FIELDS, ENTRIES, WRITES, MEMORY_MIB = [f"f{i}" for i in range(990)], [{}] * 1000, 3000, 1024


def peak(columns, rows, tries):
    c = Cluster("--nodes 1")
    node, seen = c.nodes[0], 0
    c.create("t", **columns)
    token = c.new_token("depot", "append", tables=["t"])
    write = "".join(json.dumps(line, separators=",:") + "\n" for line in [{"_turntable_write": {"table": "t"}}, *rows])
    for _ in range(tries):  # Now and then an early 429 refuses all the rest of a request.
        sent = concurrent.futures.ThreadPoolExecutor().submit(c.call, "POST", "/v1/writes", write * WRITES, token=token, headers={"Content-Type": "application/x-ndjson"}, timeout=60)
        while not sent.done() and c.is_running(node):
            if (seen := c.peak_mib(node)) > 2 * MEMORY_MIB:
                c.kill(node)  # as its container would have done long ago
            time.sleep(0.02)
        answer = sent.result()
        print(f"a request of {len(write) * WRITES} bytes: a peak of {seen} MiB, and", collections.Counter(line["status"] for line in answer.lines()) if answer.status == 200 else answer)
        if seen > 1.1 * MEMORY_MIB:
            break
    c.down()
    return seen


def case():
    os.environ["GOMAXPROCS"] = "4"
    assert peak(dict.fromkeys(FIELDS, "long"), ENTRIES, 1) <= MEMORY_MIB
    most = peak({"items": f"list<struct<{','.join(f'{name}:long' for name in FIELDS)}>>"}, [{"items": ENTRIES}], 5)
    expect(most <= 1.1 * MEMORY_MIB, f"one request took a node of {MEMORY_MIB} MiB to {most} MiB")


main(case)
