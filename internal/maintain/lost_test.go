package maintain

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

func newAging(t *testing.T) *aging {
	a := &aging{t: t, random: rand.New(rand.NewPCG(1, 6)), reached: map[string]int{}}
	a.snap = table.Snapshot{ID: 1, Epoch: 1, Root: table.NewRoot("t", table.Schema{{Name: "id", Type: table.Type{Primitive: table.Long}}})}
	files := archive.New(&a.store)
	a.Scanner = scan.New(scan.Config{Catalog: a, Store: &a.store, Archive: files})
	a.m = New(Config{Node: a, Catalog: a, Store: &a.store, Archive: files, Compactor: a, Rows: a, Expire: a.Expire, EraseWithin: 4 * time.Hour})
	return a
}

// appendAndRemove lands a write, and a large removal of all its rows.
func (a *aging) appendAndRemove(kind table.Kind, losePack bool) table.RowSet {
	first := a.snap.Head.NextRow
	if a.append(); losePack {
		a.check(a.store.Delete(a.t.Context(), []string{a.snap.Tail[len(a.snap.Tail)-1].Writes[0].File.Object}))
	}
	set := table.RowRange(first, a.snap.Head.NextRow)
	ids, key := set.Bytes(), fmt.Sprint(table.PackPrefixOf(a.snap.Epoch), "ids-", first)
	a.check(a.store.Put(a.t.Context(), key, ids))
	a.land(table.Change{Kind: kind, Removal: &table.Removal{Large: true, Count: set.Len()}},
		table.Write{File: table.File{Object: key, Length: int64(len(ids)), Checksum: table.Checksum(ids)}})
	return set
}

func (a *aging) replaced(gone table.RowSet) bool {
	replaced, err := a.Replaced(a.t.Context(), a.snap.ID, "t", gone)
	a.check(err)
	return replaced
}

// Giving up a lost write moves Removed.Erased past removals that are still in the lists.
func TestAnUpdateIsStillFoundAfterALostWriteIsGivenUp(t *testing.T) {
	a := newAging(t)
	deleted, updated := a.appendAndRemove(table.Delete, false), a.appendAndRemove(table.Update, false)
	a.appendAndRemove(table.Delete, true)
	if a.maintain(); !a.replaced(updated) {
		t.Error("an engine's delete would be acknowledged, and the updated rows would stay")
	}
	if a.replaced(deleted) {
		t.Error("the update is blamed for rows that were deleted")
	}
}

func TestARoundOfErasureForgetsNoLostWriteThatWasGivenUp(t *testing.T) {
	a := newAging(t)
	a.append()
	a.appendAndRemove(table.Delete, false)
	a.maintain()
	for !a.m.periods(a.snap.ID).Due(a.snap.Root.Unerased, a.snap.Epoch+1) {
		a.snap.Epoch++
	}
	beforeLoss := a.snap.Head.Version
	updated := a.appendAndRemove(table.Update, true)
	a.maintain()
	earlier := a.manifest().Removed

	a.snap.Epoch++
	a.maintain()
	now := a.manifest().Removed
	if !a.replaced(updated) {
		t.Error("an engine's delete would be acknowledged, and the updated rows would stay")
	}
	if !now.MayLack(&archive.Removed{}, beforeLoss, 0) {
		t.Error("a reader that is behind is not told of the rows that were given up")
	}
	if !now.MayLack(&earlier, 2, 0) {
		t.Error("a long read of version 2 is not told of the rows that the round takes")
	}
}
