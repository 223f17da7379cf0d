package commit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestRulings(t *testing.T) {
	const waits Outcome = 0
	key := table.Name{Kind: table.ByKey, Key: "landed"}
	altered := func(s *table.Snapshot) { s.Root.Generation = 1 }
	erased := func(s *table.Snapshot) { s.Root.Erased, s.Root.Dropped = true, 1 }
	checkpointedIn := func(e table.Epoch) func(*table.Snapshot) {
		return func(s *table.Snapshot) {
			s.Epoch, s.Root.Manifest = 100, table.NewObjectKey(scans, "manifests", e, "manifest")
		}
	}
	beganIn := func(began table.Epoch, key string) func(*Entry) {
		return func(e *Entry) { e.Began, e.Epoch, e.Write.Name = began, 100, table.Name{Kind: table.ByKey, Key: key} }
	}
	addColumn := changing(table.Change{Kind: table.AddColumn, Column: scansRoot.Schema[0]})
	for name, c := range map[string]struct {
		table func(*table.Snapshot)
		entry func(*Entry)
		want  Outcome
	}{
		"from before an erasure":              {erased, nil, Unknown},
		"from after an erasure":               {erased, func(e *Entry) { e.Epoch = 20 }, Stale},
		"of a closed epoch":                   {func(s *table.Snapshot) { s.Epoch = 1 + table.OpenEpochs }, nil, NotWritten},
		"whose name may be forgotten":         {func(s *table.Snapshot) { s.Epoch = table.NameEpochs }, nil, Unknown},
		"begun before keys were forgotten":    {checkpointedIn(100), beganIn(100-table.RequestEpochs-1, "new"), Forgotten},
		"begun in time":                       {checkpointedIn(100), beganIn(100-table.RequestEpochs+table.OpenEpochs, "new"), Landed},
		"begun long ago, with none forgotten": {checkpointedIn(20), beganIn(1, "new"), Landed},
		"begun long ago, and remembered":      {checkpointedIn(100), beganIn(1, key.Key), Duplicate},
		"of a newer generation":               {nil, func(e *Entry) { e.Generation = 1 }, waits},
		"of an older generation":              {altered, nil, Stale},
		"an inquiry":                          {nil, func(e *Entry) { e.Inquiry = true }, Stale},
		"an old inquiry":                      {altered, func(e *Entry) { e.Inquiry, e.Write.Name = true, key }, Duplicate},
		"a stream that resumes behind":        {nil, func(e *Entry) { e.Write.Name, e.ResumesBefore = table.StreamName("s", table.PlaceOf(1, 5)), 2 }, Landed},
		"a stream's old generation":           {nil, atRow(0), Superseded},
		"a stale change":                      {altered, addColumn, Stale},
		"a rule that another has overtaken":   {func(s *table.Snapshot) { s.Root.Rules = 1 }, changing(table.Change{Kind: table.SetRetention, Rules: 1}), Stale},
		"the next rule":                       {func(s *table.Snapshot) { s.Root.Rules = 1 }, changing(table.Change{Kind: table.SetRetention, Rules: 2}), Landed},
		"a column that exists":                {nil, addColumn, ColumnExists},
		"a checkpoint past the head":          {nil, changing(table.Change{Kind: table.Checkpoint, Manifest: "m", Through: 2}), Invalid},
		"rows that never were":                {nil, removing(table.Removal{Rows: table.RowRange(0, 1<<20), Seen: 1}), Invalid},
		"too many rows for a record":          {nil, removing(table.Removal{Rows: scattered(0, 20_000), Seen: 1}), Outdated},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Shared)
			r.store(scans, scansRoot, appended(table.Write{Name: key, Rows: 1_000_000}, table.Write{Name: table.StreamName("s", table.PlaceOf(1, 0)), Rows: 20}))
			s, e := r.stored[scans], r.write(scans)
			if c.table != nil {
				c.table(&s)
			}
			if c.entry != nil {
				c.entry(&e)
			}
			r.stored[scans] = s
			r.submit(e)
			if len(all[Swap](r.log)) > 0 {
				r.land()
			}
			r.check(r.outcome(e) == c.want, fmt.Sprintf("got outcome %d, want %d", r.outcome(e), c.want))
		})
	}
}

