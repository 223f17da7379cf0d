"""P1 and P88: a restore gives way to nodes that use the store with another catalog. The catalog hangs, so the operator restores into a new one, and
has missed the nodes, which only answer 503. The old catalog comes back while the new one is filled, and its nodes acknowledge writes.
The restore must fail or have those, and so must the next. A short pause of the new catalog stands for a large one, which takes hundreds of transactions."""
import concurrent.futures
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    for n in range(300):
        c.new_token(f"depot-{n}", "append")
    must(tool(c, "backup", "b"))
    c.pause(*(old := c.names("catalog")))
    time.sleep(6)
    spare = add_part(c, "spare", "catalog", 7950)
    time.sleep(1)
    log = next((c.directory / "spare/member/wal").glob("*.wal"))
    unwritten = log.stat().st_mtime_ns
    restoring = concurrent.futures.ThreadPoolExecutor().submit(tool, c, "restore", "b", catalog=spare)
    assert wait_until(lambda: log.stat().st_mtime_ns != unwritten or restoring.done(), 60, 0.0005)
    c.pause("spare")
    c.resume(*old)
    time.sleep(0.7)
    acknowledged = {n for n in range(5) if c.append("t", [{"id": n}], timeout=0.3).status == 200}
    c.resume("spare")
    done = restoring.result()
    c.kill(*c.nodes, *old)
    if done.returncode:
        time.sleep(4)  # Until then, a restore takes the last markers for those of running nodes.
        done = must(restore_anyway(c, "b", catalog=(spare := add_part(c, "next", "catalog", 7960))))
    set_flag(c, "--catalog", spare)
    start(c)
    lost = acknowledged - set(ids(c, "t") or [])
    expect(not lost, f"{len(lost)} of {len(acknowledged)} acknowledged writes are lost, and restore said: {done.said}")
    return f"{len(acknowledged)} were acknowledged"


main(case)
