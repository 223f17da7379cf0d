# needs: python
# takes: 60
"""docs/reference/clients.md: "A call keeps trying for a minute", or for RetryFor. docs/security.md: a quota "limits what a token writes".
A token with a quota sends one large write, and its next write gets 429 with a long Retry-After. The clients then leave each node alone for that long,
for calls of every kind, and a call's first attempt waits for that whatever its RetryFor. So a read, which no node would refuse, hangs for ten minutes."""
import concurrent.futures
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
	"strings"
	"time"

	"github.com/turntable-db/turntable/client"
)

func main() {
	ctx := context.Background()
	c, _ := client.New(client.Config{Token: os.Args[1], URLs: os.Args[2:], RetryFor: 5 * time.Second})
	for _, size := range []int{8 << 20, 1} {
		_, err := client.Append(ctx, c, "t", []map[string]string{{"val": strings.Repeat("x", size)}})
		fmt.Println("Go's write:", err)
		time.Sleep(time.Second)
	}
	_, err := c.Table(ctx, "t")
	fmt.Println("Go's read:", err)
}
"""


def python(urls, token):
    db = turntable.Client(urls, token, retry_for=5)
    for size in 8 << 20, 1:
        try:
            print("Python's write:", db.append("t", [{"val": "x" * size}]))
        except turntable.Unavailable as error:
            print("Python's write:", error)
        time.sleep(1)
    try:
        print("Python's read:", db.read("t", columns=["id"]).num_rows)
    except turntable.Unavailable as error:
        print("Python's read:", error)


def hanging(c, program, name, **quota):
    urls, pool = [c.url(node) for node in c.nodes], concurrent.futures.ThreadPoolExecutor()
    tokens = [c.new_token(f"{name}-{language}", "write", **quota) for language in ("go", "python")]
    calls = {"Go": pool.submit(subprocess.run, [program, tokens[0], *urls]), "Python": pool.submit(python, urls, tokens[1])}
    concurrent.futures.wait(calls.values(), 45)
    assert all(c.rows("t", "?columns=id", token=token) for token in tokens)  # The nodes serve both tokens' reads.
    return [language for language, call in calls.items() if not call.done()]


def case():
    program = build(GO)
    c = Cluster("--nodes 3")
    c.create("t")
    assert not hanging(c, program, "free")
    stuck = hanging(c, program, "limited", quota={"bytes_per_second": 10_000})
    expect(not stuck, f"after a write was refused for its quota, a read with a RetryFor of 5 s had not ended after 40 s in: {stuck}")


main(case)