func TestARuleCountsTheRowsThatLandedAfterItWasPlanned(t *testing.T) {
	r := newRig(t, Shared)
	root := table.NewRoot("scans", table.Schema{{Name: "at", Type: table.Type{Primitive: table.Timestamptz}}})
	r.store(scans, root, appended(table.Write{Rows: 500}))
	rule := r.write(scans)
	changing(table.Change{Kind: table.SetRetention, Retention: table.Retention{Field: 1, Keep: 1}})(&rule)
	r.submit(rule)
	got := all[Swap](r.log)[0].Versions[0]
	r.check(got.Root.Retention.NextRow[table.OfRows] == 500 && got.Record.Change.Retention == got.Root.Retention, "the rule would take them for good")
}

func TestACheckpointNeedsNoLookup(t *testing.T) {
	r := newRig(t, Shared)
	r.names = anyName{}
	r.store(scans, archivedRoot(1))
	r.submit(r.write(scans, changing(table.Change{Kind: table.Checkpoint, Base: "m", Manifest: "repaired", Through: 1})))
	r.land()
}

func TestRemovalsLeaveATailsLastPlaceToWrites(t *testing.T) {
	r := newRig(t, Shared)
	r.MaxTail = TailSize{4, 4}
	r.submit(r.write(scans))
	for range 5 {
		r.submit(r.write(scans, removing(table.Removal{})))
	}
	r.submit(r.write(scans))
	r.land()
	r.check(len(r.land().Versions) == 4, "the tail is longer than a quarter above its bound")
}

func TestALargeRemovalIsLeftOutOfLaterOnes(t *testing.T) {
	r := newRig(t, Shared)
	r.store(scans, scansRoot, appended(table.Write{Rows: 1_000_000}))
	large := func() Entry {
		return r.write(scans, removing(table.Removal{Rows: scattered(0, 20_000), Seen: 1, Large: true}), func(e *Entry) { e.Write.File.Length = 1 })
	}
	first, second := large(), large()
	r.submit(first, second)
	r.check(r.outcome(second) == 0, "its origin is to look again, though the first has not landed")
	r.land()
	r.wait(member.TickInterval)
	r.check(r.outcome(second) == Outdated, "what it must leave out fits into no record")
	r.submit(r.write(scans, removing(table.Removal{Rows: table.RowRange(0, 2), Seen: 1})))
	r.check(r.land().Versions[0].Record.Removed() == 1, "a row is counted twice")
}

// coarse returns a delete of 7 of the first 100 rows, which looked at a version.
func (r *rig) coarse(seen uint64) Entry {
	return r.write(scans, removing(table.Removal{Rows: table.RowRange(0, 100), Count: 7, Seen: seen, Large: true, Coarse: true}), func(e *Entry) {
		e.Write.Name, e.Write.File.Length = table.Name{Kind: table.ByKey, Key: "coarse"}, 1
	})
}

func (r *rig) removeRow(id table.RowID, seen uint64) Entry {
	return r.write(scans, removing(table.Removal{Rows: table.RowRange(id, id+1), Seen: seen}))
}

func TestACoarseRemovalLandsWholeAndIsNotStarved(t *testing.T) {
	r := newRig(t, Shared)
	r.store(scans, scansRoot, appended(table.Write{Rows: 1000}))
	r.submit(r.write(scans))
	r.land()
	earlier, first, later := r.removeRow(1, 2), r.coarse(2), r.removeRow(2, 3)
	r.submit(earlier, first)
	r.check(len(r.land().Versions) == 1, "it shares a swap with a removal that may have the same row")
	r.wait(member.TickInterval)
	r.check(r.outcome(first) == Outdated, "a row may be counted twice")

	r.submit(later)
	r.check(len(take[Swap](r)) == 0, "another removal outdates it again")
	r.submit(r.coarse(3))
	landed := r.land().Versions
	r.check(len(landed) == 1 && landed[0].Record.Removed() == 7, "its count is not its origin's")
	r.wait(member.TickInterval)
	r.check(r.outcome(later) == Outdated, "the holder takes its range for its rows, or still keeps the others back")
}

