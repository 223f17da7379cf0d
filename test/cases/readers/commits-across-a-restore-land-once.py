# needs: readers
"""Promises 1 and 5, across a move of the catalog that loses nothing. The repeat of an append that landed before it must not land again,
and a delete from a table that was loaded before it must take its own row and no other."""
from harness import *
from _durability_parts import lose_catalog, must, start, stop, tool
from _engines_common import *


def case():
    cluster = Cluster()
    cluster.create("hourly", id="long")
    choose_snapshot_isolation(cluster, "hourly").ok()
    proxy = Proxy(cluster.url())
    table = pyiceberg(cluster, url=proxy.url).load_table("default.hourly")
    table.append(arrow([{"id": 1}, {"id": 2}]))
    stop(cluster)
    must(tool(cluster, "backup", "b"))
    lose_catalog(cluster)
    must(tool(cluster, "restore", "b"))
    start(cluster)
    again = cluster.call("POST", *proxy.commits[0])
    expect(again.status == 200 and ids(cluster, "hourly") == [1, 2], f"the repeat got {again.status}, and the table has {ids(cluster, 'hourly')}")
    cluster.append("hourly", [{"id": 3}]).ok()
    error = attempt(lambda: table.delete("id = 1"))
    expect(not error and ids(cluster, "hourly") == [2, 3], f"the delete saw {error}, and the table has {ids(cluster, 'hourly')}")


main(case)
