# takes: 40
"""docs/reference/tables.md: to test a guess at a removed key takes the cluster's key. 143dcc3b stored the digests' secret beside them.
After the upgrade and the time for erasure, no object may have that secret, and late rows must still find their keys removed. Short epochs only compress time."""
import hashlib

from _durability_parts import keys, s3
from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until

REMOVED = {"few": 3, "many": 2000}  # The first are listed in the manifests, and the second in an object of their own.


def case() -> None:
    build("143dcc3b")
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    columns = [{"name": "phone", "type": "string", "required": True}, {"name": "at", "type": "long", "required": True}]

    def rows(table: str, at: int, **more: bool) -> list[object]:
        return [{"phone": f"+44{n:05}", "at": at, **more} for n in range(REMOVED[table])]

    def gives_a_key_away(table: int) -> bool:
        """A run begins with 16 bytes, which may be its secret. Each grave has a digest, and then its rank."""
        rank = (2**63 + 5).to_bytes(8, "big")
        for key in keys(c, f"tables/{table}/"):
            body = s3(c, "GET", f"/turntable/{key}")[1]
            first = body.find(rank)
            starts = [body[at:at + 16] for at in range(max(first - 96, 0), first)]
            if any(hashlib.sha256(start + b"\x08+4400000").digest()[:16] in body for start in starts):
                return True
        return False

    for table in REMOVED:
        c.call("PUT", f"/v1/tables/{table}", {"columns": columns, "key": ["phone"], "newest_by": "at"}).ok()
        c.append(table, rows(table, 5, _turntable_deleted=True)).ok()
    assert wait_until(lambda: gives_a_key_away(1) and gives_a_key_away(2), 60), "the case can't see the secret"
    assert migrate(c)
    assert wait_until(lambda: c.cli("finish-upgrade", "--url", c.url(), "--token", c.token).returncode == 0, 30)
    expect(wait_until(lambda: not gives_a_key_away(1) and not gives_a_key_away(2), 90, 1), "the bucket still confirms a guess at a removed key")
    for table in REMOVED:
        c.append(table, rows(table, 4)).ok()
        expect(c.rows(table) == [], f"late rows have brought removed keys of {table} back")
        c.append(table, rows(table, 6)[:1]).ok()
        expect(len(c.rows(table)) == 1, f"a newer row is not in {table}")
    c.cli("verify").check_returncode()


main(case)
