"""docs/recovery.md: `verify` finds a catalog that is older than the store. If the store refuses the listing that would show that, it must not exit with 0."""
from typing import Any

from _durability_parts import Proxy, must, tool, write
from harness import Cluster, expect, main


def refuse_packs(request: Any) -> None:
    if "prefix=packs" in request.path:
        request.refuse(403)


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", 1)
    must(tool(c, "verify"))
    done = tool(c, "verify", store=Proxy(c, before=refuse_packs).url)
    assert "scans: ok" in done.said and "could not check" in done.said, done.said
    expect(done.returncode == 1, f"verify exits with {done.returncode}: {done.said}")


main(case)
