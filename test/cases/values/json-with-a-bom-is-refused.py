# needs: kafka
"""JSON that begins with a byte order mark is acknowledged and becomes a reject, or gets 400, although CSV and `load` take one.
Every door must take it. The same character inside a string is part of the value."""
from _doors import expect_at_every_door
from harness import Cluster, main


def case():
    c = Cluster("--nodes 1")
    expect_at_every_door(c, {"val": "string"}, '{"val":"\ufeffa"}', {"val": "\ufeffa"})
    expect_at_every_door(c, {"id": "long"}, '\ufeff{"id":1}', {"id": 1})


main(case)
