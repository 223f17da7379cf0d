package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A reader has seen the version of a compaction, which is in neither the backup nor the log. The next write must not get its number.
func TestARestoreDoesNotGiveOutTheVersionOfAnUnloggedCheckpoint(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(2)
	s.checkpoint(0)
	b := s.backup()
	s.checkpoint(1)
	must(t, rollback.Leave(t.Context(), s.store, rollback.Marker{Cluster: "c", Position: table.Position{Epoch: 1, Revision: s.revision}}))
	if got := s.restore(b, false).Tables[0].Version; got < s.snap.Head.Version {
		t.Errorf("the table is back at version %d, and was at %d", got, s.snap.Head.Version)
	}
	s.hasAllBut()
}

// diesAfterRepair ends a restore once that has stored a manifest.
type diesAfterRepair struct{ store.Store }

func (d diesAfterRepair) Put(ctx context.Context, key string, body []byte) error {
	err := d.Store.Put(ctx, key, body)
	if strings.HasSuffix(key, manifestSuffix) && strings.HasPrefix(key, table.TablesPrefix) {
		return errors.Join(err, errors.New("killed"))
	}
	return err
}

func TestARestoreThatWasCutShortHasGivenUpNothing(t *testing.T) {
	for _, lost := range []string{"a pack", "a data file", "a segment"} {
		t.Run(lost, func(t *testing.T) {
			r, ctx := newRunning(t, openCatalog(t)), t.Context()
			objects := map[string]string{}
			for range 2 {
				pack := r.append(0)
				objects["a segment"] = r.snap.Root.Manifest
				objects["a data file"] = r.checkpoint(0)
				r.swap()
				r.lose(pack)
			}
			objects["a pack"] = r.append(0)
			r.append(0)
			r.crash()
			key := objects[lost]
			missing := map[string][]byte{key: nil}
			if lost == "a segment" { // which the log would make up for
				missing[r.parts[0]] = nil
			}
			for key := range missing {
				body, err := r.store.Get(ctx, key, 0, -1)
				must(t, err)
				missing[key] = body
				r.lose(key)
			}
			if _, err := Restore(ctx, r.catalog, diesAfterRepair{r.store}, beforeTheTable, Options{AcceptLoss: true}); err == nil {
				t.Fatal("it was not cut short")
			}
			r.refuses(beforeTheTable, key)
			for key, body := range missing {
				must(t, r.store.Put(ctx, key, body))
			}
			r.restore(beforeTheTable, false)
			r.hasAllBut()

			r.start() // From here on, the markers no longer tell that the first was cut short.
			r.checkpoint(0)
			r.crash()
			r.lose(r.parts...)
			r.restore(beforeTheTable, false)
			r.hasAllBut()
		})
	}
}

// A late attempt at the first rule says that the rule has never changed, and must not find that true again.
func TestARestoreKeepsTheCountOfARulesChanges(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	s.land(table.Change{Kind: table.SetRetention, Rules: 2})
	s.checkpoint(0)
	for _, b := range []*Backup{s.backup(), beforeTheTable} {
		s.loseCatalog()
		s.restore(b, false)
		if got, err := s.catalog.ReadID(t.Context(), scans, 0); err != nil || got.Root.Rules != 2 {
			t.Errorf("the rule has changed %d times: %v", got.Root.Rules, err)
		}
	}
}

// The table had been brought back and written to. Once that is done again, a reader of the lost versions must
// not find its generation. Nor may the table be erased by the old drop's deadline, before anyone can do it.
func TestALostUndropCostsNeitherTheTableNorAReadersRows(t *testing.T) {
	s, ctx := newSite(t, openCatalog(t)), t.Context()
	s.write(2)
	was := table.Alteration{OldName: s.snap.Root.Name, Epoch: 1}
	s.land(table.Change{Kind: table.DropTable, Alteration: was})
	b := s.backup()
	was.Name = was.OldName
	undrop := table.Change{Kind: table.UndropTable, Generation: s.snap.Root.Generation, Alteration: was}
	_, err := Notes{Store: s.store}.Changing(ctx, &s.snap, undrop)
	must(t, err)
	s.land(undrop)
	s.refuses(b, "the undrop")
	s.restore(b, true)
	for range 2 { // The next restore can replay what this one has added.
		got, err := s.catalog.ReadID(ctx, scans, 0)
		if must(t, err); got.Root.Dropped <= 1 || got.Root.Generation < s.snap.Root.Generation || got.Head.Rows != 2 {
			t.Fatalf("it is back as %+v", got.Root)
		}
		s.restore(nil, false)
	}
}

// The nodes have gone on with their old catalog, and their markers have passed the epoch of the restore that was cut short.
func TestARepairGivesWayToAStateThatHasLostNothing(t *testing.T) {
	s, ctx := newSite(t, openCatalog(t)), t.Context()
	pack := s.write(2, 2)[0]
	body, err := s.store.Get(ctx, pack, 0, -1)
	must(t, err)
	s.lose(pack)
	if _, err := Restore(ctx, s.catalog, diesAfterRepair{s.store}, s.backup(), Options{AcceptLoss: true}); err == nil {
		t.Fatal("it was not cut short")
	}
	must(t, s.store.Put(ctx, pack, body))
	s.checkpoint(0)
	must(t, rollback.Leave(ctx, s.store, rollback.Marker{Cluster: "c", Position: table.Position{Epoch: 20}}))
	s.restore(beforeTheTable, false)
	s.hasAllBut()
}

// The first restore has finished, and garbage collection has left its repair as the only copy. Then the store loses its newer markers.
func TestARepairIsNotTakenForUnfinishedBecauseMarkersAreLost(t *testing.T) {
	c := openCatalog(t)
	for _, left := range []string{"a spare marker", "a stamp", "a node's checkpoint", "nothing"} {
		t.Run(left, func(t *testing.T) {
			s, ctx := newSite(t, c), t.Context()
			packs, markers := s.write(2, 2), s.keys("rollback-markers/")
			old := s.backup()
			s.lose(packs[0])
			s.restore(old, true)
			var err error
			s.snap, err = c.ReadID(ctx, scans, 0)
			must(t, err)
			switch repair := s.snap.Root.Manifest; left {
			case "a stamp":
				must(t, s.store.Put(ctx, fmt.Sprint(table.StampPrefix, table.Position{Epoch: s.snap.Epoch}, "-a"), nil))
			case "a node's checkpoint": // which ends in a version of that restore's
				m, err := s.archive.Manifest(ctx, s.snap.Root)
				must(t, err)
				s.epoch, m = s.snap.Epoch+1, m.Clone()
				m.Extend(&s.snap, len(s.snap.Tail), nil, archive.NewAddition(s.snap.Tail))
				s.snap.Root.Manifest, err = s.archive.Save(ctx, m, s.namer(scans, "manifests", "manifest"))
				must(t, err)
				s.lose(repair)
			}
			s.lose(append(s.keys("rollback-markers/")[len(markers):], packs[1])...)
			if left != "a spare marker" {
				s.lose(s.keys("spare-markers/")...)
			}
			s.loseCatalog()
			if left == "nothing" { // It can't be told from one that was cut short, but it is named and kept.
				s.refuses(old, s.snap.Root.Manifest)
				_, err := s.store.Get(ctx, s.restore(old, true).SetAside+s.snap.Root.Manifest, 0, -1)
				must(t, err)
				return
			}
			s.restore(old, true)
			s.hasAllBut(packs[0])
		})
	}
}
