# needs: readers
"""docs/second-region.md: an engine's commits are in the copy, before their checkpoint and after it, and engines read and write the promoted cluster.
That needs no sorted copy, for which no cut waits."""
import time

from _durability_parts import LONG, add_part, keys, lose, start, stop
from _engines_common import arrow, ids, pyiceberg
from _regions import add_mirror, await_copy_of, cli, fail_over, lose_the_region
from harness import Cluster, expect, main, wait_until


def change(c: Cluster, first: int) -> None:
    table = pyiceberg(c).load_table("default.scans")
    table.append(arrow([{"id": n, "val": str(n)} for n in range(first, first + 100)]))
    table.delete(f"id = {first}")


def sorted_copies(c: Cluster) -> list[str]:
    return [key for key in keys(c, "tables/1/data/", "copy") if key.endswith(".sorted.parquet")]


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="1s", file_bytes=16384)
    copy = add_part(c, "copy", "store", 9100)
    add_mirror(c, "mirror", copy, "--interval", "200ms")
    c.create("scans")
    cli(c, "publish", "scans", "--every", "1m", "--keep", "1h")
    cli(c, "sort", "scans", "--by", "val")
    change(c, 0)
    assert wait_until(lambda: sorted_copies(c), 60)
    stop(c)
    start(c, LONG)
    change(c, 100)
    await_copy_of(c, time.time())
    lose_the_region(c)
    c.kill("mirror")
    for key in sorted_copies(c):
        lose(c, key, "copy")

    fail_over(c, copy)
    change(c, 200)
    want = [n for n in range(300) if n % 100]
    by_engine = sorted(pyiceberg(c).load_table("default.scans").scan().to_arrow()["id"].to_pylist())
    expect(ids(c, "scans") == by_engine == want, f"of {len(want)} rows the API has {len(ids(c, 'scans'))}, and PyIceberg {len(by_engine)}")


main(case)
