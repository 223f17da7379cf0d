"""A store's name has two IPv6 addresses, to which packets are dropped, and an IPv4 address that works. Any dialer falls back on that.
But a node pins its connections to the addresses of the first family, and so never reaches the store."""
import http.server

from _durability_parts import *
from _fronts import in_background, writes_for
from harness import *

DEAD, SOUND = ["2001:db8::1", "2001:db8::2"], "198.51.100.1"  # on this case's own loopback device


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    for address in [*DEAD, SOUND]:
        subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
    subprocess.run(["nft", "-f", "-"], input="table ip6 dead { chain input { type filter hook input priority 0; tcp dport 9000 drop; }; }\n", text=True, check=True)
    front = in_background(http.server.ThreadingHTTPServer((SOUND, 9000), Forwarder))
    front.socket.listen(1024)
    front.cluster, front.before, front.after = c, lambda _: None, lambda _: None
    (hosts := c.directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{address} objects.test\n" for address in [*DEAD, SOUND]))
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    stop(c)
    set_flag(c, "--store", "http://objects.test:9000")
    set_flag(c, "--dial-from", None)
    start(c, ready=False)
    expect(c.await_ready(), f"the node is not ready after 30 s: {c.log(c.nodes[0])[-200:]}")
    expect(200 in writes_for(c, "t", 3)[0], "no write was acknowledged")


main(case)
