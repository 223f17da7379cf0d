"""P83: a full catalog recovers by itself, and one of three members may be lost. One member is cut off from the other two, though not from the nodes.
It never hears of the room that is made, so the nodes take its "nearly all in use" for the catalog's, and never clear the alarm."""
from _full_catalog import *


def cut_from_peers(c, member):
    """Members dial each other from 127.0.0.1, so this drops the member's connections to and from the peer ports, and all new ones."""
    peer_ports = [str(int(url.rpartition(":")[2]) + 1) for url in c.info["catalog"]["endpoints"]]
    links = [[end.rpartition(":")[2] for end in line.split()[3:5]] for line in subprocess.getoutput("ss -Htnp").splitlines() if f"pid={c.parts[member]['pid']}," in line]
    rules = "".join(f"tcp sport {a} tcp dport {b} drop; tcp sport {b} tcp dport {a} drop;" for a, b in links if a in peer_ports or b in peer_ports)
    rules += f"tcp dport {{ {', '.join(peer_ports)} }} tcp flags syn drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table ip cuts {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n", text=True, check=True)


def case():
    c = Full()
    cut_from_peers(c, c.members[2])
    time.sleep(5)
    c.ballast("empty")
    return c.expect_recovery(80, "room was made")


main(case)
