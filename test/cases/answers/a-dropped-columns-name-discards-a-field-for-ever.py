# fails: the write was told
"""docs/writing.md: a rescue column "keeps their new fields until you add columns for them". Data that was confirmed as saved is never lost.
A column was once dropped. A later write has a field of that name. It gets 200, with no sign in its receipt, and the value is in no column, nor in the rescue column
or a reject. The control is a field of any other unknown name, which is rescued. Without a rescue column the same write is refused."""
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("t", id="long", weight="long", extra="json")
    c.call("DELETE", "/v1/tables/t/columns/weight").ok()
    assert c.append("t", [{"id": 0, "weight": 4711}]).status == 400
    c.call("PATCH", "/v1/tables/t", {"rescue": "extra"}).ok()
    c.append("t", [{"id": 1, "height": 815}]).ok()
    assert c.rows("t") == [{"id": 1, "extra": {"height": 815}}]
    reply = c.append("t", [{"id": 2, "weight": 4711}])
    kept = c.call("GET", "/v1/tables/t/rows").text + c.call("GET", "/v1/tables/t/rejects").text
    expect(reply.status != 200 or "4711" in kept or "weight" in reply.text, f"the write was told {reply.text}, and its row is {c.rows('t')[-1]}")


main(case)
