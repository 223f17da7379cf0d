# needs: readers
# takes: 25
# seconds: 90
"""docs/reference/iceberg.md: "With `stream-from-timestamp`, a stream gets just the rows from that time on."

The first snapshot after the stream's time is a `delete`, which adds every file of the table anew. With a rate limit and Iceberg's option
async-micro-batch-planning-enabled, Spark delivers those files: the table's older rows, the deleted one too. The control lacks the option."""
import time

from _engines_common import attempt, load, spark
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    session = spark(cluster, "iceberg")

    def streamed(table, plans_ahead):
        cluster.create(table)
        cluster.append(table, [{"id": 1, "val": "old"}, {"id": 2, "val": "deleted"}]).ok()
        load(cluster, table)
        time.sleep(1)
        got, options = [], {"async-micro-batch-planning-enabled": plans_ahead, "streaming-max-rows-per-micro-batch": 1000,
                            "streaming-skip-delete-snapshots": True, "stream-from-timestamp": int(time.time() * 1000)}
        time.sleep(1)
        cluster.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.2").ok()
        load(cluster, table)
        cluster.append(table, [{"id": 3, "val": "new"}]).ok()

        rows = session.readStream.options(**options).table(f"tt.default.{table}")
        sink = rows.writeStream.foreachBatch(lambda batch, _: got.extend(row.val for row in batch.collect()))
        query = sink.option("checkpointLocation", str(cluster.directory / table)).trigger(availableNow=True).start()
        print(table, attempt(lambda: query.awaitTermination(20)), got)
        query.stop()
        return got

    assert streamed("control", plans_ahead=False) == ["new"]
    got = streamed("scans", plans_ahead=True)
    expect(set(got) <= {"new"}, f"the stream with asynchronous planning got rows from before its time: {got}")


main(case)
