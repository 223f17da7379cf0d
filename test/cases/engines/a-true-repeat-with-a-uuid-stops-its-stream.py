# needs: readers
"""docs/engines.md: "Each micro-batch lands once, even if Spark repeats it after a restart".
A stream gives 20 events from 3 depots an id by uuid(). Spark dies after the commit and before noting it, which the case plays by removing that note, as test_sinks.py does.
The repeat has the very same source rows, but other ids. It must be refused with advice, and go on once that is followed, so that later rows land."""
import json
import shutil

from _engines_common import repeat_inexactly, spark
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans", id="string", depot="string", status="string")
    session, source, checkpoint = spark(c), c.directory / "source", c.directory / "checkpoint"
    source.mkdir()

    def feed(name):
        (source / name).write_text("\n".join(json.dumps({"depot": f"D{n % 3}", "status": ["in", "out"][n % 2]}) for n in range(20)))

    def run():
        rows = session.readStream.schema("depot string, status string").json(str(source)).selectExpr("uuid() AS id", "*")
        rows.writeStream.option("checkpointLocation", str(checkpoint)).trigger(availableNow=True).toTable("tt.default.scans").awaitTermination()
    feed("a.json")
    run()
    shutil.rmtree(checkpoint / "commits")
    feed("b.json")
    error = repeat_inexactly(c, "scans", run)
    expect(not error and len(c.rows("scans")) == 40, f"after two restarts the table has {len(c.rows('scans'))} of 40 rows: {error}")


main(case)
