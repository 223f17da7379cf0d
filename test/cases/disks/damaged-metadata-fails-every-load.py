"""The brief: data that can be recomputed is not waited for. One bit flips in the metadata file that a table was last published with.
A node that has not got it in memory must publish the table again."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    write(c, "t", 1)
    load = lambda node: c.call("GET", "/iceberg/v1/namespaces/default/tables/t", node=node)
    location = load(0).ok().json()["metadata-location"]
    rot(c, location[location.index("tables/"):])
    reply = load(1)
    expect(reply.status == 200, f"a load gets {reply.status} {reply.text[:200]}")
    expect(reply.json()["metadata-location"] != location, "the load names the damaged file")


main(case)
