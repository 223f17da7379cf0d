"""docs/tables.md: erasure takes the values of removed rows and dropped columns "out of every object". A customer's rows are deleted, and a column is dropped.
The customer is also in a reject, and the column's values are in a reject and in the rescue column, where they had landed before the column was added.
Each request must be refused until those are gone, and at twice the deadline no reader may get a value. The control is a value that was only ever in that column. Short epochs only compress time."""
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
    delete, drop = "/v1/tables/t/rows?where=name.eq.customer-17", "/v1/tables/t/columns/phone"

    def is_refused(path, place):
        before, reply = c.rows("t"), c.call("DELETE", path)
        expect(reply.status == 409 and place in reply.text and c.rows("t") == before, f"{path} leaves values in the {place}, and got {reply.status} {reply.text}")

    is_refused(delete, "rejects")
    is_refused(drop, "rejects")
    c.call("DELETE", "/v1/tables/t/rejects?where=version.gt.0").ok()
    c.call("DELETE", delete).ok()
    is_refused(drop, "rescue column")
    c.call("PATCH", "/v1/tables/t", {"rescue": None}).ok()
    is_refused(drop, "rescue column")
    c.call("DELETE", "/v1/tables/t/columns/extra").ok()
    c.call("DELETE", drop).ok()
    time.sleep(24)
    seen = c.call("GET", "/v1/tables/t/rows").ok().text + "".join(base64.b64decode(r["record"]).decode() for r in c.call("GET", "/v1/tables/t/rejects").ok().lines())
    assert "plain-phone" not in seen
    left = [value for value in ("customer-17", "rescued-phone", "rejected-phone") if value in seen]
    expect(not left, f"at twice the deadline, a reader still gets {left}")


main(case)
