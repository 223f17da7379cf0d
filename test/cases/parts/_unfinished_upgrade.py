"""The forgotten history of _forgotten.py, on a cluster whose parts all run this build but that has not had its finish-upgrade."""
import os

import _forgotten
import harness
from _known_builds import THIS, build, restart


def upgraded(flags):
    """With CONTROL=1 the upgrade is finished."""
    build("4b71e2c3")
    cluster = harness.Cluster(flags)
    harness.BINARY = THIS
    for name in [*cluster.names("store"), *cluster.names("catalog"), *cluster.nodes]:
        assert restart(cluster, name, THIS), name
    if os.environ.get("CONTROL"):
        assert harness.wait_until(lambda: cluster.call("POST", "/v1/cluster/finish-upgrade").status == 200, 30)
    assert cluster.call("GET", "/v1/cluster").ok().json()["format"] == (8 if os.environ.get("CONTROL") else 6)
    return cluster


_forgotten.Cluster = upgraded
Forgotten = _forgotten.Forgotten
