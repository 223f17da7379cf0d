"""Promise 5: clients never see a commit conflict. The nodes are killed in the middle of a write, and the catalog is restored from an earlier backup.
Nothing is lost, so both a write and a delete with the former Turntable-Generation must land."""
from harness import *
import _durability_parts as parts


def case():
    cluster = Cluster()
    cluster.create("hourly", id="long")
    cluster.append("hourly", [{"id": 1}, {"id": 2}]).ok()
    headers = {"Turntable-Generation": cluster.call("GET", "/v1/tables/hourly").headers["Turntable-Generation"]}
    parts.must(parts.tool(cluster, "backup", "b"))
    parts.stop(cluster)
    armed = []
    parts.Proxy(cluster, lambda request: armed and request.command == "PUT" and "/packs/" in request.path and cluster.kill(*cluster.nodes))
    parts.start(cluster)
    before = parts.keys(cluster, "packs/")
    armed.append(True)
    assert cluster.append("hourly", [{"id": 3}], key="once", headers=dict(headers)).status == 0
    assert wait_until(lambda: parts.keys(cluster, "packs/") != before, 30)
    parts.set_flag(cluster, "--store", cluster.parts["store"]["url"])
    parts.lose_catalog(cluster)
    parts.must(parts.restore_anyway(cluster, "b"))
    parts.start(cluster)
    repeats = [cluster.append("hourly", [{"id": 3}], key="once", headers=dict(headers)).ok().json()["duplicate"] for _ in range(2)]
    assert repeats == [False, True], repeats
    status = cluster.call("DELETE", "/v1/tables/hourly/rows?where=id.eq.2", headers=headers).status
    assert status in (200, 409), status
    expect(status == 200, "the delete got 409, though no one has altered the table")


main(case)
