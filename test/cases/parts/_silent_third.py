"""A third of the nodes go silent, as a zone does."""
import subprocess

from harness import Cluster, expect, wait_until

PATIENCE = 15


def silent_third(depots):
    """The first three of nine nodes hang, and later lose their network too. Each time the others recover first, and then
    depots(urls, token) makes one write with each of many new clients. It returns their number, and the waits of those that were acknowledged in time."""
    c = Cluster("--nodes 9")
    c.create("t")
    silent, urls, faults = c.nodes[:3], [c.url(name) for name in c.nodes], []
    hosts = ", ".join(c.parts[name]["host"] for name in silent)
    c.pause(*silent)
    for node in range(3, 9):
        assert wait_until(lambda node=node: c.append("t", [{"id": -node}], key=f"k{node}", node=node).status == 200, 30)
    for how in ["hang", "are cut off"]:
        if how == "are cut off":
            rules = f"table ip cuts {{ chain input {{ type filter hook input priority 0; ip daddr {{ {hosts} }} drop; }}; }}\n"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        count, waits = depots(urls, c.token)
        waits = [wait for wait in waits if wait <= PATIENCE]
        assert waits, "no client got through at all"
        print(f"while three nodes {how}, {len(waits)} of {count} writes are acknowledged in time, the last after {max(waits):.1f} s")
        if len(waits) < count:
            faults.append(f"{count - len(waits)} of {count} while three of nine nodes {how}")
    expect(not faults, f"clients had no acknowledgment after {PATIENCE} s: {', and '.join(faults)}")
