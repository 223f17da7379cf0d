// Package neighbours checks, on real processes, that no client can slow another. Depots with their own
// tokens and tables write at a steady rate, first alone and then beside one client that misbehaves.
//
// They must get no refusal, no node may be evicted, and none may pass 1 GiB. Their p99 should at most
// double. That depends on the machine, so it is printed, and asserted only by `make neighbours`.
package neighbours

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) {
	if os.Getenv(asDepots) != "" {
		serveDepots()
		return
	}
	cluster.Main(m)
}

var (
	timed  = flag.Bool("timed", false, "give each node and the neighbour cores of their own, and fail if the depots' p99 more than doubles")
	cores  = flag.Int("cores", 4, "of each node, and of the neighbour; -timed needs two more than four times as many")
	length = flag.Duration("length", 5*time.Second, "how long the depots are measured alone, and again beside the other client")
)

const (
	depots   = 12
	depotGap = 40 * time.Millisecond // between one depot's writes
	mostMiB  = 1024
)

var nodes = []string{"node-1", "node-2", "node-3"}

// street is a cluster with cloud latency, its depots, and their neighbour.
type street struct {
	*cluster.Cluster
	t      *testing.T
	depots []*cluster.Caller
	// ask has the depots' process write for a while.
	ask func(order) result
	// connectEachTime makes the depots open a new connection for each write.
	connectEachTime bool
	// grace is how much longer the neighbour may need for its expected answer. The depots are judged meanwhile.
	grace time.Duration
	// neighbour may do anything, with a token of its own.
	neighbour *cluster.Caller
	// from is where its own sockets are dialled from. If it is nil, that is the depots' address.
	from net.Addr

	// ctx ends when the neighbour is to stop.
	ctx     context.Context
	running sync.WaitGroup
	mu      sync.Mutex
	got     map[string]int // the neighbour's answers
}

func start(t *testing.T, config up.Config) *street {
	if _, err := os.Stat("/proc/self/status"); err != nil || cluster.Race() {
		t.Skip("peak memory is read from /proc, and the race detector multiplies it")
	}
	config.StoreLatency, config.CatalogLatency, config.PeerLatency = 25*time.Millisecond, 5*time.Millisecond, time.Millisecond
	// Nodes of few cores, so that a large machine does not hide a shortage.
	config.NodeEnv = append(config.NodeEnv, fmt.Sprint("GOMAXPROCS=", *cores))
	if *timed {
		config.NodeCores = *cores
	}
	ask, depotsPID := startDepots(t)
	s := &street{Cluster: cluster.Start(t, config), t: t, ask: ask, got: map[string]int{}}
	if *timed { // A real neighbour takes no CPU from the nodes, the catalog, the store or the depots.
		undo, err := s.SetCoresAside(*cores, depotsPID)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = undo() }) // If that fails, so does the next start.
	}
	s.neighbour = s.caller(s.Info().Token)
	for i := range depots {
		name := fmt.Sprint("depot", i)
		s.create(name, 2)
		s.depots = append(s.depots, s.newToken(name, "append"))
	}
	s.neighbour = s.newToken("neighbour", "admin")
	return s
}

func newClient() *http.Client {
	return &http.Client{Timeout: time.Minute, Transport: &http.Transport{
		MaxIdleConnsPerHost: 8192, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
	}}
}

func (s *street) caller(token string) *cluster.Caller {
	c := &cluster.Caller{Token: token, Client: newClient()}
	for _, name := range nodes {
		c.URLs = append(c.URLs, s.Part(name).URL)
	}
	s.t.Cleanup(c.Client.CloseIdleConnections)
	return c
}

func (s *street) newToken(name, right string) *cluster.Caller {
	var made struct{ Token string }
	answer := s.neighbour.Expect(s.t, http.StatusCreated, http.MethodPost, "/v1/tokens", fmt.Sprintf(`{"name":%q,"right":%q}`, name, right))
	if err := json.Unmarshal([]byte(answer.Body), &made); err != nil {
		s.t.Fatal(err)
	}
	return s.caller(made.Token)
}

