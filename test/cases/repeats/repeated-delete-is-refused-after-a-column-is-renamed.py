"""P40: "A repeat under the same Idempotency-Key gets the first answer". A keyed delete lands and its answer is lost. A column of its conditions
is then renamed or dropped. The repeat gets 400 with the outcome not_written, and with the new name 422. A write's repeat is recognized there (P14)."""
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("t", id="long", k="long", other="long")
    c.append("t", [{"id": i, "k": i % 2} for i in range(10)]).ok()
    delete = lambda column: c.call("DELETE", f"/v1/tables/t/rows?where={column}.eq.1", headers={"Idempotency-Key": "case-17"})
    first = delete("k").ok().json()
    c.call("PATCH", "/v1/tables/t/columns/k", {"name": "renamed"}).ok()
    again = delete("k")
    expect(again.status == 200 and again.json() == first | {"duplicate": True},
           f"the delete removed {first['rows']} rows, but its repeat got {again.text}, and under the new name {delete('renamed').status}")


main(case)
