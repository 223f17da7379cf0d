"""docs/second-region.md: a destination that is wrong, full or another's gets a clear refusal, and nothing there is changed."""
import tempfile
from typing import Any

from _durability_parts import Proxy, add_part, put, tool, write
from _regions import contents, listing, mirror_once, spawn_mirror
from harness import Cluster, expect, main


def refused(c: Cluster, to: str, words: str) -> None:
    """Both with --once and without."""
    for flags in ["--once"], []:
        mirror = spawn_mirror(c, to, *flags)
        said = mirror.communicate(timeout=90)[1]
        expect(mirror.returncode == 1 and words in said, f"a mirror to {to} ends with {mirror.returncode}, and does not say {words!r}: {said[-500:]}")


def proxy_of(c: Cluster, part: str, before: Any) -> str:
    class View:  # for which the proxy's store is that part
        parts, info, nodes = {"store": c.parts[part]}, c.info, []

    return str(Proxy(View, before=before).url)


def case() -> None:
    c = Cluster("--nodes 1 --pack-stores 3")
    c.create("scans")
    write(c, "scans", 1, pad=50_000)
    own, copy = c.parts["store"]["url"], add_part(c, "copy", "store", 9100)
    refused(c, own, "holds the cluster")
    refused(c, own + "/turntable/tables/copy", "inside a folder")
    refused(c, c.parts[c.names("pack-store")[0]]["url"], "is no mirror")
    expect(not [key for key in listing(c, "store") if "mirror" in key], "a refused mirror has left an object in the cluster's store")

    put(c, "accounts/2026.csv", b"not ours", "copy")
    put(c, "odd/mirror-head", b"nor this", "copy")
    stranger = Cluster(f"--nodes 1 --base-port 8400 --secret {c.info['secret']}", tempfile.mkdtemp())
    mirror_once(stranger, copy + "/turntable/theirs")
    before = contents(c, "copy")
    refused(c, copy, "accounts/2026.csv")
    refused(c, copy + "/turntable/odd", "is not Turntable's")
    refused(c, copy + "/turntable/theirs", "is a mirror of the cluster")
    refused(c, copy + "/no-such-bucket", "NoSuchBucket")
    refused(c, "ftp://127.0.0.1:9100", "must look like")
    spare = add_part(c, "spare", "catalog", 9110)
    for store, words in (copy, "is no mirror"), (own, "is no mirror"):
        done = tool(c, "restore", "--promote", catalog=spare, store=store, bare=True)
        expect(done.returncode == 1 and words in done.said, f"a promotion of {store}: {done.said}")
    expect(contents(c, "copy") == before, "a refusal has changed another's objects")

    def be_full(request: Any) -> None:
        if request.command == "PUT" and len(request.body) > 10_000:
            request.refuse(507)

    refused(c, proxy_of(c, "copy", be_full) + "/turntable/full", "store is full")
    done = tool(c, "restore", "--promote", catalog=spare, store=copy + "/turntable/full", bare=True)
    expect(done.returncode == 1 and "not finished its first copy" in done.said, f"a promotion of a copy that lacks a table: {done.said}")
    mirror_once(c, copy + "/turntable/full")


main(case)