func TestACoarseRemovalThatNeverReturnsHoldsUpNoOtherForLong(t *testing.T) {
	r := newRig(t, Shared)
	r.store(scans, scansRoot, appended(table.Write{Rows: 1000}))
	r.submit(r.removeRow(1, 1))
	r.land()
	r.submit(r.coarse(1), r.removeRow(2, 2))
	r.wait(reservation + member.TickInterval)
	r.check(r.land().Versions[0].Record.Removed() == 1, "the other has not landed")
}

func TestARemovalBehindTwoCoarseOnesDoesNotTimeOut(t *testing.T) {
	r := newRig(t, Shared)
	r.store(scans, scansRoot, appended(table.Write{Rows: 1000}))
	r.submit(r.removeRow(1, 1))
	r.land()
	first, second := r.coarse(1), r.coarse(1)
	second.Write.Name.Key = "second"
	r.submit(first, second, r.removeRow(2, 2))
	r.wait(blockedDeadline - member.TickInterval)
	r.check(r.land().Versions[0].Record.Removed() == 1, "it has not landed")
}

func TestARemovalThatLookedBeforeTheLastCheckpointIsOutdated(t *testing.T) {
	r := newRig(t, Shared)
	root := scansRoot
	root.Manifest, root.Through = "m", 5 // One of those versions may have taken the row.
	r.store(scans, root, appended(table.Write{Rows: 10}))
	e := r.write(scans, removing(table.Removal{Rows: table.RowRange(0, 1), Seen: 4}))
	r.submit(e)
	r.check(r.outcome(e) == Outdated, "the row may be counted twice")
}

func updating(rows table.RowSet) func(*Entry) {
	return func(e *Entry) {
		changing(table.Change{Kind: table.Update, Removal: &table.Removal{Rows: rows, Seen: 1}})(e)
		e.Parts = []table.Write{{Name: e.Write.Name.Part(0), Rows: rows.Len()}}
	}
}

func TestOfTwoUpdatesOfARowOneLands(t *testing.T) {
	r := newRig(t, Shared)
	r.store(scans, scansRoot, appended(table.Write{Rows: 10}))
	first, second, plain := r.write(scans, updating(table.RowRange(0, 2))), r.write(scans, updating(table.RowRange(1, 3))), r.write(scans)
	r.submit(first, second, plain)
	r.check(r.outcome(second) == 0, "it is refused, though the first has not landed")
	s := r.land()
	r.check(len(s.Versions) == 2 && s.Versions[0].Record.TableRows == 10 && r.outcome(plain) == Landed, "the first and the write do not share a swap")
	r.wait(member.TickInterval)
	r.check(r.outcome(second) == Outdated && len(all[Swap](r.log)) == 0, "the second is not refused before any swap")
}

func TestPartsCountTowardsASwapsSize(t *testing.T) {
	r := newRig(t, Shared)
	r.submit(r.writes(8, func(e *Entry) { e.Parts = slices.Repeat([]table.Write{{Name: e.Write.Name.Part(0), Rows: 1}}, 2048) })...)
	r.check(len(r.land().Versions) < 8, "the catalog would refuse a swap of this size")
}

func TestAHoldersSlowClockHoldsNoExpiryUp(t *testing.T) {
	r := newRig(t, Shared)
	r.do(ViewChanged{ID: 2, Members: []table.Incarnation{1, 2, 3}, Format: table.FormatGuarded})
	r.store(scans, scansRoot, appended(table.Write{Rows: 10}))
	r.submit(r.write(scans, removing(table.Removal{Rows: table.RowRange(0, 1), Seen: 1, Due: 1})))
	r.check(len(all[Swap](r.log)) == 1, "it waits for the holder's clock")
}
