package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// world is three nodes, a, b and c, each taking 100 writes a second. Those of c are slow.
type world struct {
	monitors       map[string]*Monitor
	turns          map[string][]commit.Turn
	tables         int
	silent         string
	problem        string
	listTime       time.Duration
	catalogErr     error
	messages, gets atomic.Int64
}

func newWorld() *world {
	w := &world{monitors: map[string]*Monitor{}, tables: 1}
	view := member.View{ID: 9, Departures: []member.Departure{{Name: "old", Reason: member.Drained}, {Name: "dead", Reason: member.Silent}}}
	for i, name := range []string{"a", "b", "c"} {
		view.Members = append(view.Members, member.Member{Incarnation: table.Incarnation(i + 1), Process: uint64(i), Name: name, Address: name})
	}
	began := time.Now()
	sofar := func() uint64 { return uint64(time.Since(began) / (10 * time.Millisecond)) }
	for _, me := range view.Members {
		w.monitors[me.Name] = New(Config{
			Groups: table.DefaultGroups,
			Hot:    func() placement.Hot { return placement.Hot{} },
			Self:   me, View: func() member.View { return view },
			Report: func() Report {
				waits := []Bucket{{0.01, sofar()}, {0.1, 0}, {0.2, 0}}
				if me.Name == "c" {
					waits[0].Count, waits[2].Count = 0, sofar()
				}
				// Each times its own PUTs, of 60 ms. Only c's writes wait for a stamp, for 30 ms.
				stages := map[string]stage.Total{"put": {Writes: sofar(), Seconds: 0.06 * float64(sofar())}}
				if me.Name == "c" {
					stages["stamp"] = stage.Total{Writes: sofar(), Seconds: 0.03 * float64(sofar())}
				}
				return Report{Uptime: time.Since(began), Writes: sofar(), Waits: waits, Stages: stages, Turns: w.turns[me.Name], Problem: w.problem}
			},
			Send: func(to string, message []byte) {
				if w.messages.Add(1); to != w.silent {
					w.monitors[to].Receive(me.Address, message)
				}
			},
			Tables: func(ctx context.Context) (all []table.Snapshot, err error) {
				select {
				case <-time.After(w.listTime):
				case <-ctx.Done():
					return nil, ctx.Err()
				}
				for i := 0; i < w.tables && w.catalogErr == nil; i++ {
					name := fmt.Sprint("t", i)
					all = append(all, table.Snapshot{ID: table.ID(i + 1), Head: table.Head{Version: 7 + sofar()}, Root: table.Root{Name: name, Manifest: name, Through: 5}})
				}
				return all, w.catalogErr
			},
			Tail: func(_ context.Context, _ table.ID, after uint64) (s table.Snapshot, _ error) {
				s.Head.Version = 7 + sofar()
				for range s.Head.Version - max(after, 5) {
					s.Tail = append(s.Tail, table.Record{Writes: []table.Write{{File: table.File{Length: 10}}}})
				}
				return s, nil
			},
			Manifest: func(context.Context, table.Root) (*archive.Manifest, error) {
				w.gets.Add(1)
				return &archive.Manifest{Files: []table.DataFile{{Size: 3}, {Size: 4}}}, nil
			},
		})
	}
	return w
}

func (w *world) status(t *testing.T, after time.Duration) (s Status) {
	time.Sleep(after)
	answer := httptest.NewRecorder()
	w.monitors["a"].ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/status", nil))
	if err := json.Unmarshal(answer.Body.Bytes(), &s); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestLoadIsSummedOverTheMembersThatAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		if s := w.status(t, time.Minute); s.Load != nil || !s.Departures[0].Evicted || s.Departures[1].Evicted {
			t.Errorf("the first status is %+v", s)
		}
		// The p99 is that of all the waits together, not a mean of the nodes'.
		s := w.status(t, 2*time.Second)
		if s.Load.Writes != 300 || math.Round(s.Load.P99) != 197 || s.Load.P50 != 7.5 || s.Tables[0].VersionRate != 100 ||
			s.Tables[0].TailBytes != 10*int64(s.Tables[0].Tail) {
			t.Errorf("got %+v and %+v", s.Load, s.Tables)
		}
		if got := s.Load.Stages; math.Round(got[stage.Put].Mean) != 60 || math.Round(got[stage.Stamp].Mean) != 10 || got[stage.Queue] != (Stage{Name: "queue"}) {
			t.Errorf("the stages are %v", got)
		}
		w.silent, w.catalogErr = "c", errors.New("no catalog")
		if s = w.status(t, time.Second); s.Load.Writes != 200 || s.Members[2].Answered || len(s.Problems) != 1 {
			t.Errorf("with c and the catalog silent, got %+v and %+v", s.Load, s)
		}
		w.silent = ""
		if s = w.status(t, time.Second); s.Load.Writes != 300 {
			t.Errorf("with c back, got %+v", s.Load)
		}
	})
}

