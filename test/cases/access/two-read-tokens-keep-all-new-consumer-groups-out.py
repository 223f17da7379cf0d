"""docs/security.md: `read` allows reading, and `--tables` confines a token. Two read tokens for one table commit offsets for made-up groups, with the longest
metadata, and are revoked. Their groups never expire, and fill the room of the whole cluster. Nobody can begin a group on any table, not even an admin,
until someone finds and deletes them. The control begins groups beforehand."""
import time

from _known_kafka import Client
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("public"), cluster.create("billing")
    admin = Client(cluster)
    assert not any(admin.commit(f"before-{n}", ["billing"], 1) for n in range(16))
    began, made = time.monotonic(), 0
    for name in "guest-1", "guest-2":
        token = cluster.new_token(name, "read", tables=["public"])
        guests = [Client(cluster, token=token) for _ in range(16)]
        for partitions, metadata in (16, "m" * 4096), (1, "m" * 4096), (1, ""):
            refused = 0
            for turn in range(400):
                for n, guest in enumerate(guests):
                    guest.begin_commit(f"{name}-{partitions}-{len(metadata)}-{turn}-{n}", ["public"], 1, partitions=partitions, metadata=metadata)
                codes = [guest.finish_commit() for guest in guests]
                made, refused = made + codes.count(0), refused + 1 if set(codes) == {28} else 0
                if refused == 8:
                    break
        cluster.call("DELETE", f"/v1/tokens/{name}").ok()
    took = time.monotonic() - began
    time.sleep(6)
    codes = [admin.commit(f"after-{n}", ["billing"], 1) for n in range(16)]
    expect(not any(codes), f"two read tokens made {made} groups in {took:.0f} s and were revoked. The first commits of an admin's 16 new groups get the codes {codes}")


main(case)
