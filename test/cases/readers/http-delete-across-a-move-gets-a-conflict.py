"""Promise 5: clients never see a commit conflict. The nodes are killed in the middle of a delete that has a Turntable-Generation, and the catalog is moved
by a backup and a restore. Nothing is lost, but the restore cannot know that the delete never landed. So the table gets a new generation, and the repeat 409."""
from harness import *
import _durability_parts as parts


def case():
    cluster = Cluster()
    cluster.create("hourly", id="long")
    cluster.append("hourly", [{"id": 1}, {"id": 2}]).ok()
    headers = {"Turntable-Generation": cluster.call("GET", "/v1/tables/hourly").headers["Turntable-Generation"], "Idempotency-Key": "once"}

    def delete():
        return cluster.call("DELETE", "/v1/tables/hourly/rows?where=id.eq.2", headers=headers)

    parts.stop(cluster)
    parts.Proxy(cluster, lambda request: request.command == "PUT" and "/deletes/" in request.path and cluster.kill(*cluster.nodes))
    parts.start(cluster)
    assert delete().status == 0
    assert wait_until(lambda: parts.keys(cluster, "tables/1/deletes/"), 30)
    parts.set_flag(cluster, "--store", cluster.parts["store"]["url"])
    parts.must(parts.tool(cluster, "backup", "b"))
    parts.lose_catalog(cluster)
    parts.must(parts.restore_anyway(cluster, "b"))
    parts.start(cluster)
    status = delete().status
    assert status in (200, 409), status
    expect(status == 200, "the repeat got 409, though no one has altered the table")


main(case)
