# takes: 60
"""docs/reference/clients.md: the Go client "leaves a frozen node after 10 s". A follower's node is lost, and the network says so with ICMP "host unreachable".
TCP passes over that on the open stream. The client's question to /healthz fails at once, and it takes any end of that question but a timeout for a sign of life.
So the follower gets no rows until TCP's keep-alive gives up, though two other nodes have them.

CONTROL=1 drops the same packets without the ICMP."""
import os
import subprocess
import threading
import time

from _clients_go import build
from harness import Cluster, expect, main
from processes import wait_until

PATIENCE = int(os.environ.get("PATIENCE", "45"))
GO = """
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/turntable-db/turntable/client"
)

func main() {
	c, _ := client.New(client.Config{Token: os.Args[1], URLs: os.Args[2:]})
	for row, err := range c.Follow(context.Background(), "t", client.Query{}) {
		fmt.Println(string(row), err)
	}
}
"""


def case():
    program = build(GO)
    c = Cluster("--nodes 3")
    c.create("t")
    follower, got = subprocess.Popen([program, c.token, *map(c.url, c.nodes)], stdout=subprocess.PIPE, text=True), []
    threading.Thread(target=lambda: [got.append(line) for line in follower.stdout], daemon=True).start()
    serving = lambda: [node for node in c.nodes if "\nturntable_followers 1" in c.call("GET", "/metrics", node=node).text]
    lost, = wait_until(serving, 10)
    c.append("t", [{"id": 1}]).ok()
    assert wait_until(lambda: got, 5)
    host, other = c.parts[lost]["host"], next(node for node in c.nodes if node != lost)
    verdict = "drop" if os.environ.get("CONTROL") else "reject with icmp type host-unreachable"
    rules = f"ip daddr {host} meta l4proto tcp {verdict}; ip saddr {host} meta l4proto tcp drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table ip cuts {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n", text=True, check=True)
    began = time.monotonic()
    assert wait_until(lambda: c.append("t", [{"id": 2}], key="second", node=other).status == 200, 15)
    expect(wait_until(lambda: len(got) > 1, PATIENCE), f"the follower has not had an acknowledged row {PATIENCE} s after its node was lost")
    return f"the follower went on after {time.monotonic() - began:.0f} s: {got}"


main(case)
