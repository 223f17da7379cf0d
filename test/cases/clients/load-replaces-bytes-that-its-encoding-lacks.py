# fails: a byte that windows-1252 lacks, load exited with 0
"""reference/values.md: a string comes back as "the same characters", and invalid text is refused.

That holds only for UTF-8. In UTF-16, or with --encoding, load stores U+FFFD for what it can't decode, and succeeds. So the ü of a file
that was saved as "CSV (MS-DOS)" is lost when it is loaded with the --encoding windows-1252 that load itself suggests."""
from _loading import load
from harness import Cluster, expect, main

TEXT = "parcel,depot\nP1,Leeds\nP2,München"


def case():
    cluster = Cluster()
    assert load(cluster, TEXT.encode("cp850")).stopped_naming("--encoding windows-1252")
    assert load(cluster, TEXT.encode("cp1252"), "--encoding", "windows-1252").values("depot") == ["Leeds", "München"]
    for what, contents, flags in (
        ("a byte that windows-1252 lacks", TEXT.encode("cp850"), ["--encoding", "windows-1252"]),
        ("UTF-16 that is cut off within a character", TEXT.encode("utf-16")[:-1], []),
    ):
        got = load(cluster, contents, *flags)
        expect("\ufffd" not in str(got.rows), f"with {what}, {got} {got.rows!a}")


main(case)
