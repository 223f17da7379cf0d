# needs: python
# takes: 45
"""One zone of three falls silent, with the catalog's leader and a pack store in it, while 130 depots with default clients and all
nine URLs write once a second. No write may wait over 3 s. The API, the status page, the command line and the clients must show the zones."""
import turntable
from _depots import depots_meet
from _slow_disk import leader
from harness import Cluster, expect, main


def case() -> str:
    c = Cluster("--nodes 9 --zones 3 --catalog-members 3 --pack-stores 3")
    zones = {name: c.parts[name]["zone"] for name in c.nodes}
    expect(sorted(zones.values()) == sorted(["zone-1", "zone-2", "zone-3"] * 3), f"the nodes are dealt out unevenly: {zones}")
    for members in turntable.Client([c.url()], c.token).nodes(), c.call("GET", "/v1/status").ok().json()["members"]:
        expect({m["name"]: m.get("zone") for m in members} == zones, f"the zones are not shown: {members}")
    lines = [line.split()[:2] for line in c.cli("status").stdout.splitlines()]
    expect(all([name, zone] in lines for name, zone in zones.items()), f"status does not show the zones: {lines}")

    zone = c.parts[leader(c)]["zone"]
    silent = [name for name, part in c.parts.items() if part.get("zone") == zone]
    assert len(silent) == 5, silent
    longest = {name: round(max(wait for _, _, wait in own), 2) for name, own in depots_meet(c, silent).items()}
    expect(max(longest.values()) <= 3, f"the longest waits were {longest} s")
    return f"the longest waits were {longest} s"


main(case)
