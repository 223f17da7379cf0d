# needs: python
"""docs/reference/clients.md: "Flush and Close wait for every write so far, and fail if any has failed since the last flush", and threads may share a writer.
Eight workers share one. Each appends a row and calls flush, while the only node is down, so all eight writes fail while all eight flushes wait for them.
The first flush to wake takes the failure and clears it, and the others succeed. Their callers take rows for durable that are not in the table.

The control gives each worker a writer of its own."""
import concurrent.futures
import subprocess
import threading

import turntable
from _clients_go import build
from harness import Cluster, expect, main

WORKERS = 8
GO = """
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/turntable-db/turntable/client"
)

func main() {
	ctx := context.Background()
	c, _ := client.New(client.Config{Token: os.Args[1], URLs: os.Args[2:3], RetryFor: 2 * time.Second})
	shared := c.NewWriter(client.WriterConfig{})
	var workers sync.WaitGroup
	for id := range 8 {
		workers.Go(func() {
			writer := shared
			if os.Args[3] != "shared" {
				writer = c.NewWriter(client.WriterConfig{})
			}
			if _, err := client.AppendTo(ctx, writer, "t", []map[string]int{{"id": id}}); err == nil && writer.Flush(ctx) == nil {
				fmt.Println(id)
			}
		})
	}
	workers.Wait()
}
"""


def flushed(c, program, how):
    """Returns how many workers were told that their write had not failed."""
    db, together = turntable.Client(c.url(), c.token, retry_for=2), threading.Barrier(WORKERS)
    shared = db.writer()

    def work(number):
        writer = shared if how == "shared" else db.writer()
        writer.append("t", {"id": number})
        together.wait()
        try:
            writer.flush()
        except turntable.TurntableError:
            return False
        return True

    with concurrent.futures.ThreadPoolExecutor(WORKERS) as pool:
        return {"Python": sum(pool.map(work, range(WORKERS))), "Go": len(subprocess.check_output([program, c.token, c.url(), how]).split())}


def case():
    program = build(GO)
    c = Cluster("--nodes 1")
    c.create("t")
    c.kill(*c.nodes)
    assert not any(flushed(c, program, "apart").values())
    succeeded = flushed(c, program, "shared")
    c.start(*c.nodes)
    assert c.await_ready() and not c.rows("t")
    expect(not any(succeeded.values()), f"no row has landed, and of {WORKERS} workers' flushes these succeeded: {succeeded}")


main(case)
