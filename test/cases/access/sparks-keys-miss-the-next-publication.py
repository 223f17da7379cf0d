# needs: readers
# takes: 30
"""docs/engines.md: an engine is given keys "that can read that table's files". Spark, with its default cache, streams from /iceberg/published.
The stream refreshes the table, which keeps its first keys. Those open only the metadata file of the first load, so after the next publication
the session's queries of snapshots, history, refs and partitions get 403. CONTROL=1 turns the cache off."""
import os

from _engines_common import attempt, spark
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="1s")
    c.create("scans")
    c.append("scans", [{"id": 0}]).ok()
    c.call("PATCH", "/v1/tables/scans", {"publish": {"every": "2s", "keep": "1h"}}).ok()
    c.token = c.new_token("analyst", "write", tables=["scans"])
    session = spark(c, "iceberg/published", cached=not os.environ.get("CONTROL"))
    assert wait_until(lambda: c.call("GET", "/iceberg/published/v1/namespaces/default/tables/scans").status == 200, 30)
    session.readStream.table("tt.default.scans").writeStream.format("memory").queryName("got").option("checkpointLocation", str(c.directory / "stream")).trigger(processingTime="1 second").start()
    c.append("scans", [{"id": 1}]).ok()
    assert wait_until(lambda: session.table("got").count() == 2, 60)
    errors = {name: error for name in ("snapshots", "history", "refs", "partitions") if (error := attempt(lambda name=name: session.table(f"tt.default.scans.{name}").collect()))}
    expect(not errors, f"queries of {list(errors)} failed: {list(errors.values())[:1]}")


main(case)
