# needs: readers
# takes: 40
"""docs/engines.md: "Each micro-batch lands once, even if Spark repeats it after a restart." docs/operating.md: "Until step 5 you can go back in the same way."

Before `finish-upgrade`, a micro-batch lands through a node of this release, and its answer is lost. The last release is put back. If this one has stored a new
kind of digest, that one takes Spark's repeat for another write, and the stream fails at each start. With CONTROL=1 the node only restarts."""
import json
import os

from _engines_common import Proxy, attempt, ids, spark
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main


def case():
    last = build("4b71e2c3")
    c = Cluster("--nodes 1")
    c.create("scans", id="long")
    assert restart(c, "node-1", THIS)
    proxy = Proxy(c.url())
    session = spark(c, url=proxy.url)
    (source := c.directory / "source").mkdir()

    def stream(n):
        (source / f"{n}.json").write_text(json.dumps({"id": n}))
        rows = session.readStream.schema("id long").json(str(source))
        query = rows.writeStream.option("checkpointLocation", str(c.directory / "checkpoint")).toTable("tt.default.scans")
        error = attempt(query.processAllAvailable)
        query.stop()
        return error

    assert not stream(1)
    proxy.after = lambda: True
    assert stream(2) and ids(c, "scans") == [1, 2]
    assert restart(c, "node-1", THIS if os.environ.get("CONTROL") else last)
    errors = [stream(3), stream(4)]
    expect(not all(errors), f"the last release refuses the repeat of a micro-batch at each start of the stream, with {proxy.answers[2:]}: {errors[-1]}")
    expect(ids(c, "scans") == [1, 2, 3, 4], f"the table has {ids(c, 'scans')}")


main(case)
