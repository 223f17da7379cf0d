"""docs/reference/restore.md: of objects that the secret has not signed, a restore with --accept-loss "takes only the removals from them".
It says that only the tokens "that only such objects have are left out".

Two arrays are in a backup. Half of one is then revoked, so its record shrinks, and the settings log gets a new snapshot. The secret and the catalog are lost.
The restore drops each record that differs from the snapshot's, and so all that array's tokens. The control is the other array, which has lost too few to shrink."""
import json
import shutil
import time

from _durability_parts import keys
from harness import Cluster, expect, main, wait_until


def case():
    c, lasting = Cluster("--nodes 1", epoch_length="500ms"), {}
    c.create("scans")

    def change_secret(digit):
        c.down()
        (c.directory / "secret").write_text(digit + "0123456789abcdef" * 4)

    def works(array):
        return c.call("GET", "/v1/tables/scans/rows", token=lasting[array]).status == 200

    for array in "control", "shrunk":
        made = c.call("POST", "/v1/tokens", json.dumps([{"name": f"{array}-{n}", "right": "read"} for n in range(40)])).ok()
        lasting[array] = made.json()[-1]["token"]
    c.cli("backup", c.directory / "backup").check_returncode()
    for array, revoked in ("control", 19), ("shrunk", 20):
        for n in range(revoked):
            c.call("DELETE", f"/v1/tokens/{array}-{n}").ok()
    time.sleep(8)  # for the sweep
    before = set(keys(c, "settings/"))
    change_secret("1")  # This is just the quickest way to a new snapshot.
    c.up()
    assert wait_until(lambda: before.isdisjoint(keys(c, "settings/")), 90)
    assert works("control") and works("shrunk")

    change_secret("2")
    shutil.rmtree(c.directory / "catalog-1")
    c.cli("restore", c.directory / "backup", "--accept-loss").check_returncode()
    c.up()
    assert works("control")
    expect(works("shrunk"), "the restore has dropped the lasting token of a shrunk array, which its backup has")


main(case)
