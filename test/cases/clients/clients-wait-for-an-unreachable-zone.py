# needs: python
# takes: 100
"""docs/reference/clients.md: "a silent zone delays one write by 3 s at most". docs/guarantees.md: a dead or cut-off peer delays other writers
by at most 15 s. One zone of three is lost, and the network says so with ICMP "host unreachable", as a router or a failed ARP does. TCP passes
over that on a connection that is open, so the write hears nothing. But the client's question to /readyz needs a new connection, which fails
at once, and the clients take any end of that question for a sign of life. They wait 10 s for the first node, 20 s for the next, and 40 s for the third.

CONTROL=1 drops the same packets without the ICMP."""
import concurrent.futures
import os
import subprocess
import time

import turntable
from _clients_go import build
from harness import Cluster, expect, main

GO = """
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/turntable-db/turntable/client"
)

func main() {
	c, _ := client.New(client.Config{Token: os.Args[1], URLs: os.Args[2:]})
	var longest time.Duration
	for began := time.Now(); time.Since(began) < 14*time.Second; time.Sleep(100 * time.Millisecond) {
		sent := time.Now()
		if _, err := client.Append(context.Background(), c, "t", []map[string]int{{"id": 1}}); err != nil {
			fmt.Fprintln(os.Stderr, "Go:", err)
		}
		longest = max(longest, time.Since(sent))
	}
	fmt.Print(longest.Seconds())
}
"""


def go_depot(program, urls, token):
    return round(float(subprocess.check_output([program, token, *urls])), 1)


def python_depot(urls, token):
    db, began, longest = turntable.Client(urls, token), time.monotonic(), 0
    while (sent := time.monotonic()) - began < 14:
        try:
            db.append("t", [{"id": 2}])
        except turntable.TurntableError as error:
            print("Python:", repr(error)[:200])
        longest = max(longest, time.monotonic() - sent)
        time.sleep(0.1)
    return round(longest, 1)


def case():
    program = build(GO)
    c = Cluster("--nodes 9 --zones 3")
    c.create("t")
    by_zone = sorted(c.nodes, key=lambda name: c.parts[name]["zone"])  # as someone would list them
    urls, lost = [c.url(name) for name in by_zone], by_zone[-3:]
    pool = concurrent.futures.ThreadPoolExecutor(16)
    depots = {"Go": [pool.submit(go_depot, program, urls, c.token) for _ in range(4)], "Python": [pool.submit(python_depot, urls, c.token) for _ in range(12)]}
    time.sleep(5)
    hosts = ", ".join(c.parts[name]["host"] for name in lost)
    verdict = "drop" if os.environ.get("CONTROL") else "reject with icmp type host-unreachable"
    rules = f"ip daddr {{ {hosts} }} meta l4proto tcp {verdict}; ip saddr {{ {hosts} }} meta l4proto tcp drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table ip cuts {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n", text=True, check=True)
    began = time.monotonic()
    while c.append("t", [{"id": 3}], node=by_zone[0]).status != 200:
        assert time.monotonic() - began < 15
    print(f"the other zones took a write after {time.monotonic() - began:.1f} s")
    longest = {language: sorted(depot.result() for depot in own) for language, own in depots.items()}
    expect(max(map(max, longest.values())) <= 5, f"each depot's longest wait for one write, in seconds: {longest}")
    return f"the longest waits were {longest}"


main(case)