// columns describes a table with the string columns c0, c1 and so on.
func columns(n int) string {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprintf(`{"name":"c%d","type":"string"}`, i)
	}
	return `{"columns":[` + strings.Join(list, ",") + `]}`
}

func (s *street) create(name string, width int) {
	s.neighbour.Expect(s.t, http.StatusCreated, http.MethodPut, "/v1/tables/"+name, columns(width))
}

func rowsOf(table string) string { return "/v1/tables/" + table + "/rows" }

func gzipped(text string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return b.String()
}

// behind restarts the nodes with serve between them and the store.
func (s *street) behind(serve func(w http.ResponseWriter, r *http.Request, next http.Handler)) {
	address := s.StoreProxy(serve)
	s.Terminate(nodes...)
	for _, name := range nodes {
		if err := s.Cluster.Cluster.Restart(name, "--store", address); err != nil {
			s.t.Fatal(err)
		}
	}
	s.AwaitReady(30*time.Second, nodes...)
}

// note counts one of the neighbour's answers.
func (s *street) note(answer any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.got[fmt.Sprintf("%.60v", fmt.Sprint(answer))]++
	}
}

func (s *street) hasGot(answer string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.got[answer] > 0
}

// loops calls do over and over on so many goroutines, without a pause, and with a new number each time.
func (s *street) loops(clients int, do func(n int)) {
	var serial atomic.Int64
	for range clients {
		s.running.Go(func() {
			for s.ctx.Err() == nil {
				do(int(serial.Add(1)))
			}
		})
	}
}

// send is one of the neighbour's requests.
func (s *street) send(method, path, body string, headers ...string) {
	response, err := s.neighbour.Open(s.ctx, method, path, body, headers...)
	if err != nil {
		s.note("no answer")
		return
	}
	defer response.Body.Close()
	s.note(response.StatusCode)
	_, _ = io.Copy(io.Discard, response.Body)
}

// sum adds up a series over the nodes. It is 0 where a node does not have it yet.
func (s *street) sum(series string) (sum float64) {
	admin := s.caller(s.Info().Token)
	for range nodes {
		_, rest, _ := strings.Cut(admin.Expect(s.t, http.StatusOK, http.MethodGet, "/metrics", "").Body, "\n"+series+" ")
		var value float64
		_, _ = fmt.Sscan(rest, &value)
		sum += value
	}
	return sum
}

// beside measures the depots alone, and again once misbehave has set the neighbour going. The neighbour
// must get the expected answer at least once, or else it may not be doing what the test says.
func (s *street) beside(expected string, misbehave func()) {
	s.measure("at the start", time.Second)
	alone := s.measure("alone", *length)
	evictions := s.sum("turntable_evictions_total")
	var stop context.CancelFunc
	s.ctx, stop = context.WithCancel(s.t.Context())
	misbehave()
	beside := s.measure("beside the neighbour", *length)
	for began := time.Now(); !s.hasGot(expected) && time.Since(began) < s.grace; {
		beside = max(beside, s.measure("while the neighbour waits", *length))
	}
	stop()
	s.running.Wait()

	peak := 0
	for _, name := range nodes {
		peak = max(peak, s.PeakMiB(name))
	}
	s.t.Logf("p99 %v alone and %v beside, %.1f times; %d MiB; the neighbour got %v", alone, beside, float64(beside)/float64(alone), peak, s.got)
	if s.got[expected] == 0 {
		s.t.Errorf("the neighbour never got %q", expected)
	}
	if peak > mostMiB {
		s.t.Errorf("a node took %d MiB", peak)
	}
	if s.sum("turntable_evictions_total") > evictions {
		s.t.Error("a node was evicted")
	}
	if *timed && beside > 2*alone {
		s.t.Error("the depots' p99 more than doubled")
	}
}
