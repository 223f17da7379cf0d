package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
)

// behind puts a proxy before a node, which calls hold before it passes a write on, and counts the connections that it gets.
func behind(t *testing.T, node Node, hold func()) (Node, *atomic.Int64) {
	target, _ := url.Parse(node.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/rows") || r.URL.Path == "/readyz" {
			hold()
		}
		proxy.ServeHTTP(w, r)
	}))
	connections := new(atomic.Int64)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return Node{Name: node.Name, URL: server.URL}, connections
}

// Not parallel, since it counts the process's goroutines.
func TestABacklogHoldsNoGoroutinesAndIsCaughtUp(t *testing.T) {
	const backlog = 2000
	open := make(chan struct{})
	node, _ := behind(t, startFake(t, "none")[0], func() { <-open })
	c := config([]Node{node})
	c.Shape.Rate, c.Shape.Traffic, c.Probes, c.Connections = 1.2*backlog, nil, nil, 1
	r, err := prepare(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	defer r.hangUp()
	before := runtime.NumGoroutine()
	go func() {
		defer close(open)
		for r.open.Load() < backlog && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if more := runtime.NumGoroutine() - before; more > backlog/10 {
			t.Errorf("%d writes that wait for 16 connections have %d goroutines", backlog, more)
		}
	}()
	report, err := r.drive(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if n := report.Counts; n.Failed > 0 || n.HeldBack < backlog-16 || report.Waits[classAll].Count() != int64(len(r.plan.Writes)) {
		t.Errorf("of %d writes: %+v", len(r.plan.Writes), n)
	}
}

func TestWhatGrowsWithARunHoldsNoPointer(t *testing.T) {
	var check func(reflect.Type)
	check = func(kind reflect.Type) {
		if kind.Kind() == reflect.Struct {
			for field := range kind.Fields() {
				check(field.Type)
			}
		} else if kind.Kind() > reflect.Float64 {
			t.Errorf("a %v has the collector read every entry", kind)
		}
	}
	var r run
	for _, list := range []any{byTime{}, r.hotWrites, load.Plan{}.Writes, follower{}.marks, r.attempts.drain(), r.reads.drain(), []timed{}} {
		check(reflect.TypeOf(list).Elem())
	}
}

func TestNoWriteIsRetriedOnceTheRecordIsFull(t *testing.T) {
	c := config(startFake(t, "none"))
	c.Shape.Traffic, c.Probes = nil, nil
	r, err := prepare(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	defer r.hangUp()
	r.mostAttempts = 0
	report, err := r.drive(t.Context())
	if err != nil || report.Counts.Attempts != report.Counts.Due || report.Counts.Failed == 0 {
		t.Errorf("%v: %+v", err, report.Counts)
	}
}

func peakDay(nodes []Node) Config {
	c := config(nodes)
	c.Shape.PeakDay, c.Shape.Traffic, c.Probes, c.Connections = true, nil, nil, 3*64
	return c
}

func TestAThirdOfTheDepotsReconnect(t *testing.T) {
	node, connections := behind(t, startFake(t, "none")[0], func() {})
	c := peakDay([]Node{node})
	c.Shape.Depots, c.Shape.Reconnect = 300, load.Span{To: time.Second}
	report, _, err := Run(t.Context(), c)
	if err != nil || len(report.Violations) > 0 {
		t.Fatal(err, report)
	}
	if timed := report.Waits[classBack].Count(); timed != 100 || connections.Load() < 64+100 {
		t.Errorf("%d writes were timed as reconnecting, and the node got %d connections", timed, connections.Load())
	}
}

func TestThePeakDaysDepotsLeaveASilentNode(t *testing.T) {
	nodes, woken := startFake(t, "none"), make(chan struct{})
	nodes[1], _ = behind(t, nodes[1], func() { <-woken })
	defer close(woken)
	c := peakDay(nodes)
	c.Shape.Rate, c.Impatience, c.Duration = 100, time.Second, 4*time.Second
	r, err := prepare(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	defer r.hangUp()
	if _, err := r.drive(t.Context()); err != nil {
		t.Fatal(err)
	}
	var firstFailure time.Duration
	tried := map[int32]bool{}
	for _, a := range r.record.Attempts {
		if a.Node == 1 && firstFailure == 0 {
			firstFailure = a.Answered
		}
		tried[a.Write] = tried[a.Write] || a.Node == 1
	}
	for i, w := range r.record.Writes {
		if w.Due > firstFailure+time.Second && tried[int32(i)] {
			t.Fatalf("the node failed an attempt at %v, and was sent a write that was due at %v", firstFailure, w.Due)
		}
	}
	if firstFailure == 0 {
		t.Error("the silent node was never tried")
	}
}

func TestARecordIsSavedAndLoaded(t *testing.T) {
	_, record, err := Run(t.Context(), config(startFake(t, "none")))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"record.json", "record.json.zst"} {
		path := filepath.Join(t.TempDir(), name)
		if err := SaveRecord(path, record); err != nil {
			t.Fatal(err)
		}
		loaded, err := LoadRecord(path)
		if err != nil || !loaded.Start.Equal(record.Start) {
			t.Fatal(name, err)
		}
		if loaded.Start = record.Start; len(record.Reads) == 0 || !reflect.DeepEqual(loaded, record) {
			t.Errorf("%s came back changed", name)
		}
	}
}
