"""For every AWS tool, AWS_ENDPOINT_URL_S3 outranks AWS_ENDPOINT_URL. A node that ignored it would send its rows to Amazon.
Here both are set, to loopback. An http:// URL in `--store` must outrank both."""
from _mock_aws import Node, Store
from harness import expect, main


def case():
    for right in "AWS_ENDPOINT_URL", "--store", "AWS_ENDPOINT_URL_S3":
        stores = {name: Store() for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "--store")}
        node = Node(stores["AWS_ENDPOINT_URL"], store=f"{stores['--store'].url}/freight" if right == "--store" else "s3://freight",
                    AWS_ENDPOINT_URL_S3=None if right == "AWS_ENDPOINT_URL" else stores["AWS_ENDPOINT_URL_S3"].url)
        assert node.works(), node.last_words()
        node.down()
        used = [name for name, store in stores.items() if any(request.bucket for request in store.requests)]
        expect(used == [right], f"the bucket's requests should go to {right}, and went to {used}")


main(case)
