"""Promise 4. `turntable read --follow` goes through a TCP load balancer, and the node that serves it is paused for good. The balancer sends new
connections to another node, which answers the client's /healthz. Within 15 s the reader must print a new row, or end with an error."""
import subprocess, threading, urllib.parse
from harness import BINARY, Cluster, expect, main, wait_until
from _ingest_proxy import LosingProxy


def case():
    cluster, lines = Cluster("--nodes 3"), []
    cluster.create("scans")
    cluster.append("scans", [{"id": 1}]).ok()
    balancer = LosingProxy(cluster.url(0))  # A reader makes no POST, so it loses nothing.
    reader = subprocess.Popen([BINARY, "read", "scans", "--follow", "--url", balancer.url, "--token", cluster.token], stdout=subprocess.PIPE, text=True)
    threading.Thread(target=lambda: [lines.append(line) for line in reader.stdout], daemon=True).start()
    assert wait_until(lambda: lines, 20)
    cluster.pause(cluster.nodes[0])
    balancer.target = urllib.parse.urlsplit(cluster.url(1))
    assert wait_until(lambda: cluster.append("scans", [{"id": 2}], key="second", node=1).status == 200, 30)
    expect(wait_until(lambda: len(lines) > 1 or reader.poll(), 15), "15 s after a row was acknowledged, the follower still waits for the paused node")


main(case)
