# takes: 60
"""docs/security.md: "The bundled store stops taking those keys a second or two after their token is revoked, or about ten after it expires."

Three read tokens expire at the same moment. One was made singly, and one in an array of its own: those are the controls.
The third was made in an array beside a token that lives on. Its keys must be refused too."""
import datetime
import re
import time

from _hostile_parts import Engine
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster(epoch_length="2s")
    c.create("scans")
    c.append("scans", [{"id": 1}]).ok()
    end = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=10)
    brief = {"right": "read", "tables": ["scans"], "expires_at": end.isoformat()}

    def first_of(*tokens):
        return re.search(r'"token": ?"(.*?)"', c.call("POST", "/v1/tokens", str(list(tokens)).replace("'", '"')).ok().text)[1]

    secrets = [c.new_token("single", **brief), first_of({"name": "alone", **brief}),
               first_of({"name": "contractor", **brief}, {"name": "analyst", "right": "read"})]
    single, alone, contractor = (Engine(c, secret, "scans", base="/iceberg") for secret in secrets)

    def reads(engine):
        return engine.s3("GET", engine.loaded["metadata"]["snapshots"][-1]["manifest-list"])[0] == 200

    assert all(map(reads, (single, alone, contractor)))
    assert wait_until(lambda: not reads(single) and not reads(alone), 40)
    assert c.call("GET", "/v1/tables/scans/rows", token=contractor.token).status == 401
    url = contractor.loaded["metadata"]["snapshots"][-1]["manifest-list"]
    refused = wait_until(lambda: contractor.s3("GET", url)[0] in (400, 403), end.timestamp() + 45 - time.time(), 1)
    expect(refused, "45 s after it expired, the keys of a token from an array still open the table's files")
    assert Engine(c, c.token, "scans", base="/iceberg").s3("GET", url)[0] == 200


main(case)
