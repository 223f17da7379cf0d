# takes: 50
"""In a bucket with versioning, an ordinary delete keeps the object and adds a delete marker. For packs those would be millions a day.
Garbage collection must leave neither under load, and must touch the versions of nothing else. If it may not delete versions, it must go on, and say so."""
import re

from _mock_aws import Node, Store
from _steady_load import Load
from harness import expect, main, wait_until

PAGE, SHORT_LIVED = 100, ("packs/", "stamps/")


class Versioned(Store):
    """Each object has one version."""

    def __init__(self, allowed):
        self.allowed, self.marked, self.purged = allowed, set(), set()
        super().__init__()

    def serve(self, r):
        if "versions" in r.query:
            found = sorted(key for _, key in self.objects.copy() if key.startswith(r.query["prefix"]) and key > r.query["key-marker"])
            more = f"<IsTruncated>true</IsTruncated><NextKeyMarker>{found[PAGE - 1]}</NextKeyMarker><NextVersionIdMarker>v</NextVersionIdMarker>" if found[PAGE:] else ""
            versions = "".join(f"<Version><Key>{key}</Key><VersionId>v</VersionId></Version>" for key in found[:PAGE])
            return 200, f"<ListVersionsResult>{more}{versions}</ListVersionsResult>", {}
        for key, version in re.findall("<Key>(.*?)</Key>(<VersionId>v<)?", r.body.decode()) if "delete" in r.query else []:
            if version and not self.allowed:
                return 200, f"<DeleteResult><Error><Key>{key}</Key><Code>AccessDenied</Code></Error></DeleteResult>", {}
            (self.purged if version else self.marked).add(key)
        status, body, headers = super().serve(r)
        return status, body, {**headers, "x-amz-version-id": "v"} if r.key and status == 200 else headers


def packs(keys):
    return {key for key in keys.copy() if key.startswith(SHORT_LIVED)}


def collect(aws):
    node = Node(aws, TURNTABLE_EPOCH_LENGTH="2s").with_table()
    load = Load(node, rate=100)
    expect(wait_until(lambda: len(packs(aws.marked) | packs(aws.purged)) > 500, 90), f"no packs are collected: {node.last_words()}")
    load.stop(15)
    load.check()
    node.down()
    return node.log("node")


def case():
    collect(aws := Versioned(allowed=True))
    expect(not packs(aws.marked), f"{len(packs(aws.marked))} packs have left a version and a delete marker")
    expect(aws.purged == packs(aws.purged), f"versions were deleted of {aws.purged - packs(aws.purged)}")
    expect("s3:DeleteObjectVersion" in collect(Versioned(allowed=False)), "the node does not name the right that it lacks")


main(case)
