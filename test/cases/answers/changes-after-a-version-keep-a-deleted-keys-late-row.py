# fails: the key was deleted, and after=0 has no row of it, but after=
"""Y8. "A read with after leaves out deleted and expired rows, and the earlier rows of their keys" (docs/reference/tables.md). That holds only if the deleted
row is itself above `after`. Otherwise a late row that it had beaten is still served, although its key was deleted since and after=0 leaves it out."""
from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    create_keyed(c, "t", "address")
    first = c.append("t", [{"id": 1, "at": 10, "address": "new"}]).ok().json()["version"]
    c.append("t", [{"id": 1, "at": 5, "address": "old"}]).ok()
    assert delete(c, "t", "id.eq.1")["rows"] == 1
    assert c.rows("t") == [] and c.rows("t", "?after=0") == []
    rows = c.rows("t", f"?after={first}")
    expect(rows == [], f"the key was deleted, and after=0 has no row of it, but after={first} has {rows}")


main(case)
