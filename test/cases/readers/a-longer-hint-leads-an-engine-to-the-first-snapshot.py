# needs: readers
"""P150. An engine asks for the hint's size, and then for that many bytes. If "9" becomes "10" in between, it reads "1", and gets the first snapshot for the newest."""
import contextlib
import os

from harness import Cluster, expect, main, wait_until
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.table import StaticTable


def case() -> None:
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_ENDPOINT_URL_STS="http://127.0.0.1:1")
    c = Cluster("--nodes 1", epoch_length="250ms")
    c.create("t")
    folder = c.call("PATCH", "/v1/tables/t", {"publish": {"every": "1s", "keep": "1h"}}).ok().json()["publish"]["location"] + "/metadata"
    store = c.info["store"]
    properties = {"s3.endpoint": store["endpoint"], "s3.access-key-id": store["engine_access_key"], "s3.secret-access-key": store["engine_secret_key"], "client.region": "us-east-1"}
    hint = PyArrowFileIO(properties).new_input(f"{folder}/version-hint.text")
    assert wait_until(hint.exists, 60)

    def rows(number: bytes) -> int:
        return len(StaticTable.from_metadata(f"{folder}/v{number.decode()}.metadata.json", properties).scan().to_arrow())

    def read_across_a_publication() -> None:
        before, opened = hint.open().read(), hint.open()
        had = rows(before)
        c.append("t", [{"id": 1}]).ok()
        assert wait_until(lambda: hint.open().read() != before, 60)
        with contextlib.suppress(OSError):  # An error is a right answer.
            got = rows(read := opened.read())
            expect(got >= had, f"the hint was {before!r}, with {had} rows, and then an engine got {read!r}, with {got}")
    for _ in range(11):
        read_across_a_publication()


main(case)