func TestASlowListOfTablesIsAwaitedUnlessTheNodeHasAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.listTime = 2 * time.Second
		if s := w.status(t, 0); len(s.Tables) != 1 || s.Tables[0].DataFiles == nil || len(s.Problems) > 0 {
			t.Errorf("got %+v", s)
		}
		w.problem = "it cannot reach the catalog"
		time.Sleep(time.Minute) // The test's clock would stand still while dropStale waited for its lock.
		began := time.Now()
		if s := w.status(t, 0); len(s.Problems) != 2 || time.Since(began) > gatherWait {
			t.Errorf("after %v, got %+v", time.Since(began), s)
		}
	})
}

func TestTheLineIsPutTogetherFromEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		a, b, c := table.Ticket{Counter: 6, Incarnation: 1}, table.Ticket{Counter: 4, Incarnation: 2}, table.Ticket{Counter: 5, Incarnation: 3}
		w.turns = map[string][]commit.Turn{
			"b": {{Group: 1, Held: b, Deferred: []table.Ticket{a, c}, Queued: map[table.ID]int{1: 2, 5: 9}}},
			"c": {{Group: 1, Deferred: []table.Ticket{a}, Queued: map[table.ID]int{1: 1}}},
		}
		got := w.status(t, 0).Tables[0]
		if got.Holder != "b" || got.Ticket != "4.2" || !slices.Equal(got.Waiting, []string{"c", "a"}) || got.Queued != 3 ||
			got.Tail != 2 || *got.DataFiles != (DataFiles{2, 7}) {
			t.Errorf("got %+v", got)
		}
	})
}

func TestWatchersCostTheClusterABoundedAmount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.tables = manifestsAtOnce + 1
		for range 50 {
			w.status(t, time.Millisecond)
		}
		if w.messages.Load() != 4 || w.gets.Load() != manifestsAtOnce {
			t.Errorf("50 requests cost %d messages and %d manifests", w.messages.Load(), w.gets.Load())
		}
		if s := w.status(t, time.Second); s.Tables[manifestsAtOnce].DataFiles == nil || w.gets.Load() != manifestsAtOnce+1 {
			t.Errorf("%d manifests were read for %d tables", w.gets.Load(), w.tables)
		}
	})
}

func TestTheSlowestClockNeedsAPeersAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, now := newWorld(), time.Now()
		for name, ahead := range map[string]time.Duration{"a": time.Hour, "b": time.Minute, "c": 0} {
			w.monitors[name].report = func() Report { return Report{Clock: now.Add(ahead)} }
		}
		a := w.monitors["a"]
		if got := a.SlowestClock(t.Context()); !got.Equal(now) {
			t.Errorf("got %v", got)
		}
		a.send = func(string, []byte) {}
		if got := a.SlowestClock(t.Context()); !got.IsZero() {
			t.Errorf("with no answer: %v", got)
		}
	})
}

func TestATableIsShownAsItLastWasWithEvidence(t *testing.T) {
	var tw tableWatch
	for _, step := range []struct {
		version, evident int64
		want             uint64
	}{{5, 4, 0}, {6, 5, 5}, {7, 5, 5}, {8, 6, 6}, {9, 9, 9}} {
		busy := table.Snapshot{ID: 1, Head: table.Head{Version: uint64(step.version)}, Changed: step.version}
		got := tw.holdBack([]table.Snapshot{busy, {ID: 2, Changed: 10}}, func(int64) int64 { return step.evident })
		if len(got) != 1 || got[0].Head.Version != step.want {
			t.Errorf("at %+v it shows %+v", step, got)
		}
	}
}

func TestFiguresThatAreHeldBackMakeUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		config, evident := &w.monitors["a"].config, int64(0)
		tables := config.Tables
		config.Evident = func(int64) int64 { return evident }
		config.Tables = func(ctx context.Context) ([]table.Snapshot, error) {
			all, err := tables(ctx)
			all[0].Changed = int64(all[0].Head.Version)
			return append(all, table.Snapshot{ID: 9, Head: all[0].Head, Changed: all[0].Changed, Root: table.Root{Name: "gone", Dropped: 1}}), err
		}
		if s := w.status(t, time.Second); len(s.Tables) != 1 || s.Tables[0].DataFiles != nil {
			t.Errorf("without any evidence, the tables are %+v", s.Tables)
		}
		evident = 1000
		w.status(t, time.Second)
		w.status(t, time.Minute) // with the figures of a minute ago
		evident = math.MaxInt64
		for range 2 {
			if got := w.status(t, time.Second).Tables[0].VersionRate; got > 100 {
				t.Errorf("100 versions a second are shown as %v", got)
			}
		}
	})
}
