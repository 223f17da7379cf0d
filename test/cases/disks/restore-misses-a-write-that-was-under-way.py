"""docs/recovery.md: a restore that would lose something names it, and changes nothing. The page admits this one gap.
A write's pack is stored before the backup, but the store's answer is held up, so it is acknowledged only afterwards. No other write follows."""
import concurrent.futures
import _durability_parts
from _durability_parts import *
from harness import *


def case():
    c, stored, taken = Cluster("--nodes 1"), threading.Event(), threading.Event()
    send = _durability_parts.s3

    def answers_late(cluster, method, path, body=b"", *rest, **options):
        answer = send(cluster, method, path, body, *rest, **options)
        if method == "PUT" and "/packs/" in path and body:
            stored.set()
            taken.wait(20)
        return answer
    c.create("t")
    stop(c)
    Proxy(c)
    start(c)
    _durability_parts.s3 = answers_late
    with concurrent.futures.ThreadPoolExecutor() as pool:
        written = pool.submit(write, c, "t", 1)
        assert stored.wait(20)
        must(tool(c, "backup", "b"))
        taken.set()
        written.result()
    stop(c)
    lose_catalog(c)
    if tool(c, "restore", "b").returncode == 0:
        start(c)
        expect(ids(c, "t") == [1], f"the write was acknowledged; restore exited 0, and a read returns {ids(c, 't')}")


main(case)
