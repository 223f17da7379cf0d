"""docs/recovery.md: "A damaged value fails the requests that need it." One bit flips in one token's record in a stock etcd,
and the node is restarted. Other tokens must still be able to write, and the damaged one must be revocable."""
import re

from _durability_parts import flip, start, stop
from _stock_etcd import Etcd
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    etcd = Etcd(c)
    c.create("t")
    victim = c.new_token("victim", "read", tables=["zebrazebra"])
    depot = c.new_token("depot", "append")
    c.append("t", [{"id": 1}], token=depot).ok()
    stop(c)
    stop(c, "etcd")
    database = c.directory / "etcd/member/snap/db"
    places = [m.start() for m in re.finditer(b"zebrazebra", database.read_bytes())]  # all but one are in free pages or old revisions
    assert places
    for place in places:
        flip(database, place + 1)
    etcd.run("etcd", 2379)
    start(c)
    expect(wait_until(lambda: c.append("t", [{"id": 2}], key="2", token=depot).status == 200, 20), "a sound token can't write")
    expect(c.call("GET", "/v1/tables", token=victim).status == 401, "the damaged token is served")
    expect(c.call("DELETE", "/v1/tokens/victim").status in (200, 204), "the damaged token can't be revoked")


main(case)
