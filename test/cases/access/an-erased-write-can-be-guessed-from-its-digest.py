"""docs/tables.md: erasure takes the values of removed rows "out of every object in the store". Each write's digest stays, and has no key.
So whoever can read the bucket gets a small write back by trying all bodies of its form. Short epochs only compress time."""
import hashlib
import json

from _durability_parts import keys, s3
from harness import Cluster, expect, main, wait_until

PHONE = "+44 7700 900417"


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    c.create("calls", phone="string")
    c.append("calls", [{"phone": PHONE}], headers={"Turntable-Producer": "desk", "Turntable-Sequence": "1"}).ok()
    version = c.call("DELETE", "/v1/tables/calls/rows?where=phone.is_not.null").ok().json()["version"]

    def stored():
        return b"".join(s3(c, "GET", f"/turntable/{key}")[1] for key in keys(c, "tables/"))

    assert wait_until(lambda: c.call("GET", f"/v1/tables/calls/rows?version={version - 1}").status == 410 and PHONE.encode() not in stored(), 120, 0.5)
    left = stored()

    def fits(phone):
        digest = hashlib.sha256(json.dumps({"phone": phone}).encode()).digest()[:8]
        return digest in left or digest[::-1] in left

    found = list(filter(fits, (f"+44 7700 900{n:03}" for n in range(1000))))
    expect(not found, f"after erasure, guesses at the digests in the bucket give back {found}")


main(case)
