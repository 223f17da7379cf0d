# seconds: 600
"""Nodes that may not ask etcd for its status take new tables however full it is. And once it has been full, they refuse writes for good."""
from _steady_load import PATIENCE, Load
from _strict_etcd import as_root, encoded, move_to_strict_etcd
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 2")
    (url,) = move_to_strict_etcd(c, 1, quota_backend_bytes=16 << 20).values()
    load, numbers = Load(c, rate=20), iter(range(1000))

    def add_ballast():
        return as_root(url, "kv/put", key=encoded(f"ballast/{next(numbers)}"), value=encoded("x" * (1 << 20)))

    def creation():
        return c.call("PUT", f"/v1/tables/new{next(numbers)}", {"columns": [{"name": "id", "type": "long"}]})

    assert all(add_ballast() for _ in range(5))
    expect(wait_until(lambda: "quota of 16 MiB" in creation().text, 5), "tables are created in a catalog of which over a quarter is in use")

    assert as_root(url, "maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=1)
    assert wait_until(lambda: "the catalog is full" in load.refusal, PATIENCE), load.refusal
    assert as_root(url, "maintenance/alarm", action="DEACTIVATE", alarm="NOSPACE", memberID=1)
    for node in c.nodes:
        landed = wait_until(lambda node=node: c.append("t0", [{"id": -1}], key=node, node=node).status == 200, PATIENCE)
        expect(landed, f"{node} refuses writes after the alarm was cleared: {load.refusal}")
    load.stop(PATIENCE)
    load.check()


main(case)
