# fails: after it expired, the keys of a token from an array still
# takes: 60
"""docs/security.md: "The bundled store stops taking those keys a second or two after their token is revoked, or about ten after it expires."

Three read tokens expire at the same moment. One was made singly, and one in an array of its own: those are the controls.
The third was made in an array beside a token that lives on. Its keys go on reading the table, rows from after its expiry too."""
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

    def files(engine):
        status, body = engine.s3("GET", "s3://turntable", query="list-type=2&prefix=tables%2F1%2Fdata%2F")
        return set(re.findall("<Key>(.*?)</Key>", body.decode())) if status == 200 else None

    assert None not in map(files, (single, alone, contractor))
    assert wait_until(lambda: files(single) is None and files(alone) is None, 40)
    assert c.call("GET", "/v1/tables/scans/rows", token=contractor.token).status == 401
    earlier = files(contractor)
    c.append("scans", [{"id": 2, "val": "after-expiry"}]).ok()
    wait_until(lambda: files(contractor) is None, end.timestamp() + 45 - time.time(), 1)
    now = files(contractor)
    late = now and any(b"after-expiry" in contractor.s3("GET", f"s3://turntable/{key}")[1] for key in now - earlier)
    expect(now is None, f"45 s after it expired, the keys of a token from an array still open the table's files. They read a row from after the expiry: {late}")


main(case)
