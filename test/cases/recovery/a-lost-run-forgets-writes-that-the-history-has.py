# takes: 60
"""docs/reference/restore.md: a lost "run of the dedup index ... is no loss". docs/recovery.md: `restore` "names each loss", and afterwards
"have producers send their recent writes again. Those that survived are duplicates". docs/guarantees.md: sequences are remembered for ever.

A table with a retention rule has had its first versions trimmed. The store loses the newest compacted runs of its dedup index. `restore --accept-loss` says that
a repeat of a write up to the trimmed version may land again. But it has also forgotten all later writes of that run, whose rows and history
are whole, and their repeats double those rows."""
import collections
import re
import time

from _durability_parts import (
    await_checkpoint,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
    tool,
)
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="24s")
    c.create("scans", id="long", at="timestamptz")
    c.call("PATCH", "/v1/tables/scans", {"retention": {"column": "at", "keep": "24h"}}).ok()
    send = lambda n, year: c.append("scans", [{"id": n, "at": f"{year}-01-01T00:00:00Z"}], headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(n)})
    send(1, 2020).ok()
    old_row = lambda: c.append("scans", [{"id": 0, "at": "2020-01-01T00:00:00Z"}]).ok()
    assert wait_until(lambda: old_row() and c.versions("scans")[0]["version"] > 2, 90, 3)
    versions, earlier = {}, set(keys(c, "tables/1/index/"))
    while not (runs := set(keys(c, "tables/1/index/")) - earlier) or len(versions) < 14:
        n = len(versions) + 2
        versions[n] = send(n, 2099).ok().json()["version"]
        await_checkpoint(c, "scans")
    time.sleep(3)
    stop(c)
    for run in runs:  # one of the producers' numbers, and at most one of keys
        lose(c, run)
    said = must(restore_anyway(c, "--overwrite", "--keep-retention")).said
    warned = max(map(int, re.findall(r"starts after version (\d+), and a repeat of a write up to there", said)), default=0)
    start(c)
    listed = {v["version"] for v in c.versions("scans")}
    again = [n for n, version in versions.items() if version > warned and version in listed and not send(n, 2099).ok().json()["duplicate"]]
    doubled = [n for n, count in collections.Counter(row["id"] for row in c.rows("scans")).items() if n and count > 1]
    assert any(version > warned for version in versions.values())
    expect(not doubled, f"restore warned of repeats up to version {warned}, but {len(again)} writes of the versions {[versions[n] for n in again]} landed again, "
           f"and {len(doubled)} rows are there twice")
    expect(wait_until(lambda: tool(c, "verify").returncode == 0, 90, 2), "verify still fails")


main(case)
