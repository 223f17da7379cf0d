"""docs/reference/tables.md: by the deadline a deleted value is gone, also from "what a restore or the bundled store has set aside".
docs/reference/stores.md, of `orphans/` and `damaged-*`: "nodes have them removed after a seventh of `--erase-within`".

A bundled pack store gets a damaged header and is started once with --accept-loss.
The row is then deleted."""
import contextlib

from _durability_parts import await_store, start, stop
from harness import Cluster, expect, main, wait_until

DEADLINE = 60


def case():
    c = Cluster("--nodes 1 --pack-stores 3", epoch_length="500ms", erase_within=f"{DEADLINE}s")
    c.create("scans")

    def log_with(name, value):
        return next(((f, b) for f in (c.directory / name / "log").iterdir() if value in (b := f.read_bytes())), None)

    c.append("scans", [{"id": 1, "val": "PHONE-0170-1-SECRET"}]).ok()
    store = next(name for name in c.parts if name.startswith("pack") and log_with(name, b"PHONE-0170-1-"))
    for n in range(10, 15):
        c.append("scans", [{"id": n}]).ok()
    c.kill(*c.nodes)  # so that nothing is swept before it has been seen
    stop(c, store)
    file, log = log_with(store, b"PHONE-0170-1-")
    with open(file, "r+b") as f:
        f.seek(log.rfind(b"packs/", 0, log.find(b"PHONE-0170-1-")))
        f.write(b"XXXX")
    c.parts[store]["argv"].append("--accept-loss")
    c.start(store)
    assert await_store(c, store)

    def left():
        found = []
        for f in (c.directory / store).glob("damaged-*"):
            with contextlib.suppress(FileNotFoundError):
                if b"PHONE-0170-" in f.read_bytes():
                    found.append(f.name)
        return found

    assert left(), "nothing was set aside"
    start(c)
    assert c.call("DELETE", "/v1/tables/scans/rows?where=id.le.2").ok().json()["rows"] == 1
    wait_until(lambda: not left(), 3 * DEADLINE, 1)
    expect(not left(), f"{3 * DEADLINE} s after the delete, with --erase-within {DEADLINE}s, the value is still in {left()}")


main(case)
