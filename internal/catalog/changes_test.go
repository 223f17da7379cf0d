package catalog_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// withTails returns a catalog that has just been restored, and the number of its records.
func withTails(t *testing.T, tables table.ID, versions func(table.ID) int) (c *catalog.Client, records int) {
	c, contents := open(t), catalog.Contents{Cluster: "c", Epoch: 5}
	for id := table.ID(1); id <= tables; id++ {
		s := table.Snapshot{ID: id, Root: table.NewRoot(fmt.Sprint("t", id), schema)}
		for range versions(id) {
			r := table.Record{Kind: table.Append, Writes: []table.Write{{}}}
			r.Follow(s.Head)
			s.Tail, s.Head, records = append(s.Tail, r), r.Head(), records+1
		}
		contents.Tables = append(contents.Tables, s)
	}
	must(t, c.Overwrite(t.Context(), contents))
	return c, records
}

func catchUp(t *testing.T, c *catalog.Client, after int64) (changes catalog.Changes) {
	ctx, cancel := context.WithCancel(t.Context())
	_ = c.Follow(ctx, after, func(c catalog.Changes) {
		if ctx.Err() == nil {
			changes = c
		}
		cancel()
	})
	return changes
}

func TestACatchUpLeavesALongTailToAGapAndRepeatsNoCallThatWasAnswered(t *testing.T) {
	const long = 150
	c, records := withTails(t, 400, func(id table.ID) int { return cmp.Or(map[table.ID]int{long: 2500}[id], 2) })
	var calls atomic.Int64
	var refusing sync.WaitGroup
	c.BeforeEachCall(func() {
		if n := calls.Add(1); n == 1 || n == 8 { // the last of their steps
			c.Hold(errors.New("no answer"))
			refusing.Go(func() { time.Sleep(20 * time.Millisecond); c.Release() })
		}
	})
	all := catchUp(t, c, 0)
	if refusing.Wait(); len(all.Landings) != records-2500 || !all.Gaps || !all.Opened || calls.Load() > 1+7+7+1 {
		t.Fatalf("got %d of %d records in %d calls, and gaps: %t", len(all.Landings), records, calls.Load(), all.Gaps)
	}
	gaps, err := c.Gaps(t.Context())
	if must(t, err); !maps.Equal(gaps.Claims, map[table.ID]int64{long: 0}) {
		t.Fatalf("the gaps are %v", gaps)
	}
	gap, err := c.ClaimGap(t.Context(), long, 0)
	must(t, err)
	if second, err := c.ClaimGap(t.Context(), long, 0); second != nil || err != nil || gap.Head.Version != 2500 {
		t.Fatalf("the first claim gave %v, and the second %v: %v", gap, second, err)
	}
	catchUp(t, c, 1)
	if closed, err := c.CloseGap(t.Context(), long, gap.Revision); closed || err != nil {
		t.Fatalf("a gap was closed that had been opened again: %v", err)
	}
	if gap, err = c.ClaimGap(t.Context(), long, catalog.AnyClaim); err != nil || gap.After != 0 {
		t.Fatalf("it is now %v: %v", gap, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var seen []bool
	_ = c.Follow(ctx, gap.Revision, func(changes catalog.Changes) {
		if seen = append(seen, changes.Gaps); len(seen) > 1 {
			cancel()
			return
		}
		_, err := c.CloseGap(ctx, long, gap.Revision)
		must(t, err)
	})
	if !slices.Equal(seen, []bool{true, false}) {
		t.Errorf("before and after the gap was closed, a watch saw gaps: %v", seen)
	}
}

func TestFollowCatchesUpWithManyTablesAndEndsAtARestore(t *testing.T) {
	c, records := withTails(t, 200, func(id table.ID) int { return cmp.Or(map[table.ID]int{150: 120}[id], int(id%3)) })
	all := catchUp(t, c, 0)
	if len(all.Landings) != records || all.Epoch != 5 || all.RestoredIn != 5 || all.Gaps {
		t.Fatalf("got %d of %d records, in epoch %d after a restore in %d", len(all.Landings), records, all.Epoch, all.RestoredIn)
	}
	middle := all.Landings[records/2].Revision
	want := records - slices.IndexFunc(all.Landings, func(l catalog.Landing) bool { return l.Revision > middle })
	must(t, c.Compact(t.Context(), c.Revision()))
	later := catchUp(t, c, middle)
	must(t, c.NoteLogged(t.Context(), table.Position{Revision: middle}))
	if noted := catchUp(t, c, 0); len(later.Landings) != want || len(noted.Landings) != want || noted.Logged.Revision != middle {
		t.Errorf("got %d and %d of the %d later records", len(later.Landings), len(noted.Landings), want)
	}
	err := c.Follow(t.Context(), middle, func(catalog.Changes) { must(t, c.Overwrite(t.Context(), catalog.Contents{Epoch: 9})) })
	if !errors.Is(err, catalog.ErrRestored) {
		t.Errorf("after a restore it ended with %v", err)
	}
}
