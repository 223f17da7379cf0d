"""Promise 1, and nothing old takes a write. A proxy fails over to an old copy of the store, and back a moment later. In between the copy takes
a pack. The check that follows the upload reaches the right store again and passes, so a write is acknowledged whose rows only the copy has."""
import time
from typing import Any

from _durability_parts import Proxy, add_copy, ids, s3, start, stop
from harness import Cluster, expect, main


def case() -> str:
    c = Cluster("--nodes 1")
    c.create("t")
    astray: list[float] = []

    def before(request: Any) -> None:
        if request.command == "PUT" and b"second-write" in request.body and (not astray or time.monotonic() < astray[0] + 0.5):
            astray.append(time.monotonic())
            request.refuse(s3(c, "PUT", request.path, request.body, part="old")[0])

    stop(c)
    add_copy(c, "old", 9100)
    Proxy(c, before)
    start(c)
    c.append("t", [{"id": 1}]).ok()
    status = c.append("t", [{"id": 2, "val": "second-write"}]).status
    assert astray
    c.kill(*c.nodes)  # Its memory has the rows.
    start(c, ready=False)
    expect(c.await_ready(), f"the write got {status}, and the right store is now refused: {c.log(c.nodes[0])[-300:]}")
    found = ids(c, "t")
    expect(found == [1, 2] or found == [1] and status != 200, f"the write got {status}, and a read gives {found}")
    return f"the write got {status}, and the copy took {len(astray)} packs"


main(case)
