"""A bucket's policy denies every upload that does not name its KMS key, and S3 refuses that header anywhere else.
Writes and checkpoints in parts must land. An engine must be told of the key, and its session must be allowed to use KMS."""
import base64
import os

from _mock_aws import Node, Store, error, from_sts
from harness import expect, main

KEY = "arn:aws:kms:us-east-1:123456789012:key/made-up"


def hook(request):
    if request.sts.get("Action") == "AssumeRole":
        return from_sts("AssumeRole", "vended", 2**32)
    asked = request.headers.get("x-amz-server-side-encryption"), request.headers.get("x-amz-server-side-encryption-aws-kms-key-id")
    begins_object = "uploads" in request.query or (request.method == "PUT" and "uploadId" not in request.query)
    if begins_object and asked != ("aws:kms", KEY):
        return error(403, "AccessDenied")
    if not begins_object and any(asked):
        return error(400, "InvalidArgument")


def case():
    node = Node(aws := Store(hook), "--engine-role arn:aws:iam::123456789012:role/engine", store=f"s3://freight?sse=aws:kms&kms-key={KEY}")
    expect(node.works(20), f"the node takes no write: {node.last_words()}")
    node.append("scans", [{"id": i, "val": base64.b64encode(os.urandom(3000)).decode()} for i in range(2500)]).ok()
    loaded = node.call("GET", "/iceberg/v1/namespaces/default/tables/scans", headers={"X-Iceberg-Access-Delegation": "vended-credentials"}, timeout=90)
    expect(loaded.status == 200, f"an engine's load got {loaded.text}")
    assert any("uploads" in request.query for request in aws.requests)
    catalog = node.call("GET", "/iceberg/v1/config").ok().json()
    config = catalog["defaults"] | catalog["overrides"] | loaded.json()["config"]
    expect((config.get("s3.sse.type"), config.get("s3.sse.key")) == ("kms", KEY), f"the engine is told of {sorted(config)}")
    expect(any("kms:Decrypt" in request.sts.get("Policy", "") for request in aws.requests), "the engine's session may not decrypt")


main(case)
