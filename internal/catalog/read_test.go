package catalog_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestRacingCreationsMakeEachTableOnce(t *testing.T) {
	const tables = 150 // more than one transaction can list
	c := open(t)
	var racers sync.WaitGroup
	var created atomic.Int64
	for range 4 {
		racers.Go(func() {
			for i := range tables {
				if made, err := c.Create(t.Context(), fmt.Sprintf("ns%d.t%03d", i%2, i), schema); err != nil {
					t.Error(err)
				} else if made {
					created.Add(1)
				}
			}
		})
	}
	racers.Wait()
	all, err := c.Tables(t.Context())
	must(t, err)
	ids := map[table.ID]bool{}
	for _, s := range all {
		ids[s.ID] = s.Root.Schema[0].ID == 1
	}
	if created.Load() != tables || len(all) != tables || len(ids) != tables {
		t.Errorf("%d creations, %d tables and %d ids, want %d", created.Load(), len(all), len(ids), tables)
	}
	if namespaces, _ := c.Namespaces(t.Context()); !slices.Equal(namespaces, []string{"default", "ns0", "ns1"}) {
		t.Errorf("namespaces: %v", namespaces)
	}
}

// A node's background work looks at every table, and must not hold all their columns at once.
func TestAllTablesCanBeSeenWithoutAllTheirColumns(t *testing.T) {
	ctx, c := t.Context(), open(t)
	var ids, paged []table.ID
	var names []string
	for i := range 150 {
		names = append(names, fmt.Sprintf("t%03d", i))
		ids = append(ids, create(t, c, names[i]))
	}
	for after := table.ID(0); ; after = paged[len(paged)-1] {
		page, err := c.RootsAfter(ctx, after)
		if must(t, err); len(page) == 0 {
			break
		} else if len(page) > 64 {
			t.Fatalf("a page of %d roots", len(page))
		}
		for _, s := range page {
			paged = append(paged, s.ID)
		}
	}
	if !slices.Equal(paged, ids) {
		t.Errorf("the pages have the tables %v", paged)
	}
	heads, err := c.Heads(ctx, ids)
	if must(t, err); len(heads) != len(ids) || heads[0].Root.Schema != nil {
		t.Errorf("%d heads, and the first is %+v", len(heads), heads[0])
	}
	if got, err := c.Names(ctx); !slices.Equal(got, names) {
		t.Errorf("the names are %v, %v", got, err)
	}
}

// Maintenance polls the heads to find the idle tables that it has yet to sort.
func TestAHeadTellsItsSortOrderWithoutItsColumns(t *testing.T) {
	ctx, c := t.Context(), open(t)
	sorted := table.Snapshot{ID: 1, Root: table.NewRoot("sorted", schema)}
	sorted.Root.Annotations = sorted.Root.Annotations.WithSortOrder(table.SortOrder{{Field: 1}})
	must(t, c.Overwrite(ctx, catalog.Contents{Tables: []table.Snapshot{sorted, {ID: 2, Root: table.NewRoot("plain", schema)}}}))
	heads, err := c.Heads(ctx, []table.ID{1, 2})
	must(t, err)
	for i, want := range []string{"1", ""} {
		if root := heads[i].Root; root.SortedBy() != want || root.Schema != nil {
			t.Errorf("%+v is sorted by %q, want %q", root, root.SortedBy(), want)
		}
	}
}

// A long tail is read whole, in pages, and does not hold up the load of a short one.
func TestALongTailIsLoadedApart(t *testing.T) {
	const long, archived = 5000, 100
	ctx, c := t.Context(), open(t)
	big := table.Snapshot{ID: 4, Root: table.NewRoot("big", schema)}
	big.Root.Manifest, big.Root.Through = "m", archived
	for range long {
		r := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Ticket: table.Ticket{Counter: 7}, Writes: []table.Write{{Rows: 2}}}
		r.Follow(big.Head)
		big.Head, big.Tail = r.Head(), append(big.Tail, r)
	}
	must(t, c.Overwrite(ctx, catalog.Contents{Tables: []table.Snapshot{big, {ID: 8, Root: table.NewRoot("empty", schema)}}}))

	for after, want := range map[uint64]int{0: long - archived, 2000: long - 2000, long: 0, long + 5: 0, catalog.NoTail: 0} {
		s, err := c.Read(ctx, "big", after)
		if must(t, err); s.Head != big.Head || len(s.Tail) != want || want > 0 && s.Tail[0].Version != uint64(long-want+1) {
			t.Errorf("after %d: head %+v and %d records, want %d", after, s.Head, len(s.Tail), want)
		}
	}
	both, err := c.Load(ctx, 0, []table.TailAfter{{Table: 4}, {Table: 8}}, false)
	if must(t, err); !slices.Equal(both.TooLong, []table.ID{4}) || len(both.Tables) != 1 || both.Head.Ticket != big.Head.Ticket {
		t.Errorf("loading both: %+v", both)
	}
	for after, want := range map[uint64]int{0: long - archived, long - 1: 1, long: 0} {
		alone, err := c.Load(ctx, 0, []table.TailAfter{{Table: 4, Version: after}}, true)
		if must(t, err); len(alone.Tables[0].Tail) != want || alone.Tables[0].Head != big.Head {
			t.Errorf("loading it alone after %d: %d records, want %d", after, len(alone.Tables[0].Tail), want)
		}
	}
	if id := create(t, c, "later"); id <= 8 {
		t.Errorf("a table made after a restore has the id %d", id)
	}
}

