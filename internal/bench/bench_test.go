package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

func config(nodes []Node) Config {
	return Config{
		Nodes: nodes, TablePrefix: "scans", Duration: time.Second, GiveUp: time.Minute,
		Shape:  load.Shape{Rate: 300, Tables: 1, Names: load.Mixed, Traffic: []load.Traffic{load.Repeats}, Shard: 1, Shards: 1},
		Probes: []string{ReadBack}, ProbeRate: 30, Progress: io.Discard,
	}
}

// The whole path is under test: what is sent, what is recorded, what is read back, and the checker.
// No other run is parallel to it, since its fifteen can take all the CPU for longer than a run's second.
func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	var wg sync.WaitGroup
	for bug, want := range map[string]history.Broken{
		"none":              "",
		"lost":              history.Lost,
		"doubled":           history.Doubled,
		"rows doubled":      history.Doubled,
		"repeat called new": history.Doubled,
		"partial":           history.Partial,
		"damaged":           history.Damaged,
		"misplaced":         history.Misplaced,
		"reordered":         history.Reordered,
		"stale":             history.StaleRead,
		"gap":               history.BrokenChain,
		"ticket falls":      history.BrokenChain,
		"refused lands":     history.RefusedLands,
		"conflict":          history.WrongAnswer,
		"claim left":        history.ClaimsLeft,
	} {
		nodes := startFake(t, bug)
		wg.Go(func() {
			report, _, err := Run(t.Context(), config(nodes))
			if err != nil {
				t.Errorf("bug %q: %v", bug, err)
				return
			}
			caught := slices.ContainsFunc(report.Violations, func(v history.Violation) bool { return v.Broken == want })
			if want == "" && len(report.Violations) > 0 || want != "" && !caught {
				t.Errorf("bug %q: want %q, got %v", bug, want, report.Violations)
			}
		})
	}
	wg.Wait()
}

// It is not parallel, because its five runs would take CPU from tests whose metrics must come in time.
func TestPlantedBugsInFollowingAreCaught(t *testing.T) {
	var wg sync.WaitGroup
	for bug, want := range map[string]history.Broken{
		"none":                  "",
		"follower misses a row": history.Damaged,
		"mark too early":        history.Damaged,
		"follower ended":        history.WrongAnswer,
		"stale first answer":    history.StaleRead,
	} {
		c := config(startFake(t, bug))
		c.Followers.Count = 3
		wg.Go(func() {
			report, _, err := Run(t.Context(), c)
			if err != nil {
				t.Errorf("bug %q: %v", bug, err)
				return
			}
			caught := slices.ContainsFunc(report.Violations, func(v history.Violation) bool { return v.Broken == want })
			if want == "" && len(report.Violations) > 0 || want != "" && !caught {
				t.Errorf("bug %q: want %q, got %v", bug, want, report.Violations)
			}
			if got := report.Waits[classFollow].Count(); got != 3*report.Counts.Due {
				t.Errorf("bug %q: %d arrivals were timed for %d writes", bug, got, report.Counts.Due)
			}
		})
	}
	wg.Wait()
}

func TestOverloadDropsWhatIsRefused(t *testing.T) {
	c := config(startFake(t, "none"))
	c.Overload, c.Shape.Traffic = true, nil
	report, _, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if n := report.Counts; n.Dropped == 0 || n.Dropped != n.Overloaded || report.Waits[classAll].Count() != n.Due-n.Dropped {
		t.Errorf("got %+v and %d waits", n, report.Waits[classAll].Count())
	}
}

