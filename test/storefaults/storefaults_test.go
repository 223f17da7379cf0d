// Package storefaults breaks the object store under a real cluster.
package storefaults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const rowsPath = "/v1/tables/notes/rows"

var nodes = []string{"node-1", "node-2", "node-3"}

// rig is a cluster behind a proxy, with a table of its own beside any load's.
type rig struct {
	*cluster.Cluster
	t     *testing.T
	proxy *proxy
}

func start(t *testing.T, env ...string) *rig { return startWith(t, "shared", env...) }

func startWith(t *testing.T, turns string, env ...string) *rig {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: len(nodes), Turns: turns, Env: env})
	r := &rig{Cluster: c, t: t, proxy: interpose(t, c)}
	r.expect(http.StatusCreated, "node-1", "PUT", "/v1/tables/notes", "", `{"columns":[{"name":"note","type":"string"}]}`)
	return r
}

// expect sends a request, with an idempotency key unless that is empty.
func (r *rig) expect(status int, node, method, path, key, body string) (http.Header, []byte) {
	r.t.Helper()
	var headers []string
	if key != "" {
		headers = []string{"Idempotency-Key", key}
	}
	a := r.Caller(node, history.StallLimit).Expect(r.t, status, method, path, body, headers...)
	return a.Header, []byte(a.Body)
}

func row(note string) string { return `{"note":"` + note + `"}` + "\n" }

// If the store may have taken its pack all the same, the outcome may be unknown instead, which it reports.
func (r *rig) expectRefusal(mayBeStored bool) (unknown bool) {
	r.t.Helper()
	a := must(r.Caller("node-1", history.StallLimit).Open(r.t.Context(), "POST", rowsPath, row("refused"), "Idempotency-Key", "refused"))
	defer a.Body.Close()
	header, body, status, outcome := a.Header, must(io.ReadAll(a.Body)), http.StatusServiceUnavailable, "not_written"
	if unknown = mayBeStored && bytes.Contains(body, []byte("had gone to an uploader")); unknown {
		status, outcome = http.StatusGatewayTimeout, "unknown"
	}
	saysWhen := unknown || header.Get("Retry-After") != ""
	var problem struct{ Outcome, Detail string }
	if json.Unmarshal(body, &problem); a.StatusCode != status || problem.Outcome != outcome || !strings.Contains(problem.Detail, "store") || !saysWhen {
		r.t.Errorf("the refusal was %s, with Retry-After %q", body, header.Get("Retry-After"))
	}
	return unknown
}

// underLoad runs a light load, with reads, through some faults.
func (r *rig) underLoad(faults bench.Faults) *bench.Report {
	return r.run(bench.Config{
		Shape:       load.Shape{Rate: 60, Tables: 3, Names: load.Mixed, Traffic: []load.Traffic{load.Repeats}, Seed: 13, Shard: 1, Shards: 1},
		TablePrefix: "load", Warmup: 2 * time.Second, Duration: time.Second, GiveUp: time.Minute,
		Probes: []string{bench.ReadBack}, ProbeRate: 20, Faults: faults,
	})
}

// run fails the test for any broken promise, or any write that never landed.
func (r *rig) run(c bench.Config) *bench.Report {
	c.Progress = r.t.Output()
	c.Aim(r.Info())
	report, _, err := bench.Run(r.t.Context(), c)
	if err != nil {
		r.t.Fatal(err)
	}
	for _, v := range report.Violations {
		r.t.Error(v)
	}
	if report.Counts.Failed > 0 || r.proxy.requests.Load() == 0 {
		r.t.Errorf("%d writes never landed; the proxy saw %d requests", report.Counts.Failed, r.proxy.requests.Load())
	}
	return report
}

// emptyCaches restarts the nodes. Until then a table's owner has the rows of its tail, and no
// read needs the store.
func (r *rig) emptyCaches() { restartNodes(r.t, r.Cluster, "--store", r.proxy.address) }

// outage is one fault of the store's, as a benchmark run's Faults.
type outage struct {
	*rig
	// refuses tells that no write can succeed between begin and end.
	refuses bool
	// certain tells that the store's answers show that it has taken nothing. unknown is what expectRefusal has reported.
	certain, unknown bool
	begin, end       func()
	fault            history.Fault
}

const outageLength = 4 * time.Second

func (o *outage) Longest() time.Duration { return outageLength + 2*history.StallLimit }

func (o *outage) Log() ([]history.Fault, error) { return []history.Fault{o.fault}, nil }

func (o *outage) Inject(context.Context, bench.Target) error {
	o.fault = history.Fault{Name: o.t.Name(), Start: time.Now(), Outage: true}
	o.begin()
	if o.refuses {
		o.unknown = o.expectRefusal(!o.certain)
	}
	time.Sleep(outageLength - time.Since(o.fault.Start))
	o.end()
	o.fault.End = time.Now()
	o.AwaitReady(history.StallLimit, nodes...)
	time.Sleep(time.Second) // of load on the mended store
	return nil
}

