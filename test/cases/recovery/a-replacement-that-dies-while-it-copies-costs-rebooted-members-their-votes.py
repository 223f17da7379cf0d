# takes: 35
"""docs/recovery.md: a member "whose machine has rebooted, first catches up from the others... That takes a few seconds, and needs nothing from you".

Of five members, one is gone, and its replacement dies while it copies. A learner gets its name when it first hears from the leader, and not when it has caught up.
The four sound members are then rebooted one at a time. The first two gave up their votes, set their disks aside and could not come back. The third reboot stopped all writes.
With CONTROL=1 the replacement exits at its start, before it has a name."""
import mmap
import os
import shutil
import socket
import time

from _durability_parts import stop, write
from harness import Cluster, expect, in_time, main, wait_until


def reboot(c, name):
    """A copy of its directory has lost the note in /dev/shm, as after a reboot or in a new container."""
    stop(c, name)
    shutil.copytree(c.directory / name, c.directory / "copy")
    shutil.rmtree(c.directory / name)
    os.rename(c.directory / "copy", c.directory / name)
    starts = c.log(name).count("is serving")
    c.start(name)
    return wait_until(lambda: c.log(name).count("is serving") > starts, 60)


def has_heard_its_name(c, name):
    """Whether a member's log has the replacement's address for clients, which comes with its name."""
    for path in (c.directory / name / "member/wal").glob("*.wal"):
        with open(path, "rb") as log, mmap.mmap(log.fileno(), 0, access=mmap.ACCESS_READ) as data:
            if data.find(b"https://127.0.0.1:9100") >= 0:
                return True
    return False


def case():
    c = Cluster("--nodes 1 --catalog-members 5")
    c.create("scans")
    write(c, "scans", *range(10))
    for n in range(100):  # A copy then takes a moment.
        c.create(f"wide{n}", **{f"c{os.urandom(25).hex()}": "string" for _ in range(900)})
    *sound, gone = c.names("catalog")
    addresses = [url.removeprefix("https://") for url in c.info["catalog"]["endpoints"][:4]] + ["127.0.0.1:9100"]
    c.kill(gone)
    time.sleep(6)
    c.parts["new"] = {**c.parts[gone], "name": "new", "argv": [c.parts[gone]["argv"][0], "catalog", "--dir", str(c.directory / "new"),
                                                               "--listen", addresses[-1], "--members", ",".join(addresses), "--replace"]}
    if os.environ.get("CONTROL"):
        with socket.create_server(("127.0.0.1", 9101)):  # its peer port
            c.start("new")
            assert wait_until(lambda: not c.is_running("new"), 60), c.log("new")[-600:]
    else:
        c.start("new")
        assert wait_until(lambda: has_heard_its_name(c, sound[0]), 60, 0.002), c.log("new")[-600:]
        c.kill("new")
        in_time((c.directory / "new/run/seal").read_text() == "learning", "the replacement has finished its copy")
    time.sleep(6)

    stuck = [name for name in sound[:3] if not reboot(c, name)]
    aside = [name for name in stuck if (c.directory / name / "run/replaced").exists()]
    for name in stuck:
        print(name, c.log(name).splitlines()[-1][-160:])
    writes = wait_until(lambda: c.append("scans", [{"id": 10}], key="next", timeout=5).status == 200, 20)
    expect(not stuck, f"{len(stuck)} of 3 members with sound disks have not come back from a reboot, and {len(aside)} have set their disks aside. Writes go on: {bool(writes)}")


main(case)
