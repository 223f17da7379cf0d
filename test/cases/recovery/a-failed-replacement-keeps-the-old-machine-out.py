# takes: 30
"""docs/recovery.md: a member whose machine has rebooted "catches up from the others... and needs nothing from you". One that has been replaced "exits and says" so.

One of three members is away, and its replacement fails at its start. The old machine then comes back with its sound disk. It neither returns nor says
that it has been replaced, so the catalog stays at two voters. With CONTROL=1 no replacement is tried."""
import os
import socket
import time

from _durability_parts import write
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1 --catalog-members 3")
    c.create("scans")
    write(c, "scans", *range(10))
    *_, old = c.names("catalog")
    addresses = [url.removeprefix("https://") for url in c.info["catalog"]["endpoints"][:2]] + ["127.0.0.1:9100"]
    c.kill(old)
    if not os.environ.get("CONTROL"):
        with socket.create_server(("127.0.0.1", 9101)):  # its peer port
            c.parts["new"] = {**c.parts[old], "name": "new", "argv": [c.parts[old]["argv"][0], "catalog", "--dir", str(c.directory / "new"),
                                                                      "--listen", addresses[-1], "--members", ",".join(addresses), "--replace"]}
            c.start("new")
            assert wait_until(lambda: not c.is_running("new"), 60) and "copying from the others" in c.log("new"), c.log("new")[-600:]
    time.sleep(6)
    (c.directory / old).touch()  # It then doubts its disk, as after a reboot.
    c.start(old)
    settled = wait_until(lambda: c.log(old).count("is serving") > 1 or "has been replaced" in c.log(old), 90)
    expect(settled, f"after 90 s the old member still says: {c.log(old).splitlines()[-1][-90:]}")


main(case)
