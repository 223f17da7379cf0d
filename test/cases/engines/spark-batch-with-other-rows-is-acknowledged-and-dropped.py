# needs: readers
"""Promise 1, and docs/engines.md: "Each micro-batch lands once". A Spark stream copies files into a table. Its checkpoint folder is put back from a copy that lacks
the last batch, and a further file arrives. Spark plans that batch anew, with both files. Its commit gets 200 and adds nothing, so the new file's row never lands.
A refusal, as of any other body under a used name, would be right. With CONTROL=1 the folder is left alone."""
import os
import shutil

from _engines_common import attempt, ids, spark
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("t", id="long")
    session, files, place, copy = spark(c), c.directory / "files", c.directory / "place", c.directory / "copy"
    files.mkdir()

    def arrives(n):
        (files / f"{n}.json").write_text(f'{{"id": {n}}}\n')
        session.readStream.schema("id long").json(str(files)).writeStream.option("checkpointLocation", str(place)).trigger(once=True).toTable("tt.default.t").awaitTermination()

    arrives(1)
    shutil.copytree(place, copy)
    arrives(2)
    assert ids(c, "t") == [1, 2]
    if not os.environ.get("CONTROL"):
        shutil.rmtree(place), copy.rename(place)
    if error := attempt(lambda: (arrives(3), arrives(4))):
        return f"the stream fails: {error}"
    expect(ids(c, "t") == [1, 2, 3, 4], f"the stream reported success for the ids 1 to 4, and the table has {ids(c, 't')}")


main(case)
