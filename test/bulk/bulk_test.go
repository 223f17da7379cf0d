// Package bulk measures how many rows a node takes in for each second of its CPU, when they come in large bodies.
// The figure depends on the machine, so nothing runs without -rows. `make bulk` runs it.
package bulk

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

var rowCount = flag.Int("rows", 0, "how many rows to load in each form")

const ndjson, arrow = "application/x-ndjson", "application/vnd.apache.arrow.stream"

func TestMain(m *testing.M) { cluster.Main(m) }

func TestRowsForEachCoreSecond(t *testing.T) {
	if *rowCount == 0 {
		t.Skip("it needs -rows, and a quiet machine")
	}
	c := cluster.Start(t, up.Config{Nodes: 1, NodeEnv: []string{"GOMAXPROCS=4"}})
	node := c.Caller("node-1", time.Minute)
	texts, count := newBodies(t)
	// fill returns the CPU that a load takes, with the checkpoints and compactions that follow it.
	fill := func(name, form string, bodies []string) (seconds float64) {
		node.Expect(t, http.StatusCreated, http.MethodPut, "/v1/tables/"+name, load.Schema)
		before := cpuOnceQuiet(c)
		t.Log("loading", name)
		send(t, node, name, form, bodies)
		return cpuOnceQuiet(c) - before
	}
	streams := asArrow(t, texts)
	fromText, fromArrow := fill("text", ndjson, texts), fill("arrow", arrow, streams)
	peak := c.PeakMiB("node-1")
	var want uint64
	for _, text := range texts {
		want += sumOfLines(text)
	}
	for _, name := range []string{"text", "arrow"} {
		if sumOfLines(node.Expect(t, http.StatusOK, http.MethodGet, "/v1/tables/"+name+"/rows", "").Body) != want {
			t.Errorf("the table %s has other rows than were sent", name)
		}
	}
	fmt.Printf("million rows for each core-second: %.2f as NDJSON, %.2f as Arrow; %d MiB\n", count/1e6/fromText, count/1e6/fromArrow, peak)
}

// newBodies returns the benchmark's parcel scans, in bodies of 1 to 12 MB.
func newBodies(t *testing.T) (bodies []string, count float64) {
	plan, err := load.NewPlan(load.Shape{Rate: float64(*rowCount) / 20 / 100, Tables: 1, Names: load.ByKey, Shard: 1, Shards: 1}, 1, 100*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	var body []byte
	size := 1 << 20
	for i := range plan.Writes {
		if body = plan.AppendBody(body, int32(i)); len(body) > size || i == len(plan.Writes)-1 {
			bodies, count = append(bodies, string(body)), count+float64(bytes.Count(body, []byte("\n")))
			body, size = body[:0], 1<<20+rand.N(11<<20)
		}
	}
	return bodies, count
}

func send(t *testing.T, node *cluster.Caller, name, form string, bodies []string) {
	const senders = 3
	var sending sync.WaitGroup
	for first := range senders {
		sending.Go(func() {
			for i := first; i < len(bodies); {
				switch a := node.Call(http.MethodPost, "/v1/tables/"+name+"/rows", bodies[i], "Content-Type", form, "Idempotency-Key", fmt.Sprint(i)); a.Status {
				case http.StatusOK:
					i += senders
				case http.StatusTooManyRequests:
					time.Sleep(time.Second)
				default:
					t.Error(a)
					return
				}
			}
		})
	}
	sending.Wait()
}

// cpuOnceQuiet waits until the node has been nearly idle for three seconds.
func cpuOnceQuiet(c *cluster.Cluster) float64 {
	for before := -1.0; ; time.Sleep(3 * time.Second) {
		now := c.Metric("node-1", "process_cpu_seconds_total")
		if now-before < 0.1 {
			return now
		}
		before = now
	}
}

// sumOfLines does not depend on their order.
func sumOfLines(text string) (sum uint64) {
	for line := range strings.Lines(text) {
		sum += uint64(crc32.ChecksumIEEE([]byte(line)))
	}
	return sum
}

func asArrow(t *testing.T, texts []string) (streams []string) {
	var create struct{ Columns table.Schema }
	if err := json.Unmarshal([]byte(load.Schema), &create); err != nil {
		t.Fatal(err)
	}
	schema := table.NewRoot("scans", create.Columns).Schema
	for _, text := range texts {
		var stream strings.Builder
		file, err := rows.FromNDJSON(schema, []byte(text))
		if err == nil {
			err = interchange.WriteArrow(&stream, schema, func(yield func(*rows.Batch, error) bool) { yield(rows.Decode(schema, file.Bytes)) })
		}
		if err != nil {
			t.Fatal(err)
		}
		streams = append(streams, stream.String())
	}
	return streams
}
