# takes: 100
"""docs/security.md: an expired token "is deleted". Arrays of 1,000 tokens are made until the catalog has no room. One token of each lasts, and the others expire.
With only a few dozen tokens left, there must be room for a new table and a new token again. The small quota and short epochs only save time.
With CONTROL=1 all tokens expire."""
import json
import os
import time

from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster(f"--nodes 1 --catalog-quota {16 << 20}", epoch_length="1s")
    c.create("t")
    statuses = []

    def make(n):
        tokens = [{"name": f"depot-{n}-{os.urandom(8).hex()}", "right": "append", "expires_at": ending} for _ in range(1000)]
        if not os.environ.get("CONTROL"):
            del tokens[0]["expires_at"]
        statuses.append(c.call("POST", "/v1/tokens", json.dumps(tokens)).status)
        return statuses[-1] == 201
    end = time.time() + 45
    ending, arrays = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end)), 0
    while time.time() < end - 3:  # A refusal may pass once etcd has compacted its history.
        if make(arrays):
            arrays += 1
        else:
            time.sleep(1)
    while make(arrays):
        arrays += 1
    assert 403 in statuses, "the catalog did not fill"
    time.sleep(4)

    def has_room():
        c.append("t", [{"id": 1}]).ok()  # etcd counts freed pages only once it writes again.
        return c.call("POST", "/v1/tokens", json.dumps([{"name": f"new-{os.urandom(8).hex()}", "right": "append"} for _ in range(1000)])).status == 201
    freed = all(wait_until(has_room, 90, 2) for _ in range(10))
    left = len(c.call("GET", "/v1/tokens").ok().json()["tokens"])
    reply = c.call("PUT", "/v1/tables/new", {"columns": [{"name": "id", "type": "long"}]})
    expect(freed, f"{arrays * 1000} tokens were made, and {left} are listed. After 90 s there is no room for 10,000 more, and a new table gets {reply.status} {reply.text}")


main(case)
