"""P150: a published table's hint leads to its newest snapshot. The hint is lost together with the catalog. After the restore the metadata files are numbered
from the start again, below those that are there. Iceberg's Java reader goes on from the hint to the last number that exists, and so gets deleted rows."""
import json
import re

from _durability_parts import (
    get,
    keys,
    lose,
    lose_catalog,
    must,
    s3,
    start,
    tool,
    write,
)
from harness import Cluster, expect, main, wait_until

FOLDER = "tables/1/iceberg/metadata/"
HINT = FOLDER + "version-hint.text"


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="1s")
    c.create("t")
    assert c.cli("publish", "t", "--every", "2s", "--keep", "1h").returncode == 0

    def numbers() -> list[int]:
        return [int(number) for key in keys(c, FOLDER) for number in re.findall(r"/v(\d+)\.metadata", key)]

    def hint() -> int:
        status, body, _ = s3(c, "GET", f"/turntable/{HINT}")
        return int(body) if status == 200 else 0

    def version_in(number: int) -> int:
        return int(json.loads(get(c, f"{FOLDER}v{number}.metadata.json"))["last-sequence-number"])

    def await_published(version: int) -> None:
        assert wait_until(lambda: hint() and version_in(hint()) >= version, 60)

    for n in range(5):
        await_published(write(c, "t", n)["version"])
    c.kill(*c.nodes)
    lose(c, HINT)
    lose_catalog(c)
    must(tool(c, "restore"))
    start(c)
    deleted = c.call("DELETE", "/v1/tables/t/rows?where=id.eq.1").ok().json()["version"]
    await_published(deleted)
    last = version_in(max(numbers()))
    expect(last >= deleted, f"the hint leads to the delete in version {deleted}, but the last metadata file has version {last}")


main(case)
