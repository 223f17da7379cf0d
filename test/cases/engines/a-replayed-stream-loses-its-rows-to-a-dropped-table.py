# needs: readers
# takes: 30
"""Promise 1: a write that is acknowledged appears in a table version.

A table is dropped and made anew, and its stream is replayed from an earlier copy of its checkpoint, to fill it again. Each replayed micro-batch
must land, or be refused as a producer's write over HTTP would be. They are found in the dropped table and acknowledged, so no table that can
be read has their rows. In the control, the stream starts with a new checkpoint."""
import json
import shutil

from _engines_common import attempt, ids, spark
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    session = spark(cluster)
    (source := cluster.directory / "source").mkdir()

    def stream(checkpoint, n):
        (source / f"{n}.json").write_text(json.dumps({"id": n}))
        rows = session.readStream.schema("id long").option("maxFilesPerTrigger", 1).json(str(source))
        query = rows.writeStream.option("checkpointLocation", str(cluster.directory / checkpoint)).toTable("tt.default.scans")
        error = attempt(query.processAllAvailable)
        query.stop()
        return error

    def make_anew():
        cluster.call("DELETE", "/v1/tables/scans").ok()
        cluster.create("scans", id="long")

    cluster.create("scans", id="long")
    assert not stream("first", 1)
    shutil.copytree(cluster.directory / "first", cluster.directory / "copy")
    assert not stream("first", 2) and not stream("first", 3) and ids(cluster, "scans") == [1, 2, 3]
    make_anew()
    error, got = stream("copy", 4), ids(cluster, "scans")
    make_anew()
    assert not stream("control", 5) and ids(cluster, "scans") == [1, 2, 3, 4, 5]
    expect(error or got == [2, 3, 4], f"the replay was acknowledged, but the new table has {got}, and not [2, 3, 4]")


main(case)
