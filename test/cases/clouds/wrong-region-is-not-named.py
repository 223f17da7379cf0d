"""S3 answers a request for the wrong region with 301, and names the bucket's own in a header. The node must use that region, or name it."""
from _mock_aws import Node, Store, error
from harness import expect, main


def hook(request):
    if request.region != "eu-west-1":
        return error(301, "PermanentRedirect", "The bucket you are attempting to access must be addressed using the specified endpoint.", {"x-amz-bucket-region": "eu-west-1"})


def case():
    node = Node(Store(hook), AWS_REGION="eu-west-1")
    expect(node.works(), f"in the right region the node takes no write: {node.last_words()}")
    node.down()
    node = Node(Store(hook), AWS_REGION=None)
    expect(node.works(20) or "eu-west-1" in node.log("node"), f"the node takes no write, and does not name the bucket's region: {node.last_words()}")


main(case)
