package catalog_test

import (
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestACatchUpReadsOnlyTheTablesThatHaveChangedWhileEtcdRemembersWhich(t *testing.T) {
	const tables = 3000
	c, records := withTails(t, tables, func(table.ID) int { return 1 })
	restored := catchUp(t, c, 0)
	middle := restored.Landings[records/2].Revision
	if later := catchUp(t, c, middle).Landings; len(later) == 0 || !reflect.DeepEqual(later, restored.Landings[records-len(later):]) ||
		restored.Landings[records-len(later)-1].Revision != middle {
		t.Fatalf("from the middle of a restore it got %d of %d records", len(later), records)
	}

	var head table.GroupHead
	land := func(id table.ID) {
		snapshot, err := c.ReadID(t.Context(), id, catalog.NoTail)
		must(t, err)
		r := &table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 1}}}
		r.Follow(snapshot.Head)
		s := &table.Swap{Group: id.Group(table.DefaultGroups), Parent: head, Oldest: 5, Versions: []table.Version{{Table: id, Record: r}}}
		refusal, after, err := c.Swap(t.Context(), s)
		if must(t, err); refusal != table.NotRefused {
			t.Fatal(refusal)
		}
		head = after
	}
	land(4)
	must(t, c.NoteLogged(t.Context(), table.Position{Revision: c.Revision()}))
	for _, id := range []table.ID{8, tables, 8, 4} {
		land(id)
	}
	var calls atomic.Int64
	c.BeforeEachCall(func() { calls.Add(1) })
	quick := catchUp(t, c, 0)
	if n := calls.Swap(0); n > 4 || len(quick.Landings) != 4 || len(quick.Before) != 3 {
		t.Fatalf("%d calls got %d of 4 versions, and what comes before them in %d of 3 tables", n, len(quick.Landings), len(quick.Before))
	}

	must(t, c.Compact(t.Context(), c.Revision()))
	whole := catchUp(t, c, 0)
	if len(whole.Before) != tables {
		t.Fatalf("after a compaction it read %d of %d tables", len(whole.Before), tables)
	}
	if quick.Before, whole.Before = nil, nil; !reflect.DeepEqual(quick, whole) {
		t.Errorf("it got %+v, but from all tables %+v", quick, whole)
	}
}
