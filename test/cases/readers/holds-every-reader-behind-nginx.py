# needs: python
"""Promise 3, behind nginx with its defaults and under TLS. The command and the Python client read and follow all of a table, and fail
when its node is killed part-way. curl gets a short answer whole, and is refused a long one."""
import itertools
import subprocess

import pyarrow
import turntable
from _fronts import nginx
from harness import BINARY, Cluster, expect, in_time, main

ROWS, BATCH = 1_000_000, 100_000


def case():
    c = Cluster("--nodes 3 --tls")
    c.create("scans")
    for first in range(0, ROWS, BATCH):
        c.append("scans", "".join(f'{{"id":{i},"val":"parcel-{i:060d}"}}\n' for i in range(first, first + BATCH))).ok()
    url = nginx(c, 2)
    start = lambda *words: subprocess.Popen([BINARY, *words, "--url", url, "--token", c.token, "--retry-for", "2s"], stdout=subprocess.PIPE)
    curl = lambda path: subprocess.run(["curl", "-sS", "--fail-with-body", "-H", f"Authorization: Bearer {c.token}", url + path], check=False, capture_output=True, text=True)
    counts = {"ndjson": lambda out: out.count(b"\n"), "csv": lambda out: out.count(b"\n") - 1, "arrow": lambda out: pyarrow.ipc.open_stream(out).read_all().num_rows}

    for form, count in counts.items():
        read = start("read", "scans", "--format", form)
        rows = count(read.communicate()[0])
        expect((rows, read.returncode) == (ROWS, 0), f"as {form} the command read {rows} rows, and exited with {read.returncode}")
    db = turntable.Client(url, c.token, retry_for=2)
    expect(db.read("scans").num_rows == ROWS and db.rejects("scans") == [], "Python read something else")
    for path in "/v1/tables", "/v1/tokens", "/v1/tables/scans/versions?limit=5", "/v1/tables/scans/rejects", "/v1/tables/scans/rows?limit=20000":
        expect(curl(path).stdout == c.call("GET", path).ok().text, f"curl got something else for {path}")
    long = curl("/v1/tables/scans/rows")
    expect(long.returncode != 0 and "proxy_http_version 1.1" in long.stdout, f"curl exited with {long.returncode} after {long.stdout[:300]}")

    follower, followed = start("read", "scans", "--follow", "--where", "id<0"), db.follow("scans", where=["id.lt.0"])
    for number in -1, -2, -3:
        c.append("scans", [{"id": number}]).ok()
        expect(next(followed)["id"] == number and f'"id":{number}'.encode() in follower.stdout.readline(), "a follower got another row")

    reads = {form: start("read", "scans", "--format", form) for form in counts}
    for read in reads.values():
        read.stdout.read(1)
    c.kill(c.nodes[2])
    for form, read in reads.items():
        rest = read.stdout.read()
        in_time(len(rest) < 65 * ROWS, "a read had ended before the node was killed")
        expect(read.wait() != 0, f"as {form} the command exited with 0 after {len(rest)} bytes")
    expect(follower.wait() != 0, "the command stopped following, and exited with 0")
    try:
        expect(False, f"Python's follower ended after {list(itertools.islice(followed, 1))}")
    except turntable.Unavailable:
        pass


main(case)
