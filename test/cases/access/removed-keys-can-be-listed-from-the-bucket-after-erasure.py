"""docs/tables.md: erasure takes removed rows' values "out of every object". A keyed table has phone numbers as keys, and three are removed.
After the deadline, whoever can read the bucket gets those numbers back, and the time of each removal, because the digests' secret is stored beside them.
This tries 100,000 numbers, without the cluster's secret. With CONTROL=1 the rows are deleted by a filter. Short epochs only compress time."""
import datetime
import hashlib
import os
import random
import time

from _durability_parts import keys, s3
from harness import Cluster, expect, main

NUMBERS = [f"+4477009{n:05}" for n in range(100_000)]


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    columns = [{"name": "phone", "type": "string", "required": True}, {"name": "at", "type": "timestamptz", "required": True}]
    c.call("PUT", "/v1/tables/t", {"columns": columns, "key": ["phone"], "newest_by": "at"}).ok()
    customers = random.sample(NUMBERS, 10)
    c.append("t", [{"phone": phone, "at": "2026-01-01T00:00:00Z"} for phone in customers]).ok()
    for phone in customers[:3]:
        if os.environ.get("CONTROL"):
            c.call("DELETE", f"/v1/tables/t/rows?where=phone.eq.%2B{phone[1:]}").ok()
        else:
            c.append("t", [{"phone": phone, "at": "2026-03-04T05:06:00Z", "_turntable_deleted": True}]).ok()
    time.sleep(25)
    objects = [body for status, body, _ in (s3(c, "GET", f"/turntable/{key}") for key in keys(c, "tables/1/")) if status == 200]
    assert not any(phone.encode() in body for body in objects for phone in customers[:3])
    found = {}
    for body in objects:  # A grave has a digest, a time with its top bit set, and a small version. The secret comes before the first.
        graves = [at for at in range(16, len(body) - 31) if body[at + 16] == 0x80 and body[at + 17] == 0x06 and body[at + 24:at + 30] == bytes(6)]
        digests = {body[at:at + 16]: int.from_bytes(body[at + 16:at + 24], "big") - 2**63 for at in graves}
        for secret in {body[at - 16:at] for at in graves if at - 32 not in graves}:
            for phone in NUMBERS:
                if (when := digests.get(hashlib.sha256(secret + bytes([len(phone)]) + phone.encode()).digest()[:16])):
                    found[phone] = str(datetime.datetime.fromtimestamp(when / 1e6, datetime.timezone.utc))
    expect(not set(found) & set(customers[:3]), f"twice the deadline after the removal of {sorted(customers[:3])}, the bucket alone gives {found}")


main(case)