// TestPromisesHoldWhileTheStoreFails runs the checked load, with reads and maintenance, through each fault.
func TestPromisesHoldWhileTheStoreFails(t *testing.T) {
	behaving := func(b behaviour, refuses bool) func(*rig) outage {
		return func(r *rig) outage {
			return outage{refuses: refuses, begin: func() { r.proxy.set(b) }, end: func() { r.proxy.set(honest) }}
		}
	}
	for name, plan := range map[string]func(*rig) outage{
		"slow":    behaving(slow(3*time.Second), false),
		"flaky":   behaving(anyOf(honest, honest, answer(500), answer(503), loseAnswer, damageRequest, damageAnswer), false),
		"hanging": behaving(only("PUT", anyOf(honest, honest, honest, hang)), false),
		"failing": behaving(anyOf(answer(500), answer(503), loseAnswer), true),
		"full":    behaving(only("PUT", answer(507)), true),
		"frozen": func(r *rig) outage {
			return outage{refuses: true, begin: func() { r.Pause("store") }, end: func() { r.Resume("store") }}
		},
		"killed": func(r *rig) outage {
			return outage{refuses: true, begin: func() { r.Kill("store") }, end: func() { r.Restart("store") }}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, "TURNTABLE_EPOCH_LENGTH=2s")
			o := plan(r)
			o.rig, o.certain = r, name == "full"
			before := r.members()
			report := r.underLoad(&o)
			t.Logf("writes waited up to %.0f ms after the fault had ended", report.Stalls[0].LongestMS)
			if after := r.members(); after != before {
				t.Errorf("the store's fault changed the members from %s to %s", before, after)
			}
			want := row("after")
			if o.unknown { // Its repeat must land once.
				r.expect(http.StatusOK, "node-1", "POST", rowsPath, "refused", row("refused"))
				want = row("refused") + want
			}
			r.expect(http.StatusOK, "node-1", "POST", rowsPath, "after", row("after"))
			if _, rows := r.expect(http.StatusOK, "node-2", "GET", rowsPath, "", ""); string(rows) != want {
				t.Errorf("a refused write landed: %s", rows)
			}
		})
	}
}

func (r *rig) members() string {
	_, body := r.expect(http.StatusOK, "node-1", "GET", "/v1/cluster", "", "")
	return string(body)
}

// expectRightOrNothing reads the table, and reports whether that failed.
func (r *rig) expectRightOrNothing(node, want string) (failed bool) {
	r.t.Helper()
	resp, err := r.Caller(node, history.StallLimit).Open(r.t.Context(), "GET", rowsPath, "")
	if err != nil {
		r.t.Fatal(err)
	}
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body) // it fails if the node aborts the stream
	if resp.StatusCode == http.StatusOK && !(string(got) == want || err != nil && strings.HasPrefix(want, string(got))) {
		r.t.Fatalf("%s answered with wrong rows: %s", node, got)
	}
	if resp.StatusCode != http.StatusOK && resp.StatusCode < 500 {
		r.t.Fatalf("%s blamed the client: %s", node, got)
	}
	return err != nil || resp.StatusCode != http.StatusOK
}

func TestDamagedBytesAreNeitherServedNorCached(t *testing.T) {
	r := start(t)
	var want string
	for i := range 10 {
		want += row(fmt.Sprint("note ", i))
		r.expect(http.StatusOK, "node-1", "POST", rowsPath, fmt.Sprint(i), row(fmt.Sprint("note ", i)))
	}
	r.emptyCaches()
	r.proxy.set(damageAnswer)
	for range 10 {
		if !r.expectRightOrNothing("node-2", want) {
			t.Fatal("a read succeeded, although all that the store gave it was damaged")
		}
	}
	r.proxy.set(honest)
	if r.expectRightOrNothing("node-2", want) {
		t.Error("the read still fails on an honest store")
	}

	r.proxy.set(damageRequest)
	r.expectRefusal(false)
}

func TestRotOnTheStoresDiskFailsTheRead(t *testing.T) {
	r := start(t)
	r.expect(http.StatusOK, "node-1", "POST", rowsPath, "1", row("rotten"))
	r.Terminate("store")
	segments, _ := filepath.Glob(filepath.Join(r.Part("store").Dir, "log", "*"))
	log, err := os.ReadFile(segments[0])
	if err != nil || !bytes.Contains(log, []byte("rotten")) {
		t.Fatalf("the row is not in the store's log: %v", err)
	}
	if err := os.WriteFile(segments[0], bytes.ReplaceAll(log, []byte("rotten"), []byte("ratten")), 0o600); err != nil {
		t.Fatal(err)
	}
	r.Restart("store")
	r.AwaitReady(history.StallLimit, "store")
	r.emptyCaches()
	if !r.expectRightOrNothing("node-2", "") {
		t.Error("the table was served as if it were empty")
	}
	r.expect(http.StatusOK, "node-2", "POST", rowsPath, "2", row("writes go on"))
}
