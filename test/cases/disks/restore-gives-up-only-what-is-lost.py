# needs: readers
"""docs/recovery.md: with --accept-loss a restore keeps every row that still has a copy, and the table works again.
A table with deleted rows loses a data file, an earlier manifest and a pack. Afterwards nodes compact, delete and collect garbage, and an engine reads it."""
from _durability_parts import *
from _engines_common import pyiceberg
from harness import *


def case():
    c, files = Cluster(epoch_length=SHORT), []
    c.create("t")
    for first in (0, 10, 20):
        c.append("t", [{"id": i} for i in range(first, first + 10)]).ok()
        c.call("DELETE", f"/v1/tables/t/rows?where=id.eq.{first + 1}").ok()
        await_checkpoint(c, "t")
        files += set(keys(c, "tables/1/data/")) - set(files)
    stop(c)
    for key in keys(c, "packs/"):  # Garbage collection may not have got to them, and a restore would make the file again.
        lose(c, key)
    start(c, LONG)
    write(c, "t", 30)
    before = keys(c, "packs/")
    time.sleep(1)
    write(c, "t", 31)
    packs = set(keys(c, "packs/")) - set(before)
    time.sleep(1)
    write(c, "t", 32)
    stop(c)
    assert len(files) == 3
    for key in [files[1], keys(c, "tables/1/manifests/")[0], *packs]:
        lose(c, key)
    expect(tool(c, "restore", "--overwrite").returncode != 0, "the restore was not refused")
    must(tool(c, "restore", "--overwrite", "--accept-loss"))
    start(c, SHORT)
    want = [i for i in [*range(10), *range(20, 31), 32] if i not in (1, 21)]
    expect(ids(c, "t") == want, f"the table has {ids(c, 't')}")
    for i in [31, *range(40, 50)]:
        write(c, "t", i)
        await_checkpoint(c, "t")
    c.call("DELETE", "/v1/tables/t/rows?where=id.eq.22").ok()
    want = [i for i in want if i != 22] + [31, *range(40, 50)]
    seen = pyiceberg(c, "iceberg").load_table("default.t").scan().to_arrow()["id"].to_pylist()
    expect(ids(c, "t") == want and sorted(seen) == sorted(want), f"the table has {ids(c, 't')}, and an engine reads {seen}")
    expect(tool(c, "verify").returncode == 0, "verify finds problems")


main(case)
