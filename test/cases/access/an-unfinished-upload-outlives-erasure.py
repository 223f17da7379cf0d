"""docs/tables.md: erasure takes removed values out of the store by `--erase-within`.
A node that dies in a compaction leaves the parts of an upload, which no listing of objects shows. They must go without a lifecycle rule, and
so must an engine's. Someone else's upload must stay, and so must one whose file could still be committed. A bucket whose versioning keeps
a deleted file beyond the deadline must be named in the log. Short epochs only compress time."""
import time

from _mock_aws import Node, Store, iso
from harness import expect, main, wait_until


class Bucket(Store):
    def __init__(self):
        self.begun, self.deleted_at = {}, None
        super().__init__()

    def serve(self, r):
        if r.method == "GET" and "uploads" in r.query:
            listed = "".join(f"<Upload><Key>{key}</Key><UploadId>{name}</UploadId><Initiated>{iso(time.time() - 3600)}</Initiated></Upload>"
                             for name, key in self.begun.copy().items() if name in self.uploads)
            return 200, f"<ListMultipartUploadsResult>{listed}</ListMultipartUploadsResult>", {}
        if "versions" in r.query:
            key, at = "<Key>tables/1/data/old.parquet</Key>", iso(self.deleted_at or time.time())
            listed = f"<DeleteMarker>{key}<IsLatest>true</IsLatest><LastModified>{at}</LastModified></DeleteMarker><Version>{key}</Version>"
            return 200, f"<ListVersionsResult>{listed * (r.query['prefix'] == 'tables/')}</ListVersionsResult>", {}
        status, body, headers = super().serve(r)
        return status, body, {**headers, "x-amz-version-id": "v"}


def case():
    aws = Bucket()
    node = Node(aws, TURNTABLE_EPOCH_LENGTH="250ms", TURNTABLE_ERASE_WITHIN="30s").with_table()
    node.append("scans", [{"id": 1}]).ok()

    def files():
        return [key for _, key in aws.objects.copy() if key.startswith("tables/1/data/")]

    assert wait_until(files, 60)
    staged = node.call("GET", "/iceberg/rw/v1/namespaces/default/tables/scans").ok().json()["metadata"]["location"].removeprefix("s3://freight/")
    begun = {"compaction": files()[0], "engine": f"{staged}/data/a.parquet", "running": "tables/1/data/7fffffff-a.parquet", "foreign": "videos/00000001-a.mp4"}
    aws.uploads.update({name: {} for name in begun})
    aws.begun = begun
    wait_until(lambda: len(aws.uploads) <= 2, 60)
    expect(sorted(aws.uploads) == ["foreign", "running"], f"these uploads are left: {sorted(aws.uploads)}")
    expect("noncurrent versions" not in node.log("node"), "a version is named before its deadline")
    aws.deleted_at = time.time() - 3600
    expect(wait_until(lambda: "noncurrent versions" in node.log("node"), 60), "a version outlives the deadline in silence")


main(case)
