# takes: 50
"""docs/recovery.md: a member "whose machine has rebooted, first catches up from the others... That takes a few seconds, and needs nothing from you".

Of five members, one is gone, and its replacement fails at its start. Four sound ones are left. They are then rebooted one at a time, each with its sound disk.
The first two give up their votes and set their disks aside, and then can't come back, because the failed replacement holds the only place for a learner. The third reboot stops the catalog.
With CONTROL=1 no replacement is tried."""
import os
import shutil
import socket
import time

from _durability_parts import stop, write
from harness import Cluster, expect, main, wait_until


def reboot(c, name):
    """A copy of its directory has lost the note in /dev/shm, as after a reboot or in a new container."""
    stop(c, name)
    shutil.copytree(c.directory / name, c.directory / "copy")
    shutil.rmtree(c.directory / name)
    os.rename(c.directory / "copy", c.directory / name)
    starts = c.log(name).count("is serving")
    c.start(name)
    return wait_until(lambda: c.log(name).count("is serving") > starts, 60)


def case():
    c = Cluster("--nodes 1 --catalog-members 5")
    c.create("scans")
    write(c, "scans", *range(10))
    *sound, gone = c.names("catalog")
    addresses = [url.removeprefix("https://") for url in c.info["catalog"]["endpoints"][:4]] + ["127.0.0.1:9100"]
    c.kill(gone)
    time.sleep(6)
    if not os.environ.get("CONTROL"):
        with socket.create_server(("127.0.0.1", 9101)):  # its peer port
            c.parts["new"] = {**c.parts[gone], "name": "new", "argv": [c.parts[gone]["argv"][0], "catalog", "--dir", str(c.directory / "new"),
                                                                       "--listen", addresses[-1], "--members", ",".join(addresses), "--replace"]}
            c.start("new")
            assert wait_until(lambda: not c.is_running("new"), 60) and "copying from the others" in c.log("new"), c.log("new")[-600:]
    time.sleep(6)

    stuck = [name for name in sound[:3] if not reboot(c, name)]
    aside = [name for name in stuck if (c.directory / name / "run/replaced").exists()]
    for name in stuck:
        print(name, c.log(name).splitlines()[-1][-160:])
    writes = wait_until(lambda: c.append("scans", [{"id": 10}], key="next", timeout=5).status == 200, 20)
    expect(not stuck, f"{len(stuck)} of 3 members with sound disks have not come back from a reboot, and {len(aside)} have set their disks aside. Writes go on: {bool(writes)}")


main(case)
