# needs: readers
"""docs/reference/iceberg.md: a repeated micro-batch gets 400 only if it has "other values in every column and field that varies among" its rows.
Here `depot` varies and is the same in the repeat, but the source is sorted, so it does not vary in the first 512 rows, which alone are sampled. The stream fails at every restart.
The control has the same rows in another order."""
import json
import shutil

from _engines_common import attempt, spark
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    session = spark(c)

    def repeat(table, depots):
        c.create(table, id="string", depot="string")
        source, checkpoint = c.directory / f"{table}-source", c.directory / f"{table}-checkpoint"
        source.mkdir()
        (source / "a.json").write_text("\n".join(json.dumps({"depot": depot}) for depot in depots))

        def run():
            rows = session.readStream.schema("depot string").json(str(source)).selectExpr("uuid() AS id", "*")
            rows.writeStream.option("checkpointLocation", str(checkpoint)).trigger(availableNow=True).toTable(f"tt.default.{table}").awaitTermination()
        run()
        shutil.rmtree(checkpoint / "commits")  # Spark dies after the commit, and before it has noted that.
        return attempt(run) and attempt(run)
    depots = [f"D{n % 3}" for n in range(1800)]
    assert not repeat("mixed", depots)
    error = repeat("sorted", sorted(depots))
    expect(not error, f"a true repeat fails at two restarts: {error}")


main(case)
