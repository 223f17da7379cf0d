"""Some stores answer 501 to a CRC-32C. AWS_REQUEST_CHECKSUM_CALCULATION=when_required is the usual way out, and must work.
Without it, a store that takes checksums must go on getting them."""
from _mock_aws import Node, Store, error, has_checksum
from harness import expect, main


def hook(request):
    if "X-Amz-Checksum-Crc32c" in request.headers:
        return error(501, "NotImplemented", "Header 'x-amz-checksum-crc32c' not implemented")


def case():
    node = Node(ordinary := Store())
    assert node.works(), node.last_words()
    node.down()
    expect(all(has_checksum(request) for request in ordinary.requests if request.method == "PUT"), "by default, an object is put without a checksum")
    node = Node(Store(hook), AWS_REQUEST_CHECKSUM_CALCULATION="when_required")
    expect(node.works(20), f"the node takes no write: {node.last_words()}")


main(case)
