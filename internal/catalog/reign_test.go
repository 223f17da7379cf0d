package catalog

import (
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// amidElections returns a client that knows no swap yet, and whose every other call ends with its leader's reign.
func (f *fleet) amidElections() *Client {
	c, err := f.Reopen()
	f.must(nil, err)
	f.t.Cleanup(c.Close)
	var calls atomic.Int64
	c.config.OnCall = func() {
		r := newReign(c.router.reign.Load().term)
		if calls.Add(1)%2 == 1 {
			r.end()
		}
		c.router.reign.Store(r)
	}
	return c
}

func TestEachCallOfAReadOutlastsAChangeOfLeader(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	ctx, m := t.Context(), f.tables[0]
	expectReads := func(how string) {
		s, err := f.amidElections().Tails(1<<20, func(table.Root) {}).Read(Showing(ctx), m.root.Name, 0)
		f.expectSnapshot(how, m, 0, s, err)
		news, err := f.amidElections().News(ctx, []table.TailAfter{{Table: m.id}})
		if err != nil || !sameRecords(news[0].Records, m.records) {
			t.Errorf("the news %s: %v", how, err)
		}
	}
	for range 3 {
		f.swap(0, next{modelTable: m, writes: 1})
	}
	expectReads("of unfolded swaps")
	f.store(foldMarkKey(m.id.Group(f.groups)), []byte("damaged"))
	expectReads("beside a damaged mark")

	long := table.Snapshot{ID: 4, Root: table.NewRoot("long", debits)}
	for range pageKeys + 1 {
		r := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 1}}}
		r.Follow(long.Head)
		long.Head, long.Tail = r.Head(), append(long.Tail, r)
	}
	f = &fleet{sealedCatalog: openAt(t, table.FormatChecked)}
	f.must(nil, f.Overwrite(ctx, Contents{Tables: []table.Snapshot{long}}))
	if s, err := f.amidElections().ReadID(ctx, long.ID, 0); err != nil || len(s.Tail) != len(long.Tail) {
		t.Errorf("a tail of two pages has %d records: %v", len(s.Tail), err)
	}
}
