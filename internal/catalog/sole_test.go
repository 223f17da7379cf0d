package catalog

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAMarkWithoutNamesSparesOnlyANameThatCannotHavePassedOn(t *testing.T) {
	ctx, c := t.Context(), openAt(t, table.FormatHistories)
	c.must(c.Create(ctx, "older", debits))
	for _, name := range []string{"older", "younger"} { // Other names with their hashes are given up, and forgotten by an earlier release.
		c.must(c.do(ctx, put(releasedKey(name), nil), put(forgottenKey(name, Forgotten{1, time.Now()}), nil)))
	}
	c.must(c.Create(ctx, "younger", debits))
	expect := func(when string, olderIsDoubted bool) {
		t.Helper()
		if all, err := c.TenuresOf(ctx, []string{"older", "younger"}); err != nil || all[0].Evicted != olderIsDoubted || !all[1].Evicted {
			t.Errorf("%s: %+v, %v", when, all, err)
		}
	}
	epoch := table.Epoch(4)
	restore := func(releases ...Release) {
		epoch++
		traces, err := c.Traces(ctx)
		c.must(nil, err)
		all := Contents{Cluster: "c", Epoch: epoch, Traces: traces, Tables: []table.Snapshot{
			{ID: 1, Root: table.NewRoot("older", debits)}, {ID: 2, Root: table.NewRoot("younger", debits)},
		}}
		all.AddReleases(releases)
		c.must(nil, c.Overwrite(ctx, all))
	}
	expect("at first", false)
	for range 2 {
		restore()
		expect("after a restore", false)
	}
	restore(Release{Name: "older", Table: 3, Epoch: 4})
	expect("once it has passed on since the backup", true)
}
