# fails: the command said: turntable: gave up
# takes: 100
# seconds: 400
"""docs/reference/tables.md: a delete's search can take minutes, and the command waits for ten. A read that has begun is waited for while its node is healthy.
A search for one row takes about a minute. The node sends no headers before its first 32 KiB of rows, so to a client a busy node looks like a silent one.
`turntable read`, and the count with which `turntable delete` begins, give up after 10 and 20 s and start again from nothing, though a plain GET gets the row.
To keep the table small, the search has 60 filters. The control's table has 200,000 rows."""
import concurrent.futures
import os
import time

from harness import Cluster, expect, main, wait_until

WRITES, ROWS = (1, 200_000) if os.environ.get("CONTROL") else (15, 4_000_000)
OTHERS = [f"m{n}" for n in range(58)] + ["a", "z"]


def case():
    c = Cluster("--nodes 1")
    c.create("scans", status="string")
    for body in [b"status\n" + b"a\nz\n" * (ROWS // 2)] * WRITES + [b"status\nlost\n"]:
        assert wait_until(lambda body=body: c.call("POST", "/v1/tables/scans/rows", body, headers={"Content-Type": "text/csv"}).status == 200, 60)
    where = [word for other in OTHERS for word in ("--where", f"status!={other}")]

    def timed(work):
        began = time.monotonic()
        return work(), time.monotonic() - began

    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        plain = pool.submit(timed, lambda: c.rows("scans", "?" + "&".join(f"where=status.ne.{other}" for other in OTHERS), timeout=300))
        read = pool.submit(timed, lambda: c.cli("read", "scans", *where, timeout=300))
        delete = pool.submit(timed, lambda: c.cli("delete", "scans", *where, stdin="no\n", timeout=300))
    assert plain.result()[0] == [{"status": "lost"}]
    for name, (done, took) in {"read": read.result(), "delete": delete.result()}.items():
        print(f"{name}, after {took:.0f} s:", (done.stdout + done.stderr).strip()[:200])
    counted = "Delete 1 of" in delete.result()[0].stdout + delete.result()[0].stderr
    expect("lost" in read.result()[0].stdout and counted,
           f"a GET found the row in {plain.result()[1]:.0f} s, but the command said: {(read.result()[0].stderr or delete.result()[0].stderr)[:200]}")


main(case)
