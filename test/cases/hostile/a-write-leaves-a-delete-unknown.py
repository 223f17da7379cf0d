"""docs/writing.md: a key that was used for another request gets 422. All deletes have one digest, and a write whose body has that digest takes a delete's key.
The delete must be refused, and not be told for 15 minutes that it may have landed."""
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    c.append("t", [{"id": 1}]).ok()
    c.call("POST", "/v1/tables/t/rows?bad_rows=divert", "a removal", headers={"Content-Type": "application/x-ndjson", "Idempotency-Key": "k"}).ok()
    reply = c.call("DELETE", "/v1/tables/t/rows?where=id.eq.1", headers={"Idempotency-Key": "k"})
    expect(reply.status == 422, f"the delete gets {reply.status} {reply.text[:200]}")


main(case)
