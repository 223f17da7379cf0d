package neighbours

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/test/cluster"
)

// The depots have a process of their own. Beside the neighbour's thousands of goroutines they would
// wait for this program's scheduler and garbage collector, and that would be held against the nodes.
const asDepots = "TEST_AS_DEPOTS"

type order struct {
	Phase           string
	Length          time.Duration
	URLs, Tokens    []string
	ConnectEachTime bool
}

type result struct {
	P99            time.Duration
	Writes, Failed int64
	FirstFailure   string
}

func startDepots(t *testing.T) (ask func(order) result, pid int) {
	must := func(err error) {
		if err != nil {
			t.Fatal("the depots' process: ", err)
		}
	}
	self, err := os.Executable()
	must(err)
	cmd := exec.CommandContext(t.Context(), self)
	cmd.Env, cmd.Stderr = []string{asDepots + "=1"}, os.Stderr
	orders, err := cmd.StdinPipe()
	must(err)
	results, err := cmd.StdoutPipe()
	must(err)
	must(cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	decoder := json.NewDecoder(results)
	return func(o order) (r result) {
		must(json.NewEncoder(orders).Encode(o))
		must(decoder.Decode(&r))
		return r
	}, cmd.Process.Pid
}

// serveDepots is that process. The depots keep their connections from one order to the next.
func serveDepots() {
	var callers []*cluster.Caller
	for o, orders := (order{}), json.NewDecoder(os.Stdin); orders.Decode(&o) == nil; {
		for _, token := range o.Tokens[len(callers):] {
			client := newClient()
			client.Transport.(*http.Transport).DisableKeepAlives = o.ConnectEachTime
			callers = append(callers, &cluster.Caller{URLs: slices.Clone(o.URLs), Token: token, Client: client})
		}
		_ = json.NewEncoder(os.Stdout).Encode(write(callers, o))
	}
}

// write counts each wait from when the write was due.
func write(callers []*cluster.Caller, o order) (r result) {
	plain := strings.Repeat(`{"c0":"parcel 1234567890","c1":"scanned at the gate"}`+"\n", 20)
	bodies := map[string]string{"identity": plain, "gzip": gzipped(plain)}
	waits := make([]time.Duration, depots*o.Length/depotGap)
	var writes sync.WaitGroup
	var failed atomic.Int64
	began := time.Now()
	for i := range waits {
		due := began.Add(time.Duration(i) * depotGap / depots)
		time.Sleep(time.Until(due))
		writes.Go(func() {
			encoding := []string{"gzip", "identity", "identity", "identity"}[i%4]
			a := callers[i%depots].Call(http.MethodPost, rowsOf(fmt.Sprint("depot", i%depots)), bodies[encoding],
				"Content-Encoding", encoding, "Idempotency-Key", fmt.Sprint(o.Phase, i))
			if waits[i] = time.Since(due); a.Status != http.StatusOK && failed.Add(1) == 1 {
				r.FirstFailure = fmt.Sprint(a)
			}
		})
	}
	writes.Wait()
	slices.Sort(waits)
	r.P99, r.Writes, r.Failed = waits[len(waits)*99/100].Round(time.Millisecond), int64(len(waits)), failed.Load()
	return r
}

// measure has the depots write for a while, and returns their p99.
func (s *street) measure(phase string, length time.Duration) time.Duration {
	o := order{Phase: phase, Length: length, URLs: s.depots[0].URLs, ConnectEachTime: s.connectEachTime}
	for _, d := range s.depots {
		o.Tokens = append(o.Tokens, d.Token)
	}
	r := s.ask(o)
	if r.Failed > 0 {
		s.t.Errorf("%s, %d of the depots' %d writes failed, the first with %s", phase, r.Failed, r.Writes, r.FirstFailure)
	}
	return r.P99
}
