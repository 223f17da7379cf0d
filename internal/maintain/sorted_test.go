package maintain

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// sortable is a table of more final files than one checkpoint sorts, most of them in a manifest chunk, that has just got an order.
type sortable struct {
	*aging
}

const sortableFiles = maxRewrites + 3

func (s *sortable) Standing() (*member.View, table.Incarnation, bool) {
	return &member.View{Format: table.NewestFormat()}, 1, true
}

func newSortable(t *testing.T) *sortable {
	a := &aging{t: t, random: rand.New(rand.NewPCG(1, 6)), removed: map[int64]table.Record{}, reached: map[string]int{}}
	a.snap = table.Snapshot{ID: 1, Epoch: 1, Root: table.NewRoot("t", table.Schema{{Name: "id", Type: table.Type{Primitive: table.Long}}})}
	s, limits, files := &sortable{a}, DefaultLimits, archive.New(&a.store)
	limits.FileBytes, limits.ChunkEntries = 1<<10, 3
	a.Scanner = scan.New(scan.Config{Catalog: a, Store: &a.store, Archive: files})
	a.m = New(Config{Node: s, Catalog: a, Store: &a.store, Archive: files, Compactor: a, Rows: a, Sort: a.Sort, Limits: limits, EraseWithin: time.Hour})
	for range sortableFiles {
		a.append()
		a.maintain()
	}
	s.setOrder(table.SortOrder{{Field: 1}})
	return s
}

func (s *sortable) setOrder(order table.SortOrder) {
	was := s.snap.Root
	c := table.Change{Kind: table.EditTable, Generation: was.Generation, Edit: &table.Edit{Former: was.Annotations, Annotations: was.Annotations.WithSortOrder(order)}}
	root, err := was.Apply(c)
	s.check(err)
	s.snap.Root = root
	s.land(c, table.Write{})
}

// sortSome brings in the last sorted copies, and makes the next.
func (s *sortable) sortSome() {
	done, err := s.m.checkpoint(s.t.Context(), s.snap.ID, s.results, 0)
	s.check(err)
	s.m.planSorting(done)
	s.m.table(s.snap.ID).sorting.note(done)
	for _, c := range done.copies {
		s.check(s.m.compact(s.t.Context(), &done.snap, c))
	}
	s.results = done.copies
}

// polled returns the table as Catalog.Heads does.
func (s *sortable) polled() *table.Snapshot {
	head := s.snap
	head.Root.ShedColumns()
	return &head
}

func (s *sortable) expectCopies(want int) {
	s.t.Helper()
	m := s.manifest()
	if got := slices.DeleteFunc(slices.Collect(m.Objects()), func(key string) bool { return !table.IsSortedKey(key) }); len(got) != want {
		s.t.Fatalf("the stored manifest keeps %d sorted copies, not %d", len(got), want)
	}
	for _, f := range m.Files {
		if f.Sorted != nil {
			s.check(s.VerifySorted(s.t.Context(), &f))
		}
	}
}

func TestSortedCopiesComeAndGoWithTheOrder(t *testing.T) {
	s := newSortable(t)
	for _, want := range []int{0, maxRewrites, sortableFiles} {
		s.sortSome()
		s.expectCopies(want)
	}
	s.setOrder(nil)
	s.sortSome()
	s.expectCopies(0)
}

func TestASortedCopyDoesNotOutliveTheErasureOfItsRows(t *testing.T) {
	s := newSortable(t)
	s.sortSome()
	s.sortSome()
	late := s.results
	s.results = nil
	var ids table.RowSetBuilder
	for _, f := range s.manifest().Files {
		ids.Add(f.FirstRow)
	}
	s.land(table.Change{Kind: table.Delete, Removal: &table.Removal{Rows: ids.Finish(), Count: sortableFiles}}, table.Write{})
	s.snap.Epoch += 200
	for range 30 {
		s.maintain()
	}
	s.append()
	s.results = late
	s.sortSome()
	s.expectCopies(0)
}

func TestAnIdleTableIsWokenJustWhileItLacksSortedCopies(t *testing.T) {
	s := newSortable(t)
	for _, want := range []bool{true, true, false} {
		s.sortSome() // No lane has these copies, as after a failure.
		state := s.m.table(s.snap.ID)
		state.backlog = backlog{}
		if s.m.tendSorting(s.polled()); state.backlog.urgent != want {
			t.Fatalf("woken: %t", !want)
		}
	}
}

// With a short retention, each poll starts an expiry just before it looks at the sorted copies.
func TestAnExpiryDoesNotKeepAnIdleTableUnsorted(t *testing.T) {
	s := newSortable(t)
	s.sortSome() // No lane has these copies, as after a failure.
	state := s.m.table(s.snap.ID)
	state.expiry.running = true
	if s.m.tendSorting(s.polled()); !state.backlog.urgent {
		t.Error("the table is not woken")
	}
}

func TestSortingGoesOnAtANewOwnerWhoseLastCheckpointWasSuperseded(t *testing.T) {
	s := newSortable(t)
	s.sortSome()
	state := s.m.table(s.snap.ID) // which another node owns so far
	state.large = lane{state: offered, compactions: s.results, attempts: 1}
	state.indexes = lane{state: offered, compactions: []*compaction{{index: new(indexing)}}, attempts: 1}
	s.m.finish(t.Context(), state, backlog{since: time.Now(), urgent: true}, nil, table.ErrSuperseded)
	if state.backlog.urgent {
		t.Fatal("a node tries again that does not own the table")
	}
	if s.m.tendSorting(s.polled()); !state.backlog.urgent {
		t.Error("the table is not woken")
	}
}
