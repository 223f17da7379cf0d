# fails: the first admin token of the former secret works again
"""docs/security.md: "To change the secret, stop everything and start it with the new one. Data and tokens stay valid, but the first admin token and the store's keys change."
"`up` keeps its secret in `DIR/secret` and `DIR/cluster.json`."

`up` is started with a new secret, and leaves the old one in DIR/secret. So the next plain `up` on that directory goes back to it without a word,
and the retired first admin token opens everything again."""
import os

from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    retired = c.token
    c.down()
    c.environment["TURNTABLE_SECRET"] = os.urandom(32).hex()
    c.up()
    assert c.call("GET", "/v1/tokens", token=retired).status == 401
    c.down()
    del c.environment["TURNTABLE_SECRET"]
    try:
        c.up()
    except FileNotFoundError:
        return "up refuses to start"
    expect(c.call("GET", "/v1/tokens", token=retired).status == 401, "the first admin token of the former secret works again")


main(case)
