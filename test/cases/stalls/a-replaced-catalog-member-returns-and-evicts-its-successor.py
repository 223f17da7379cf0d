# takes: 60
"""docs/recovery.md: "To replace a member whose disk is damaged or whose machine is gone, start it once with `--replace`."
Losing one of three members, and no more, stalls writes only for a moment.

The third member's machine is away, and is replaced at a new address just as the manual says. Then the old machine comes back. Members that
exit are started again, as the systemd unit does. The old member takes its place back by removing the healthy new one, which then does the same.
If a member fails during that, the catalog is down although the two others of the operator's three run. With CONTROL=1 the old machine stays away."""
import os
import threading
import time

from _durability_parts import set_flag, stop, write
from harness import Cluster, expect, main, wait_until

REMOVED = "this member was removed from the catalog"


def case():
    c = Cluster("--nodes 1 --catalog-members 3")
    c.create("scans")
    write(c, "scans", 0)
    first, second, old = c.names("catalog")
    members = [url.removeprefix("https://") for url in c.info["catalog"]["endpoints"][:2]] + ["127.0.0.1:9100"]

    def start_member(name):
        before = c.log(name).count("is serving") if name != "new" else 0
        c.start(name)
        assert wait_until(lambda: c.log(name).count("is serving") > before, 60), c.log(name)[-600:]

    c.kill(old)
    c.parts["new"] = {**c.parts[old], "name": "new", "argv": [c.parts[old]["argv"][0], "catalog", "--dir", str(c.directory / "new"),
                                                              "--listen", members[2], "--members", ",".join(members), "--replace"]}
    start_member("new")
    c.parts["new"]["argv"].remove("--replace")
    for name in first, second:
        stop(c, name)
        set_flag(c, "--members", ",".join(members), [name])
        start_member(name)
    stop(c)
    set_flag(c, "--catalog", ",".join(f"https://{member}" for member in members))
    c.start(*c.nodes)
    assert c.await_ready()
    write(c, "scans", 1)

    def supervise():
        while True:
            c.start(*(name for name in (["new"] if os.environ.get("CONTROL") else ["new", old]) if not c.is_running(name)))
            time.sleep(1)

    threading.Thread(target=supervise, daemon=True).start()
    time.sleep(40)
    times = c.log("new").count(REMOVED)
    copies = c.log(old).count("copying from the others")
    wait_until(lambda: not times or c.log(old).count("copying from the others") > copies, 30, 0.005)
    c.kill(first)
    writes = wait_until(lambda: c.append("scans", [{"id": 2}], key="last", timeout=5).status == 200, 30)
    expect(not times, f"the replaced member came back and put its successor out {times} times in 40 s. Writes went on within 30 s of one more member's failure: {writes}")
    assert writes


main(case)
