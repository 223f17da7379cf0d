# needs: readers
"""docs/reference/iceberg.md, "Repeated micro-batches". An exact repeat is acknowledged after its node was killed, though the nodes fill columns
anew and one was renamed. Once a landed row has been erased, nothing shows that a repeat is one. It is then refused until the table allows it."""
import json
import shutil

from _engines_common import attempt, ids, set_properties, spark
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 3", epoch_length="500ms", erase_within="60s")
    c.create("scans", id="long", val="string", _turntable_arrived="timestamptz")
    session, source, checkpoint = spark(c), c.directory / "source", c.directory / "checkpoint"
    source.mkdir()
    (source / "a.json").write_text("\n".join(json.dumps({"id": n}) for n in range(3)))

    def run(name):
        shutil.rmtree(checkpoint / "commits", ignore_errors=True)  # Spark has died after its commit, and before it has noted that.
        rows = session.readStream.schema("id long").json(str(source)).selectExpr("id", f"'a' AS {name}", "timestamp(null) AS _turntable_arrived")
        return attempt(lambda: rows.writeStream.option("checkpointLocation", str(checkpoint)).trigger(availableNow=True).toTable("tt.default.scans").awaitTermination(), whole=True)

    assert not run("val")
    c.kill(c.nodes[0])
    c.start(c.nodes[0])
    assert c.await_ready()
    c.call("PATCH", "/v1/tables/scans/columns/val", {"name": "note"}).ok()
    error = run("note")
    expect(not error and ids(c, "scans") == [0, 1, 2], f"an exact repeat left {ids(c, 'scans')}: {error}")

    deleted = c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.1").ok().json()["version"]
    assert wait_until(lambda: c.call("GET", f"/v1/tables/scans/rows?version={deleted - 1}").status == 410, 180, 1), "the row was not erased"
    error = run("note")
    expect("can't be compared" in (error or ""), f"a repeat of erased rows got: {error}")
    set_properties(c, "scans", {"turntable.allow-inexact-repeats": "true"}).ok()
    error = run("note")
    expect(not error and ids(c, "scans") == [0, 2], f"a repeat that the table allows left {ids(c, 'scans')}: {error}")


main(case)
