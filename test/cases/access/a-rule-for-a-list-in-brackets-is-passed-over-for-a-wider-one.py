"""docs/security.md: a rule that can't be judged leads to no more rights. Some issuers give a list as one string in brackets, or as JSON text,
and some have the value inside a list of objects. A member of one group is confined, so a member of two must not read more.

With CONTROL=1 each JWT has the one value."""
import os

from _specs_issuer import Issuer
from harness import Cluster, expect, main

FORMS = [{"groups": "[depot, drivers]"}, {"groups": '["depot","drivers"]'}, {"groups": "drivers|depot"}, {"groups": "drivers\ndepot"},
         {"member": [{"of": "depot"}, {"of": "drivers"}]}, {"site": "leeds,depot north"}]


def case() -> None:
    issuer, confined = Issuer(), {"has": "depot", "right": "write", "where": {"column": "depot", "claim": "depot_id"}}
    c = Cluster("--nodes 1", **issuer.flags({"claim": "groups", **confined}, {"claim": "member.of", **confined},
                                            {"claim": "site", **confined, "has": "depot north"}, {"claim": "role", "has": "staff", "right": "read"}))
    c.create("scans", depot="string")
    c.append("scans", [{"depot": "york"}, {"depot": "leeds"}]).ok()

    def reads(claims: dict) -> str:
        return c.call("GET", "/v1/tables/scans/rows", token=issuer.jwt("scanner", 300, depot_id="york", role="staff", **claims)).text

    forms = [{"groups": "depot"}, {"member": {"of": "depot"}}] if os.environ.get("CONTROL") else FORMS
    wider = [claims for claims in forms if "leeds" in reads(claims)]
    expect(not wider, f"York's JWT reads another depot's rows with {wider}")
    for claims in {"groups": "[office, drivers]"}, {"groups": ["old depot"]}, {"groups": "depots,old-depot"}, {"member": [{"since": 2020}]}:
        expect("leeds" in reads(claims), f"staff with {claims} are shut out")


main(case)
