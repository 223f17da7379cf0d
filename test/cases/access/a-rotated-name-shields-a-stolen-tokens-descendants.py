"""docs/security.md: "If a token was stolen, run `token revoke NAME --made revoke`, which ends all its descendants too.
That also works after the token has gone, and then covers every token that has had its name."

A thief makes an admin token with the stolen `ci`. That is then rotated: revoked, and made again. The operator learns of the theft, and runs the command.
It succeeds and names no other token, but the thief's goes on working. In the control the name is not made again."""
import time

from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")

    def play(name, rotated):
        thief = c.call("POST", "/v1/tokens", {"name": f"by-{name}", "right": "admin"}, token=c.new_token(name, "admin")).ok().json()["token"]
        c.cli("token", "revoke", name).check_returncode()
        if rotated:
            c.new_token(name, "admin")
        done = c.cli("token", "revoke", name, "--made", "revoke")
        time.sleep(6)
        warned = done.returncode != 0 or f"by-{name}" in done.stdout + done.stderr
        return c.call("GET", "/v1/tokens", token=thief).status, warned, done.stdout

    assert play("control", rotated=False)[0] == 401
    status, warned, said = play("ci", rotated=True)
    expect(status == 401 or warned, f"the stolen token's name has been rotated, and --made revoke leaves the thief's token working ({status}). It said only: {said}")


main(case)
