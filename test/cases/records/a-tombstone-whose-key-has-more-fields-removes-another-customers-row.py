# needs: kafka
"""docs/reference/kafka.md: once a record's key has named another row than its value, the topic refuses all tombstones.
Orders are keyed by their customer, {"id": 42, "region": "eu"}. While the table has no place for the region, such a key was taken to name no row.
It names one as soon as the table changes, and with --evolve the tombstone itself brings that about. It then removed order 42, which is another customer's.

With CONTROL=1 the keys have only the id."""
import json
import os

from _copies import keyed, produce
from harness import Cluster, expect, main


def key_of(customer: int) -> str:
    return json.dumps({"id": customer} if os.environ.get("CONTROL") else {"id": customer, "region": "eu"})


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "evolving", "customer:long")
    keyed(c, "added", "customer:long")
    keyed(c, "sound", "customer:long")
    for table in "evolving", "sound":
        assert c.cli("topic", "set", table, table, "--evolve").returncode == 0
    for table in "evolving", "added":
        assert len(produce(c, table, *[(key_of(customer), json.dumps({"id": order, "customer": customer})) for order, customer in [(1, 42), (42, 7)]])) == 2
    c.call("POST", "/v1/tables/added/columns", {"name": "region", "type": "string"}).ok()
    harmed = []
    for table in "evolving", "added":
        produce(c, table, (key_of(42), None))
        harmed += [table] * (not c.rows(table, "?where=id.eq.42"))
    expect(not harmed, f"the tombstone for customer 42 removed order 42 of customer 7 in the tables {harmed}")
    taken = produce(c, "sound", (key_of(42), '{"id": 42}')) + produce(c, "sound", (key_of(42), None))
    expect(len(taken) == 2 and not c.rows("sound"), "a key that names its own row, and has more fields, no longer removes it")


main(case)
