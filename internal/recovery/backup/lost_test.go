package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/table"
)

// acknowledgedDelete returns the part of the log that has it.
func (r *running) acknowledgedDelete(row table.RowID) (part string) {
	r.delete(row)
	r.swap()
	r.acknowledge(0)
	return r.parts[len(r.parts)-1]
}

// goOn leaves a marker of a later epoch, which names the last part of the log.
func (r *running) goOn(epoch table.Epoch) {
	last := table.Position{Epoch: 1, Revision: table.StampOf(r.parts[len(r.parts)-1])}
	must(r.t, rollback.Leave(r.t.Context(), r.store, rollback.Marker{Cluster: "c", Position: table.Position{Epoch: epoch, Revision: last.Revision}, Count: 1, Logged: last}))
}

// saveHead does what garbage collection does for a table at rest, and returns the key.
func (r *running) saveHead() string {
	head := &r.snap.Tail[len(r.snap.Tail)-1]
	key := table.NewTailKey(scans, 1, head.Version)
	must(r.t, r.store.Put(r.t.Context(), key, table.Log{RestoredIn: 1, Entries: []table.LogEntry{{Table: scans, Record: table.Marshal(head.Proto())}}}.Marshal()))
	return key
}

func (r *running) collect() {
	r.lose(append(r.keys(table.PackPrefix), r.parts...)...)
	must(r.t, r.store.Put(r.t.Context(), table.CollectedKey(1+table.OpenEpochs), nil))
}

func TestALostPartOfAClosedEpochIsToldFromACollectedOne(t *testing.T) {
	c := openCatalog(t)
	t.Run("lost", func(t *testing.T) {
		r := newWithLanes(t, c)
		r.lose(r.acknowledgedDelete(0))
		r.goOn(8)
		must(t, r.store.Put(t.Context(), table.CollectedKey(table.OpenEpochs), nil)) // which takes nothing of epoch 1
		r.crash()
		r.refuses(nil, "a part of the version log is lost")
	})
	t.Run("collected", func(t *testing.T) {
		r := newWithLanes(t, c)
		r.checkpoint(0)
		r.swap()
		r.goOn(8)
		r.collect()
		must(t, r.store.Put(t.Context(), table.NewMarkerKey(scans, 8, r.snap.Head.Version), nil)) // of a delete that never landed
		r.crash()
		r.restore(nil, false)
		r.hasAllBut()
	})
}

// The delete has left nothing but its marker, as one does that never lands.
func TestALostManifestIsNoticedWithoutTheCatalog(t *testing.T) {
	r := newWithLanes(t, openCatalog(t))
	r.checkpoint(0)
	r.swap()
	r.acknowledgedDelete(0)
	r.erase(0)
	r.swap()
	r.saveHead()
	r.collect()
	r.lose(r.snap.Root.Manifest)
	r.lose(slices.DeleteFunc(r.keys(table.Prefix(scans)+table.DataFolder), func(key string) bool { return key == r.holder[1] })...)
	r.crash()
	r.refuses(nil, r.snap.Root.Manifest)
}

func TestALostSavedTailIsNoticed(t *testing.T) {
	r := newWithLanes(t, openCatalog(t))
	r.checkpoint(0)
	r.swap()
	r.saveHead()
	r.acknowledgedDelete(0)
	tail := r.saveHead()
	must(t, r.store.Put(t.Context(), table.TailSpareKey(tail), nil))
	r.collect()
	r.crash()
	r.restore(nil, false)
	r.hasAllBut()

	r = newWithLanes(t, r.catalog)
	r.acknowledgedDelete(0)
	must(t, r.store.Put(t.Context(), table.TailSpareKey(table.NewTailKey(scans, 1, r.snap.Head.Version)), nil))
	r.lose(r.parts[1])
	r.crash()
	r.refuses(nil, "has lost the saved tail")
	r.restore(nil, true)
	r.loseCatalog()
	r.restore(nil, false) // The loss is accepted once.
}

