# needs: readers
"""Promise 5: clients never see a commit conflict, and docs/guarantees.md: a commit "that only adds rows never conflicts".
A PyIceberg job keeps its table while the nodes are stopped and the catalog is moved by a backup and a restore, which loses nothing. It then appends again."""
from harness import *
from _durability_parts import lose_catalog, must, start, stop, tool
from _engines_common import *


def case():
    cluster = Cluster()
    cluster.create("hourly", id="long")
    table = pyiceberg(cluster).load_table("default.hourly")
    table.append(arrow([{"id": 1}]))
    stop(cluster)
    must(tool(cluster, "backup", "b"))
    lose_catalog(cluster)
    must(tool(cluster, "restore", "b"))
    start(cluster)
    proxy = Proxy(cluster.url())
    table.catalog.uri = table.catalog.uri.replace(cluster.url(), proxy.url)
    error = attempt(lambda: table.append(arrow([{"id": 2}])))
    assert proxy.answers, error
    expect(not error and proxy.answers == [200], f"the append's commits were answered {proxy.answers}, and the job saw {error}")
    expect(ids(cluster, "hourly") == [1, 2], f"the table has {ids(cluster, 'hourly')}")


main(case)
