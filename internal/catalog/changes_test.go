package catalog_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestFollowCatchesUpWithManyTablesAndLongTailsAndEndsAtARestore(t *testing.T) {
	c, contents, records := open(t), catalog.Contents{Cluster: "c", Epoch: 5}, 0
	for id := table.ID(1); id <= 200; id++ {
		s := table.Snapshot{ID: id, Root: table.NewRoot(fmt.Sprint("t", id), schema)}
		for range cmp.Or(map[table.ID]int{150: 2500}[id], int(id%3)) {
			r := table.Record{Kind: table.Append, Writes: []table.Write{{}}}
			r.Follow(s.Head)
			s.Tail, s.Head, records = append(s.Tail, r), r.Head(), records+1
		}
		contents.Tables = append(contents.Tables, s)
	}
	must(t, c.Overwrite(t.Context(), contents))
	catchUp := func(after int64) (changes catalog.Changes) {
		ctx, cancel := context.WithCancel(t.Context())
		_ = c.Follow(ctx, after, func(c catalog.Changes) { changes = c; cancel() })
		return changes
	}
	all := catchUp(0)
	if len(all.Landings) != records || all.Epoch != 5 || all.RestoredIn != 5 {
		t.Fatalf("got %d of %d records, in epoch %d after a restore in %d", len(all.Landings), records, all.Epoch, all.RestoredIn)
	}
	middle := all.Landings[records/2].Revision
	want := records - slices.IndexFunc(all.Landings, func(l catalog.Landing) bool { return l.Revision > middle })
	later := catchUp(middle)
	must(t, c.NoteLogged(t.Context(), middle))
	if noted := catchUp(0); len(later.Landings) != want || len(noted.Landings) != want || noted.Logged != middle {
		t.Errorf("got %d and %d of the %d later records", len(later.Landings), len(noted.Landings), want)
	}
	err := c.Follow(t.Context(), middle, func(catalog.Changes) { must(t, c.Overwrite(t.Context(), catalog.Contents{Epoch: 9})) })
	if !errors.Is(err, catalog.ErrRestored) {
		t.Errorf("after a restore it ended with %v", err)
	}
}
