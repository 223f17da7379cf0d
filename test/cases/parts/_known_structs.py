"""A table with a list of structs, which gain fields after the rows were written."""
from _hostile_parts import MemoryLimit
from harness import Cluster


def table_with_items(flags, rows, items, **settings):
    """Returns the cluster, and a limit that kills a node of 1 GiB once it takes 2."""
    cluster = Cluster(flags, **settings)
    limit = MemoryLimit(cluster, *cluster.nodes)
    cluster.create("t", id="long", items="list<struct<a:int>>")
    value, each = "[" + ",".join(['{"a":1}'] * items) + "]", max(500_000 // items, 1)
    for first in range(0, rows, each):
        cluster.append("t", "".join(f'{{"id":{i},"items":{value}}}\n' for i in range(first, min(first + each, rows)))).ok()
    return cluster, limit


def gain(cluster, fields):
    """Returns whether the struct has gained them. A refusal is a right answer too."""
    more = "".join(f",f{i}:long" for i in range(fields))
    return cluster.call("PATCH", "/v1/tables/t/columns/items", {"type": f"list<struct<a:int{more}>>"}).status == 200
