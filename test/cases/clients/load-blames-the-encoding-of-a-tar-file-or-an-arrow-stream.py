# fails: with a file in the format
"""reference/load.md: "For a zip archive and the like, it says how to convert the file."

For a .tar.gz, and for what `turntable read --format arrow` prints, load says that the header is not UTF-8, and suggests --encoding."""
import io
import subprocess
import tarfile

from _loading import CLEAN, load
from harness import BINARY, Cluster, expect, main


def case():
    cluster = Cluster()
    assert load(cluster, b"PK\x03\x04" + bytes(40)).stopped_naming("zip")
    assert load(cluster, CLEAN, table="scans").status == 0
    archive, entry = io.BytesIO(), tarfile.TarInfo("scans.csv")
    entry.size = len(CLEAN)
    with tarfile.open(fileobj=archive, mode="w:gz") as tar:
        tar.addfile(entry, io.BytesIO(CLEAN.encode()))
    stream = subprocess.run([BINARY, "read", "scans", "--format", "arrow", "--dir", cluster.directory], capture_output=True, check=True).stdout
    for word, contents in ("tar", archive.getvalue()), ("arrow", stream):
        got = load(cluster, contents, suffix="dat")
        expect(len(got.rows) == 4 or got.stopped_naming(word), f"with a file in the format {word}, {got}")


main(case)
