package catalog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestEachChangeOfTheSettingsEndsAnEra(t *testing.T) {
	c, ctx := open(t), t.Context()
	_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: 1}})
	must(t, err)
	var old catalog.Timing
	for i, next := range []catalog.Timing{
		{EpochLength: time.Second, EraseWithin: time.Hour},
		{EpochLength: 2 * time.Second, EraseWithin: time.Hour},
		{EpochLength: 2 * time.Second, EraseWithin: 2 * time.Hour},
		{EpochLength: time.Second, EraseWithin: time.Hour},
	} {
		if swapped, err := c.SwapTiming(ctx, old, next); !swapped || err != nil {
			t.Fatalf("change %d got %v and %v", i, swapped, err)
		}
		must(t, c.AdvanceEpoch(ctx, table.Epoch(i+1)))
		old = next
	}
	want := table.Calendar{{Until: 2, Length: time.Second}, {Until: 3, Length: 2 * time.Second}, {Until: 4, Length: 2 * time.Second}}
	if timing, err := c.Timing(ctx); err != nil || timing != old || !slices.Equal(c.Calendar(), want) {
		t.Errorf("the cluster has %v and the eras %v: %v", timing, c.Calendar(), err)
	}
}

func TestAChangeFromNoSettingsLeavesThePastUnknown(t *testing.T) {
	for now, want := range map[table.Epoch]table.Calendar{1: nil, 3: {{Until: 3}}} {
		c, ctx := open(t), t.Context()
		_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: 1}})
		must(t, err)
		for e := table.Epoch(1); e < now; e++ {
			must(t, c.AdvanceEpoch(ctx, e))
		}
		next := catalog.Timing{EpochLength: time.Minute, EraseWithin: 9 * time.Hour}
		_, err = c.ChangeTiming(ctx, catalog.Timing{}, next)
		must(t, err)
		if timing, err := c.Timing(ctx); err != nil || timing != next || !slices.Equal(c.Calendar(), want) {
			t.Errorf("in epoch %d the cluster has %v and the eras %v: %v", now, timing, c.Calendar(), err)
		}
	}
}
