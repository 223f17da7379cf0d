"""In GovCloud and in China a bucket's ARN has the same partition as the role's. With `arn:aws:`, the keys that an engine gets there would allow it nothing."""
import re
import time

from _mock_aws import Node, Store, from_sts
from harness import expect, main


def hook(request):
    if request.sts.get("Action") == "AssumeRole":
        return from_sts("AssumeRole", "vended", time.time() + 3600)


def case():
    for partition, region in {"aws": "eu-west-1", "aws-us-gov": "us-gov-west-1", "aws-cn": "cn-north-1"}.items():
        node = Node(aws := Store(hook), f"--engine-role arn:{partition}:iam::123456789012:role/engine", AWS_REGION=region).with_table()
        node.call("GET", "/iceberg/v1/namespaces/default/tables/scans", headers={"X-Iceberg-Access-Delegation": "vended-credentials"}).ok()
        node.down()
        named = {found for request in aws.requests for found in re.findall("arn:([^:]*):s3:", request.sts.get("Policy", ""))}
        expect(named == {partition}, f"with a role in the partition {partition}, the session policy names buckets in {named}")


main(case)
