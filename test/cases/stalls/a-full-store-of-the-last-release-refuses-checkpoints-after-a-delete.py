# takes: 70
"""docs/reference/stores.md: a full store "takes what deletes and checkpoints write", "so deleting or expiring rows frees space once they are erased".
docs/operating.md upgrades the nodes before the bundled store. A new node's checkpoint after a delete stores an object under `removed-copies/`,
even before `finish-upgrade`, and the last release's store keeps that folder out of its reserve. So the table gets no checkpoint, and nothing is erased.
With CONTROL=old no part is upgraded, and with CONTROL=new the store is too. Short epochs only save time."""
import os
import pathlib
import subprocess
import tempfile

from _known_builds import THIS, build, restart
from harness import Cluster, expect, main, wait_until

DEADLINE = 24


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", disk], check=True)
    build("4b71e2c3")
    c = Cluster("--nodes 1", directory=directory, epoch_length="200ms", erase_within=f"{DEADLINE}s")
    c.create("scans")
    version = c.append("scans", [{"id": i, "val": "secret"} for i in range(100)]).ok().json()["version"]
    for part in {"old": [], "new": [*c.nodes, "store"]}.get(os.environ.get("CONTROL"), c.nodes):
        assert restart(c, part, THIS)
    subprocess.run(["mount", "-o", "remount,size=250m", disk], check=True)
    assert wait_until(lambda: c.append("scans", [{"id": 100}]).status != 200, 20, 0.5)
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/scans/rows?where=id.lt.50", headers={"Idempotency-Key": "room"}).status == 200, 20, 1)

    def erased():
        return c.call("GET", f"/v1/tables/scans/rows?version={version}").status == 410
    if wait_until(erased, 2 * DEADLINE, 1):
        return
    refusals = [line for line in c.log(c.nodes[0]).splitlines() if "removed-copies/" in line]
    print(*refusals[-1:])
    assert restart(c, "store", THIS) and wait_until(erased, 2 * DEADLINE, 1)
    expect(not refusals, f"the last release's full store refuses the new nodes' removed-copies/: {len(refusals)} checkpoints failed, "
                         "and nothing was erased in twice --erase-within")
    expect(False, "nothing was erased in twice --erase-within")


main(case)