// Not parallel: beside the planted bugs' many runs, under the race detector, the fake falls seconds behind.
func TestShardsCheckTheirOwnWritesAndMerge(t *testing.T) {
	c := config(startFake(t, "none"))
	c.Shape.Shards = 2
	var reports [2]Report
	var wg sync.WaitGroup
	for i := range reports {
		c := c
		c.Shape.Shard = i + 1
		wg.Go(func() {
			var file bytes.Buffer
			report, _, err := Run(t.Context(), c)
			if err != nil || report.WriteJSON(&file) != nil || json.Unmarshal(file.Bytes(), &reports[i]) != nil {
				t.Errorf("shard %d: %v: %s", i+1, err, &file)
			}
		})
	}
	if wg.Wait(); t.Failed() {
		return
	}
	merged, due := &reports[0], reports[0].Counts.Due+reports[1].Counts.Due
	if err := merged.Merge(&reports[1]); err != nil {
		t.Fatal(err)
	}
	if due < 250 || due > 350 || merged.Waits[classAll].Count() != due || len(merged.Violations) > 0 {
		t.Errorf("%d writes were due, %d have a wait; violations: %v", due, merged.Waits[classAll].Count(), merged.Violations)
	}
	if merged.Merge(&reports[1]) == nil {
		t.Error("a shard was merged twice")
	}

	var text, plot bytes.Buffer
	if err := merged.WriteText(&text); err != nil || !strings.HasSuffix(text.String(), " violations=0\n") {
		t.Errorf("%v: the summary is not the last line of %s", err, &text)
	}
	if err := merged.WriteSVG(&plot); err != nil || xml.Unmarshal(plot.Bytes(), new(struct{})) != nil {
		t.Errorf("%v: the plot is not XML: %s", err, &plot)
	}
}

// The table is one window, which the first shard reads. Only the merged reports can show that a row of the second's is damaged.
func TestShardsThatShareTheReadBackCompareEveryRow(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		f := new(fake)
		c := config(f.start(t))
		c.Shape.Shards, c.Shape.Traffic, c.Probes, c.ShareReadBack = 2, nil, nil, true
		crew := &pair{}
		crew.ready.Add(2)
		crew.quiet.Add(2)
		crew.spoil = sync.OnceFunc(func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			if i := slices.IndexFunc(f.versions, func(v history.Version) bool { return len(v.Writes) > 0 && oddDepot(v.Writes[0].Key) }); damaged {
				f.bodies[i] = bytes.Replace(f.bodies[i], []byte(`"depot":`), []byte(`"depot":9`), 1)
			}
		})
		c.Crew = crew
		var reports [2]*Report
		var wg sync.WaitGroup
		for i := range reports {
			c := c
			c.Shape.Shard = i + 1
			c.Followers.Count = i // The second shard's follower has all rows as they were, and that shard reads none.
			wg.Go(func() {
				var err error
				if reports[i], _, err = Run(t.Context(), c); err != nil || len(reports[i].Violations) > 0 {
					t.Errorf("shard %d alone: %v, %+v", i+1, err, reports[i])
				}
			})
		}
		if wg.Wait(); t.Failed() {
			return
		}
		merged := reports[0]
		if err := merged.Merge(reports[1]); err != nil || merged.Counts.RowsCompared == 0 || merged.Counts.RowsCompared != merged.Counts.RowsChecked {
			t.Fatalf("%v: %+v", err, merged.Counts)
		}
		if found := fmt.Sprint(merged.Violations); damaged != strings.Contains(found, "not those that they sent") || damaged != strings.Contains(found, "a follower") {
			t.Errorf("with damaged = %v: %s", damaged, found)
		}
	}
}

// oddDepot reports whether a key is that of a producer in the second of two shards.
func oddDepot(key string) bool {
	var depot int
	_, err := fmt.Sscanf(key, "depot-%d-", &depot)
	return err == nil && depot%2 == 1
}

// pair is a Crew of two shards, which calls spoil before either reads anything back.
type pair struct {
	ready, quiet sync.WaitGroup
	spoil        func()
}

func (p *pair) AwaitStart(context.Context) (time.Time, error) {
	p.ready.Done()
	p.ready.Wait()
	return time.Time{}, nil
}

func (p *pair) AwaitQuiet(context.Context) error {
	p.quiet.Done()
	p.quiet.Wait()
	time.Sleep(time.Second) // for the follower to get the other shard's last rows
	return nil
}

func (p *pair) EndBy(at time.Duration) time.Duration { return at }
func (p *pair) Measured(*Report, *history.Record)    { p.spoil() }

func TestShardsThatShareTheReadBackReadEachRowOnce(t *testing.T) {
	const shards, windows = 3, 7
	for table := range shards {
		var read []int
		for shard := 1; shard <= shards; shard++ {
			share := shareOf(load.Shape{Shard: shard, Shards: shards}, table, []int{0, 1, 2, 3, 4, 5, 6})
			if len(share) < windows/shards {
				t.Errorf("shard %d reads only %v of table %d", shard, share, table)
			}
			read = append(read, share...)
		}
		if slices.Sort(read); len(read) != windows || len(slices.Compact(read)) != windows {
			t.Errorf("the shards read %v of table %d", read, table)
		}
	}
}
