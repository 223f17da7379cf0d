"""A token with `where` has only its own rows in the second region too (security.md, second-region.md), whether it was made alone or in an array,
and before the mirror's first copy or after it. The newest row is the same there."""
import json

from _durability_parts import add_part
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

ROWS, OWN = "/v1/tables/scans/rows", {"right": "write", "where": {"column": "val", "value": "york"}}


def case():
    c, tokens = Cluster("--nodes 2"), []
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    for n in 1, 2:
        tokens.append(c.call("POST", "/v1/tokens", {"name": f"alone-{n}", **OWN}).ok().json()["token"])
        tokens += [made["token"] for made in c.call("POST", "/v1/tokens", json.dumps([{"name": f"york-{n}-{i}", **OWN} for i in (1, 2)])).ok().json()]
        c.append("scans", [{"id": n, "val": "york"}], key=str(n), token=tokens[0]).ok()
        c.append("scans", [{"id": 10 + n, "val": "leeds"}], key=str(n)).ok()
        mirror_once(c, copy)
    lose_the_region(c)
    fail_over(c, copy)
    for token in tokens:
        for query, ids in ("", [1, 2]), ("?where=id.in.[1,11]", [1]), ('?where=val.in.["york","leeds"]&newest=val&by=id', [2]):
            got = [row["id"] for row in c.call("GET", ROWS + query, token=token).ok().lines()]
            expect(got == ids, f"{query} gives York {got}")
        expect(c.append("scans", [{"id": 3, "val": "leeds"}], key="3", token=token).status == 403, "York can write as Leeds")
        expect(c.call("GET", "/v1/tables/scans", token=token).status == 403, "York can count the rows")
        expect(c.append("scans", [{"id": 2, "val": "york"}], key="2", token=token).ok().json()["duplicate"], "York's repeat has landed again")


main(case)
