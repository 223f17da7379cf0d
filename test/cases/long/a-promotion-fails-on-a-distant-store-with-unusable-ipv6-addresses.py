# fails: tries at the promotion failed
# takes: 100
"""docs/reference/stores.md: an address of the store that "is new, fails, answers 403, or owes an answer for 0.3 s, is passed over until it answers a trial",
and "retries and hedges go to another address".

The name of a mirror's store has an IPv4 address and four IPv6 addresses, as a dual-stack name may have. Connections to the IPv6 addresses fail at once, as on a host without IPv6.
The store is far away, so the first answer on a new connection takes 0.6 s, and later ones 0.15 s. The promotion must work, and it is run six times.
With CONTROL=1 the name has only its IPv4 address."""
import http.server
import os
import subprocess
import time

from _durability_parts import Forwarder, add_part, tool, write
from _fronts import in_background
from _regions import lose_the_region, mirror_once
from harness import Cluster, expect, main

DEAD, SOUND = [f"2001:db8::{n}" for n in range(1, 5)], "198.51.100.1"  # on this case's own loopback device
ROUND_TRIP = 0.15


class Distant(Forwarder):
    def handle(self):
        time.sleep(3 * ROUND_TRIP)  # for the handshakes of TCP and TLS
        super().handle()


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", 1, 2)
    mirror_once(c, add_part(c, "copy", "store", 9100))
    lose_the_region(c)

    class View:  # for which the front's store is the copy
        parts, info = {"store": c.parts["copy"]}, c.info

    for address in [*DEAD, SOUND]:
        subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
    front = in_background(http.server.ThreadingHTTPServer((SOUND, 9000), Distant))
    front.socket.listen(1024)
    front.cluster, front.before, front.after = View, lambda _: time.sleep(ROUND_TRIP), lambda _: None
    addresses = [SOUND] if os.environ.get("CONTROL") else [*DEAD, SOUND]
    (hosts := c.directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{address} objects.test\n" for address in addresses))
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)

    runs = [tool(c, "restore", "--promote", catalog=add_part(c, f"spare-{n}", "catalog", 9110 + 10 * n), store="http://objects.test:9000", bare=True) for n in range(6)]
    failed = [done.said.strip().splitlines()[-1] for done in runs if done.returncode]
    expect(not failed, f"{len(failed)} of {len(runs)} tries at the promotion failed, such as: {failed[:1]}")


main(case)