func TestALongTailIsReadThoughEtcdIsCompactedMeanwhile(t *testing.T) {
	const long = 5000
	ctx, c := t.Context(), open(t)
	big := table.Snapshot{ID: 4, Root: table.NewRoot("big", schema)}
	for range long {
		r := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 2}}}
		r.Follow(big.Head)
		big.Head, big.Tail = r.Head(), append(big.Tail, r)
	}
	must(t, c.Overwrite(ctx, catalog.Contents{Tables: []table.Snapshot{big}}))
	readAround := func(change func()) (table.Snapshot, error) {
		calls := 0
		c.BeforeEachCall(func() {
			if calls++; calls == 2 {
				change()
				must(t, c.Compact(ctx, c.Revision()))
			}
		})
		return c.ReadID(ctx, big.ID, 0)
	}
	s, err := readAround(func() { create(t, c, "other") })
	if must(t, err); s.Head != big.Head || len(s.Tail) != long {
		t.Errorf("head %+v and %d records", s.Head, len(s.Tail))
	}
	// The records that are gone must not pass for damage, or for the start of the tail.
	s, err = readAround(func() {
		must(t, c.Trim(ctx, big.ID, long-1))
		must(t, c.Forget(ctx, big.ID))
	})
	if !errors.Is(err, table.ErrUnavailable) || errors.Is(err, catalog.ErrUnreadable) {
		t.Errorf("once they are gone: %d records, %v", len(s.Tail), err)
	}
}

func TestNewsIsGaplessOrSaysThatItIsNot(t *testing.T) {
	ctx, c := t.Context(), open(t)
	const head, archived = 400, 10
	snap := table.Snapshot{ID: 4, Root: table.NewRoot("scans", schema)}
	for range head {
		r := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 2}}}
		r.Follow(snap.Head)
		snap.Head, snap.Tail = r.Head(), append(snap.Tail, r)
	}
	must(t, c.Overwrite(ctx, catalog.Contents{Tables: []table.Snapshot{snap}}))
	var asked []table.TailAfter // more than one transaction can hold
	for after := range uint64(head + 1) {
		asked = append(asked, table.TailAfter{Table: 4, Version: after})
	}
	atOnce := 8 // Until the trim, all would bring 70,000 records, which a busy machine cannot within a call's time limit.
	for _, oldest := range []uint64{head - 256, head - archived} {
		var news []table.News
		for some := range slices.Chunk(asked, atOnce) {
			more, err := c.News(ctx, some)
			must(t, err)
			news = append(news, more...)
		}
		atOnce = len(asked)
		for after, n := range news {
			whole := !n.Incomplete && len(n.Records) == head-after && (after == head || n.Records[0].Version == uint64(after+1))
			if uint64(after) >= oldest && !whole || uint64(after) < oldest && !n.Incomplete {
				t.Fatalf("after %d: %d records, incomplete: %v", after, len(n.Records), n.Incomplete)
			}
		}
		if moved, _, err := c.Moved(ctx, asked); err != nil || len(moved) != head {
			t.Fatalf("the table has moved on from %d versions, %v", len(moved), err)
		}
		must(t, c.Trim(ctx, 4, head-archived))
	}
}

func TestPagesOfRootsGoOnPastAGapInTheIDs(t *testing.T) {
	ctx, c := t.Context(), open(t)
	for i := range 70 {
		must(t, c.Forget(ctx, create(t, c, fmt.Sprint("t", i))))
	}
	last := create(t, c, "last")
	page, err := c.RootsAfter(ctx, 0)
	if must(t, err); len(page) != 1 || page[0].ID != last {
		t.Errorf("the first page is %+v", page)
	}
}
