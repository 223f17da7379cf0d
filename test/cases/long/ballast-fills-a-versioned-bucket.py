# takes: 35
# seconds: 600
"""A stall for good. A bucket with versioning reaches its quota, against which old versions count. The nodes may delete versions, and most of it is packs.
Ballast that stays as an old version makes no room, and each try to put it back takes what garbage collection has freed. Short epochs only save time."""
import math
import os
import re
import threading
from typing import Any

from _mock_aws import Node, Store, error
from harness import expect, main, wait_until


class Versioned(Store):
    """Each object has one version, which keeps its room until it is deleted by its id."""

    def __init__(self) -> None:
        self.sizes: dict[str, int] = {}
        self.quota, self.lock = math.inf, threading.RLock()
        super().__init__()

    def kept(self, prefix: str = "") -> dict[str, int]:
        with self.lock:
            return {key: size for key, size in self.sizes.items() if size and key.startswith(prefix)}

    def serve(self, r: Any) -> Any:
        with self.lock:
            if "versions" in r.query:
                found = sorted(key for key in self.sizes if key.startswith(r.query["prefix"]) and key > r.query["key-marker"])
                versions = "".join(f"<Version><Key>{key}</Key><VersionId>v</VersionId></Version>" for key in found)
                return 200, f"<ListVersionsResult>{versions}</ListVersionsResult>", {}
            if r.method == "PUT":
                if r.body and sum(self.sizes.values()) + len(r.body) > self.quota:
                    return error(403, "QuotaExceeded")
                self.sizes[r.key] = len(r.body)
            for key in re.findall("<Key>([^<]*)</Key><VersionId>", r.body.decode()) if "delete" in r.query else []:
                self.sizes.pop(key, None)
            status, body, headers = super().serve(r)
        return status, body, {**headers, "x-amz-version-id": "v"} if r.key and status == 200 else headers


def case() -> None:
    aws = Versioned()
    node = Node(aws, TURNTABLE_EPOCH_LENGTH="3s").with_table()
    told: list[int] = []

    def write() -> bool:
        """A checkpoint takes far less room than the packs of such writes."""
        reply = node.append("scans", [{"id": len(told), "val": load}], key=f"key-{len(told)}")
        told.extend([len(told)] if reply.status == 200 else [])
        return reply.status == 200
    load = os.urandom(10_000).hex()
    assert wait_until(lambda: write() and len(told) >= 50 and aws.kept("ballast/"), 120, 0.1), node.last_words()
    with aws.lock:
        aws.quota, before = sum(aws.sizes.values()), aws.kept("ballast/")
    assert wait_until(lambda: not write(), 120, 0.01)
    enough = len(told) + 10
    went_on = wait_until(lambda: write() and len(told) >= enough, 120, 0.1)
    expect(went_on, f"writes are refused, and ballast has {sum(aws.kept('ballast/').values())} of the quota's {aws.quota} bytes")
    deleted = [key for key in before if ("freight", key) not in aws.objects]
    expect(not aws.kept().keys() & deleted, "deleted ballast keeps its room")
    expect([row["id"] for row in node.rows("scans", "?columns=id")][:len(told)] == told, "acknowledged rows are missing")


main(case)