func TestAVersionThatAnEngineWasShownIsMissed(t *testing.T) {
	c := openCatalog(t)
	for name, shown := range map[string]struct{ records, deletes int }{"an append": {4, 0}, "a delete": {2, 1}, "a checkpoint": {3, 1}} {
		t.Run(name, func(t *testing.T) {
			r := newWithLanes(t, c)
			metadata := fmt.Appendf(nil, `{"snapshots": [{"summary": {"total-records": "%d", "total-position-deletes": "%d"}}]}`, shown.records, shown.deletes)
			must(t, r.store.Put(t.Context(), table.NewIcebergKey(scans, 1, r.snap.Head.Version+1)+table.IcebergMetadataSuffix, metadata))
			if r.crash(); name != "a checkpoint" {
				r.refuses(nil, "an outside engine was shown version 2")
				r.restore(nil, true)
				r.loseCatalog()
			}
			r.restore(nil, false)
		})
	}
}

// The store is then just as a crash would have left it while that object was on its way. See journal/r5-restore-relies-on-the-log.md.
func TestALostLastPackThatNothingNamesIsExpectedToGoUnnoticed(t *testing.T) {
	c := openCatalog(t)
	for name, last := range map[string]func(*running) string{
		"a foreseen write": func(r *running) string { return r.convoys(0, 1)[0] },
		"a delete":         func(r *running) string { return r.acknowledgedDelete(0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newWithLanes(t, c)
			r.lose(last(r))
			r.crash()
			if _, err := Restore(t.Context(), c, r.store, nil, Options{Overwrite: true, SettingsKeys: []settingslog.Key{settingsKey}}); err != nil {
				t.Fatalf("if the restore now notices, take this out of the known issues: %v", err)
			}
		})
	}
}

func TestALostManifestUndoesNoDeleteThatAnythingElseNames(t *testing.T) {
	c := openCatalog(t)
	for _, left := range []string{"the log and the packs", "the log", "an older backup", "the copy", "nothing"} {
		t.Run(left, func(t *testing.T) {
			r := newWithLanes(t, c)
			r.checkpoint(0)
			r.swap()
			pack := r.append(0)
			r.acknowledgedDelete(0)
			r.acknowledgedDelete(3)
			var older *Backup
			if left == "an older backup" {
				older = r.take()
			}
			r.checkpoint(0)
			r.swap()
			r.acknowledge(0)
			r.stop()
			for epoch := range table.Epoch(2 * table.OpenEpochs) { // after which a restore from the catalog needs none of the log
				must(t, c.AdvanceEpoch(t.Context(), epoch+1))
			}
			if left != "the copy" {
				r.lose(archive.RemovedCopyKey(r.snap.Root.Manifest))
			}
			if r.lose(r.snap.Root.Manifest); left == "the log" {
				r.lose(pack)
			} else if left != "the log and the packs" {
				r.collect()
			}
			if left != "the log and the packs" {
				r.refuses(older, r.snap.Root.Manifest)
			}
			losses := strings.Join(r.restore(older, left != "the log and the packs").Losses(), "\n")
			if left == "nothing" { // No object has their ids.
				if !strings.Contains(losses, "2 rows that had been deleted are back") || len(r.read()) != 4 {
					t.Errorf("the table has %d rows, and the losses are: %s", len(r.read()), losses)
				}
				return
			}
			if r.hasAllBut(); strings.Contains(losses, "are back") {
				t.Errorf("the losses are: %s", losses)
			}
		})
	}
}

func TestALostManifestUndoesNoDeleteWhoseListIsAnObject(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(70_000)
	s.checkpoint(0)
	var ids table.RowSetBuilder
	for row := table.RowID(0); row < 70_000; row += 2 {
		ids.Add(row)
		delete(s.holder, row)
	}
	s.write(1)
	s.land(table.Change{Kind: table.Delete, Generation: s.snap.Root.Generation, Removal: &table.Removal{Rows: ids.Finish(), Count: 35_000}})
	s.checkpoint(0)
	if losses := s.losesItsManifest(); strings.Contains(losses, "are back") || len(s.keys(table.Prefix(scans)+table.RemovedFolder)) == 0 {
		t.Errorf("the losses are: %s", losses)
	}
	if got := s.read(); len(got) != len(s.holder) || got[0] != 1 {
		t.Errorf("the table has %d rows, not %d", len(got), len(s.holder))
	}
}
