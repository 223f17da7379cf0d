# fails: at twice the deadline, a reader still gets
"""docs/tables.md: erasure takes the values of removed rows and dropped columns "out of every object". A customer's rows are deleted, and a column is dropped.
At twice the deadline a reader still gets the customer from a reject, and the column's values from a reject and from the rescue column, where they had landed
before the column was added. The control is a value that was only ever in that column. Short epochs only compress time."""
import base64
import time

from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    c.create("t", id="long", name="string", extra="json")
    c.call("PATCH", "/v1/tables/t", {"rescue": "extra"}).ok()
    c.append("t", [{"id": 1, "name": "kept", "phone": "rescued-phone"}]).ok()
    c.call("POST", "/v1/tables/t/columns", {"name": "phone", "type": "string"}).ok()
    rows = [{"id": 2, "name": "kept", "phone": "plain-phone"}, {"id": 3, "name": "customer-17"}, {"id": "x", "name": "customer-17", "phone": "rejected-phone"}]
    c.call("POST", "/v1/tables/t/rows?bad_rows=divert", rows).ok()
    print(c.call("DELETE", "/v1/tables/t/rows?where=name.eq.customer-17").ok().text)
    c.call("DELETE", "/v1/tables/t/columns/phone").ok()
    time.sleep(24)
    seen = c.call("GET", "/v1/tables/t/rows").ok().text + "".join(base64.b64decode(r["record"]).decode() for r in c.call("GET", "/v1/tables/t/rejects").ok().lines())
    assert "plain-phone" not in seen
    left = [value for value in ("customer-17", "rescued-phone", "rejected-phone") if value in seen]
    expect(not left, f"at twice the deadline, a reader still gets {left}")


main(case)
