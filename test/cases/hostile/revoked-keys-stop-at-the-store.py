"""docs/security.md: the bundled store stops taking a revoked token's keys within seconds, and other tokens' keys go on working.
Two read tokens of one table get keys, and one of them is revoked through another node."""
from harness import *
from _hostile_parts import *


def case():
    cluster = Cluster()
    cluster.create("scans")
    cluster.append("scans", [{"id": 1}]).ok()
    thief, analyst = (Engine(cluster, cluster.new_token(name, "read", tables=["scans"]), "scans", base="/iceberg") for name in ("thief", "analyst"))
    read = lambda engine: engine.s3("GET", engine.loaded["metadata-location"])[0]
    assert read(thief) == 200
    cluster.call("DELETE", "/v1/tokens/thief", node=1).ok()
    wait_until(lambda: read(thief) == 403, 30)
    expect((read(thief), read(analyst)) == (403, 200), f"the revoked token's keys get {read(thief)}, and another's {read(analyst)}")


main(case)
