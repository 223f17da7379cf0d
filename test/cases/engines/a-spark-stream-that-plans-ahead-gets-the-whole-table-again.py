# needs: readers
# takes: 60
# seconds: 150
# fails: the stream with asynchronous planning got rows twice
"""docs/engines.md: "Incremental reads and streams get each row once, or fail. A stream fails once its last snapshot is gone".

A Spark stream has a rate limit, and Iceberg's option async-micro-batch-planning-enabled. It is stopped until its snapshot is gone, which takes
5 to 10 minutes by default. Started again, it does not fail. It begins at the oldest snapshot, which is shown as an append of the whole table.
The control lacks the option, and fails."""
from _engines_common import attempt, load, spark
from harness import Cluster, expect, main, wait_until


def case():
    cluster = Cluster("--nodes 1", epoch_length="1500ms")
    session = spark(cluster, "iceberg")

    def run(table, seconds=20):
        folder = cluster.directory / table
        options = {"async-micro-batch-planning-enabled": table == "scans", "streaming-max-rows-per-micro-batch": 1000}
        rows = session.readStream.options(**options).table(f"tt.default.{table}")
        query = rows.writeStream.option("checkpointLocation", f"{folder}/checkpoint").trigger(availableNow=True).start(f"{folder}/rows")
        error = attempt(lambda: query.awaitTermination(seconds))
        query.stop()
        return error, sorted(row.id for row in session.read.parquet(f"{folder}/rows").collect())

    def snapshots():
        return {(table, one["snapshot-id"]) for table in tables for one in load(cluster, table)["metadata"]["snapshots"]}

    # On a busy machine, a session's very first batch takes longer than a run may.
    cluster.create("warm")
    cluster.append("warm", [{"id": 0}]).ok()
    attempt(lambda: run("warm", 60))

    tables = "control", "scans"
    for table in tables:
        cluster.create(table)
        cluster.append(table, [{"id": 1}, {"id": 2}]).ok()
        assert run(table) == (None, [1, 2])
        cluster.append(table, [{"id": 3}]).ok()
        assert run(table) == (None, [1, 2, 3])
    seen = snapshots()
    for table in tables:
        cluster.append(table, [{"id": 4}]).ok()
    assert wait_until(lambda: not seen & snapshots(), 90, 0.5), "the snapshots stayed"

    error, got = run("control")
    assert error and got == [1, 2, 3], (error, got)
    error, got = run("scans")
    expect(len(got) == len(set(got)), f"the stream with asynchronous planning got rows twice: {got}, with the error {error}")


main(case)
