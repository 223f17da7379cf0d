"""A bucket with Object Lock's default retention takes no upload without Content-MD5 or a checksum header.
If parts had neither, writes would land, but from 5 MiB on no checkpoint would, and engines could not load the table."""
import base64
import hashlib
import os

from _mock_aws import Node, Store, error, has_checksum
from harness import expect, main


def hook(request):
    if request.method == "PUT" and not has_checksum(request):
        return error(400, "InvalidRequest", "Object Lock needs Content-MD5 or a checksum")
    if request.headers.get("Content-MD5") not in (None, base64.b64encode(hashlib.md5(request.body).digest()).decode()):
        return error(400, "BadDigest")


def case():
    node, rows = Node(Store(hook)).with_table(), [{"id": i, "val": base64.b64encode(os.urandom(3000)).decode()} for i in range(2500)]
    node.append("scans", rows).ok()
    reply = node.call("GET", "/iceberg/v1/namespaces/default/tables/scans", timeout=90)
    expect(reply.status == 200, f"a write of 10 MB landed, and an engine's load of the table got {reply.status} {reply.text}")
    expect(node.rows("scans") == rows, "the rows have changed")


main(case)
