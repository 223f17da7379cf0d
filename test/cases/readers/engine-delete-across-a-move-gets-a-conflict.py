# needs: readers
"""Promise 5: clients never see a commit conflict. A PyIceberg delete has stored its files when the nodes are killed, in the middle of someone else's delete,
and the catalog is moved by a backup and a restore. Nothing is lost, but the restore takes the delete that never landed for a loss, and so the commit is refused."""
from harness import *
import _durability_parts as parts
from _engines_common import *


def case():
    cluster = Cluster()
    cluster.create("hourly", id="long")
    cluster.append("hourly", [{"id": 1}, {"id": 2}]).ok()
    delete = pyiceberg(cluster).load_table("default.hourly").transaction()
    delete.delete("id = 1")
    parts.stop(cluster)
    parts.Proxy(cluster, lambda request: request.command == "PUT" and "/deletes/" in request.path and cluster.kill(*cluster.nodes))
    parts.start(cluster)
    assert cluster.call("DELETE", "/v1/tables/hourly/rows?where=id.eq.2").status == 0
    assert wait_until(lambda: parts.keys(cluster, "tables/1/deletes/"), 30)
    parts.set_flag(cluster, "--store", cluster.parts["store"]["url"])
    parts.must(parts.tool(cluster, "backup", "b"))
    parts.lose_catalog(cluster)
    parts.must(parts.restore_anyway(cluster, "b"))
    parts.start(cluster)
    error = attempt(delete.commit_transaction)
    expect(not error and ids(cluster, "hourly") == [2], f"the job saw {error}, and the table has {ids(cluster, 'hourly')}")


main(case)
