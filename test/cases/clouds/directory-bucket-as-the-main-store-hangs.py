"""A directory bucket lists in no order, so it can only be a pack store. A node that is given one as `--store` must say so, and end."""
from _mock_aws import Node, Store
from harness import expect, main, wait_until


def case():
    node = Node(Store(), store="s3://a--use1-az4--x-s3")
    expect(wait_until(lambda: not node.is_running("node"), 20) and "--pack-stores" in node.log("node"), f"the node says: {node.last_words()}")


main(case)
