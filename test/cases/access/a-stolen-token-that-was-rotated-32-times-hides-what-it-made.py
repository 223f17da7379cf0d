"""docs/security.md: "If a token was stolen, run `token revoke NAME --made revoke`, which ends all its descendants too. That also works after the token has gone".
An admin token is rotated: each makes its successor and is revoked. The 33rd is stolen. The thief makes a token with it, and once the owner has rotated
again, makes another with that one. Revoking the stolen token with all that it made then leaves the thief's second token working.
The control has five rotations."""
import time

from harness import Cluster, expect, main


def survivors(cluster, series, rotations):
    def make(name, by):
        return cluster.call("POST", "/v1/tokens", {"name": name, "right": "admin"}, token=by).ok().json()["token"]

    token = make(f"{series}-0", None)
    for n in range(1, rotations + 1):
        token = make(f"{series}-{n}", token)
        cluster.call("DELETE", f"/v1/tokens/{series}-{n - 1}").ok()
    stolen = f"{series}-{rotations}"
    thief = {"first": make(f"{series}-thief-1", token)}
    make(f"{series}-next", token)
    cluster.call("DELETE", f"/v1/tokens/{stolen}").ok()
    time.sleep(1)
    thief["second"] = make(f"{series}-thief-2", thief["first"])
    print(cluster.call("DELETE", f"/v1/tokens/{stolen}?made=revoke").ok().text)
    time.sleep(6)
    return [which for which, secret in thief.items() if cluster.call("GET", "/v1/tokens", token=secret).status == 200]


def case():
    cluster = Cluster("--nodes 1")
    assert not survivors(cluster, "young", 5)
    left = survivors(cluster, "old", 32)
    expect(not left, f"6 s after `--made revoke` succeeded, the thief's {' and '.join(left)} token is still an admin")


main(case)
