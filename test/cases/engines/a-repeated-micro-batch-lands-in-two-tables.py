# needs: readers
# takes: 40
"""docs/engines.md: "Each micro-batch lands once, even if Spark repeats it after a restart."

A micro-batch lands, but its answer is lost, and the stream stops. The table is rotated: renamed, and a new one takes its name.
The restarted stream repeats the batch, which lands in the new table too. Named writes and Kafka's batches are looked for in the former table.
The control has no rotation."""
import json

from _engines_common import Proxy, attempt, ids, spark
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    proxy = Proxy(cluster.url())
    session = spark(cluster, url=proxy.url)

    def stream(table, n):
        (source := cluster.directory / f"{table}-source").mkdir(exist_ok=True)
        (source / f"{n}.json").write_text(json.dumps({"id": n}))
        rows = session.readStream.schema("id long").json(str(source))
        query = rows.writeStream.option("checkpointLocation", str(cluster.directory / f"{table}-checkpoint")).toTable(f"tt.default.{table}")
        error = attempt(query.processAllAvailable)
        query.stop()
        return error

    def stop_at_a_lost_answer(table):
        cluster.create(table, id="long")
        assert not stream(table, 1)
        proxy.after = lambda: True
        assert stream(table, 2) and ids(cluster, table) == [1, 2]

    stop_at_a_lost_answer("control")
    assert not stream("control", 3) and ids(cluster, "control") == [1, 2, 3]

    stop_at_a_lost_answer("scans")
    cluster.cli("rename", "scans", "scans_old").check_returncode()
    cluster.create("scans", id="long")
    stream("scans", 3)
    old, new = ids(cluster, "scans_old"), ids(cluster, "scans")
    expect((old + new).count(2) == 1, f"the micro-batch landed in both tables: scans_old has {old}, and scans has {new}")


main(case)
