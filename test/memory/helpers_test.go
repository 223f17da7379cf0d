// Package memory checks, on real processes, that no cheap request takes a node past 1 GiB
// or makes it refuse another client's writes.
package memory

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	mostMiB    = 1024
	ndjsonType = "application/x-ndjson"
	csvType    = "text/csv"
	arrowType  = "application/vnd.apache.arrow.stream"
)

// node is a cluster of one node, which therefore does all the reads and checkpoints.
type node struct {
	*cluster.Cluster
	t *testing.T
}

// start also starts another client, whose every write must be taken, and checks the node's
// peak memory at the end of the test. With long epochs, writes stay in the tail.
func start(t *testing.T, epoch time.Duration, env ...string) node {
	info, _ := debug.ReadBuildInfo()
	if _, err := os.Stat("/proc/self/status"); err != nil || slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("peak memory is read from /proc, and the race detector multiplies it")
	}
	n := node{cluster.Start(t, up.Config{Nodes: 1, Env: append(env, "TURNTABLE_EPOCH_LENGTH="+epoch.String())}), t}
	n.create("other", 1)
	done := make(chan struct{})
	var other sync.WaitGroup
	other.Go(func() {
		for row := []byte(`{"c0":"x"}`); ; {
			// A compressed body needs a decoder, of which a node has few.
			for encoding, body := range map[string][]byte{"identity": row, "gzip": gzipped(row)} {
				if status, answer := n.send("POST /v1/tables/other/rows", body, "Content-Encoding", encoding); status != http.StatusOK {
					t.Errorf("another client's write got %d %s", status, answer)
					return
				}
			}
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	})
	t.Cleanup(func() {
		close(done)
		other.Wait()
		if peak := n.peakMiB(); peak > mostMiB {
			t.Errorf("the node took %d MiB", peak)
		} else {
			t.Logf("the node took %d MiB", peak)
		}
	})
	return n
}

func (n node) peakMiB() int { return n.PeakMiB("node-1") }

// enforceMemory kills the node once it takes too much, as its container would.
func (n node) enforceMemory() {
	var watching sync.WaitGroup
	watching.Go(func() {
		for ; n.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			if peak := n.peakMiB(); peak > mostMiB {
				n.t.Errorf("the node was killed at %d MiB", peak)
				n.Kill("node-1")
				return
			}
		}
	})
	n.t.Cleanup(watching.Wait)
}

// send sends "METHOD /path" once. headers are pairs. The status is 0 if there was no whole answer.
func (n node) send(request string, body []byte, headers ...string) (status int, answer []byte) {
	method, path, _ := strings.Cut(request, " ")
	a := n.Caller("node-1", 0).Call(method, path, string(body), headers...)
	if a.Err != nil {
		return 0, []byte(a.Err.Error())
	}
	return a.Status, []byte(a.Body)
}

func (n node) must(request string, body []byte, headers ...string) []byte {
	n.t.Helper()
	status, answer := n.send(request, body, headers...)
	if status/100 != 2 {
		n.t.Fatalf("%s: %d %.300s", request, status, answer)
	}
	return answer
}

func column(i int) string { return fmt.Sprintf(`{"name":"c%d","type":"string"}`, i) }

// create makes a table with the string columns c0, c1 and so on.
func (n node) create(name string, columns int) {
	var list []string
	for i := range columns {
		list = append(list, column(i))
	}
	n.must("PUT /v1/tables/"+name, []byte(`{"columns":[`+strings.Join(list, ",")+`]}`))
}

// awaitCheckpoint waits until a checkpoint has archived all of a table's versions.
func (n node) awaitCheckpoint(name string) {
	n.t.Helper()
	cluster.Eventually(n.t, 2*time.Minute, func() error {
		lines := bytes.Split(bytes.TrimSpace(n.must("GET /v1/tables/"+name+"/versions", nil)), []byte("\n"))
		if last := lines[len(lines)-1]; !bytes.Contains(last, []byte(`"checkpoint"`)) {
			return fmt.Errorf("the newest version is %s", last)
		}
		return nil
	})
}

// stall starts as many reads as a node allows, takes none of their bytes, and ends them once
// the node's memory has stopped growing.
func (n node) stall(path, accept string) {
	for range 32 {
		conn, err := new(net.Dialer).DialContext(n.t.Context(), "tcp", strings.TrimPrefix(n.Info().NodeURLs()[0], "http://"))
		if err != nil {
			n.t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nAccept: %s\r\n\r\n", path, n.Info().Token, accept)
	}
	for before, now := 0, n.peakMiB(); now > before && now <= 8*mostMiB; before, now = now, n.peakMiB() {
		time.Sleep(time.Second)
	}
	if peak := n.peakMiB(); peak > mostMiB {
		n.t.Fatalf("stalled reads of %s as %s took the node to %d MiB", path, accept, peak)
	}
}

func gzipped(body []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = w.Write(body) // a buffer takes anything
	_ = w.Close()
	return out.Bytes()
}
