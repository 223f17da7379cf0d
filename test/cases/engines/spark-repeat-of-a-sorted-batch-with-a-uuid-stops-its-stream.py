# needs: readers
"""docs/engines.md: a stream with a `uuid()` goes on after a crash once its table allows inexact repeats. A node that guessed from a sample of 512 rows
refused a sorted batch at every restart, since its `depot` did not vary in those. The control has the same rows in another order."""
import json
import shutil

from _engines_common import repeat_inexactly, spark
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
        return repeat_inexactly(c, table, run)
    depots = [f"D{n % 3}" for n in range(1800)]
    assert not repeat("mixed", depots)
    error = repeat("sorted", sorted(depots))
    expect(not error and len(c.rows("sorted")) == len(depots), f"a true repeat fails at two restarts, or lands again: {error}")


main(case)
