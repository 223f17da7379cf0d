# takes: 90
"""docs/reference/stores.md: on a full store "a dropped table is erased". docs/reference/tables.md: `ID.erased` has "the names that the table has had".
docs/recovery.md: with sound stores a restore brings everything back, and "the file is optional". docs/reading.md: `after=` of a former table gets 409.

The bundled store is just full (255 MiB free), and the operator drops `scans` to free it. The store gets room, and `scans` is made anew.
Later the catalog is lost and restored, with no loss named. A reader of the old `scans` then carries on in the new one, and every table
refuses every new producer."""
import pathlib
import shutil
import subprocess
import tempfile

from _durability_parts import keys, lose_catalog, must, start, stop, tool, write
from harness import Cluster, expect, main, wait_until


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", directory / "store"], check=True)
    c = Cluster("--nodes 1", directory=directory, epoch_length="200ms", erase_within="24s")
    c.create("scans"), c.create("other")
    seen = write(c, "scans", 1)["version"]
    filler = directory / "store/log-of-something-else"
    filler.write_bytes(bytes(shutil.disk_usage(filler.parent).free - (255 << 20)))
    assert wait_until(lambda: c.append("other", [{"id": 0}]).status != 200, 30)
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/scans").status in (204, 404), 20)
    assert wait_until(lambda: keys(c, "dropped-tables/1.erased") and not keys(c, "tables/1/"), 90, 0.5)
    filler.unlink()
    assert wait_until(lambda: c.append("other", [{"id": 1}]).status == 200, 30, 0.5)
    c.create("scans")
    write(c, "scans", 101, 102, 103)

    def answers(depot):
        c.create(f"never_used_{depot}")
        first = {"Turntable-Producer": depot, "Turntable-Sequence": "1"}
        read = c.call("GET", f"/v1/tables/scans/rows?after={seen}")
        print(read.text[:120])
        return {"the old reader": read.status, **{t: c.append(t, [{"id": 1}], headers=first).status for t in ("other", f"never_used_{depot}")}}

    before = answers("a")
    assert list(before.values()) == [409, 200, 200], before
    stop(c)
    lose_catalog(c)
    must(tool(c, "restore"))
    start(c)
    after = answers("b")
    expect(list(after.values()) == [409, 200, 200], f"a reader of the erased table, and a new producer's first writes, get {after}, and got {before} before the restore")


main(case)
