# takes: 90
"""docs/reference/restore.md: a lost run of the dedup index "that reaches back beyond a trimmed history costs the names of the trimmed writes",
and `restore` says that their repeats "may land again". docs/reference/storage.md: a run is rebuilt, and that "needs no operator".

A table with a retention rule has had 540,000 numbered writes, so its index has two final runs. The store loses the first, and `restore --accept-loss` gives it up.
The second run still lists the first one's numbers. A write with such a number then gets 503 or 504 for ever, and the node tries without end to rebuild the sound run.
`verify` passes, and another restore finds nothing to give up. With CONTROL=1 the store loses the second run instead."""
import os
import re
import threading
import time

from _durability_parts import lose, must, restore_anyway, s3, start, stop, tool
from harness import Cluster, expect, main, wait_until

WRITES, AT_ONCE = 540_000, 5000


def final_runs(c):
    listing = s3(c, "GET", "/turntable?list-type=2&prefix=tables/1/index/")[1].decode()
    return [key for key, size in re.findall("<Key>(.*?)</Key>.*?<Size>(.*?)</Size>", listing) if int(size) > 12_000_000]


def row(n):
    return f'{{"id":{n},"at":"2020-01-01T00:00:00Z"}}\n'


def case():
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="24s", memory=2 << 30)
    c.create("scans", id="long", at="timestamptz")
    c.call("PATCH", "/v1/tables/scans", {"retention": {"column": "at", "keep": "24h"}}).ok()
    send = lambda n: c.append("scans", row(n), headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(n)})
    written = 0
    while written < WRITES or len(final_runs(c)) < 2:
        left, written = list(range(written + 1, written + 1 + AT_ONCE)), written + AT_ONCE
        while left:
            body = "".join(f'{{"_turntable_write":{{"table":"scans","producer":"depot","sequence":{n}}}}}\n{row(n)}' for n in left)
            reply = c.call("POST", "/v1/writes", body, headers={"Content-Type": "application/x-ndjson"})
            if reply.status == 200:
                left = [n for n, line in zip(left, reply.lines()) if line["status"] != 200]
    last = c.versions("scans")[-1]["version"]
    assert wait_until(lambda: c.append("scans", row(0)).ok() and c.versions("scans")[0]["version"] > last and len(final_runs(c)) == 2, 120, 3)
    stop(c)
    control = bool(os.environ.get("CONTROL"))
    lose(c, final_runs(c)[control])
    must(restore_anyway(c, "--overwrite", "--keep-retention"))
    start(c)

    repeat, answers = 400_000 if control else 5, []
    resending = threading.Thread(target=lambda: answers.extend(send(repeat).status for _ in range(2)))
    resending.start()
    time.sleep(1)
    began = time.monotonic()
    print("a new write meanwhile:", send(written + 1).status, f"after {time.monotonic() - began:.1f} s")
    resending.join()
    sound = tool(c, "verify").returncode == 0
    expect(200 in answers, f"a write whose name the restore gave up gets {answers}. The node has begun {c.log('node-1').count('rebuilding runs')} rebuilds of a sound run, "
           f"and verify {'passes' if sound else 'fails'}")


main(case)
