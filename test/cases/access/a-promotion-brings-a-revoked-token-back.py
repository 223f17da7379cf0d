# fails: works in the promoted cluster
"""docs/reference/restore.md: "Revoked tokens stay revoked." One that was revoked after a mirror's last cut does not, and its revocation's answer did not say so."""
import time

from _durability_parts import add_part, write
from _regions import add_mirror, await_copy_of, fail_over, lose_the_region
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    write(c, "scans", 1)
    token = c.new_token("stolen", "read")
    add_mirror(c, "mirror", copy)
    await_copy_of(c, time.time())
    c.kill("mirror")
    revoked = c.call("DELETE", "/v1/tokens/stolen")
    lose_the_region(c)
    fail_over(c, copy)
    status = c.call("GET", "/v1/tables/scans/rows", token=token).status
    expect(status == 401 or revoked.status >= 300, f"a token whose revocation got {revoked.status} works in the promoted cluster")


main(case)
