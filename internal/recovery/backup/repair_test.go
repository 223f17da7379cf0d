package backup

import (
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// restored makes the site's next versions come after a restore in an epoch, and names its next objects as nodes then would.
func (s *site) restored(in table.Epoch) {
	s.origin, s.epoch = table.Incarnation(in)*incarnationsPerEpoch+1, in+leadEpochs
}

func (s *site) damage(key string) { must(s.t, s.store.Put(s.t.Context(), key, make([]byte, 1<<20))) }

func TestALostManifestCostsNoRowFromBeforeAnEarlierRestore(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(3)
	s.checkpoint(0)
	// A node that sleeps through the restore leaves a file whose ids the restored table gives to other rows.
	sleeper := *s
	sleeper.holder = maps.Clone(s.holder)
	sleeper.write(1)
	sleeper.checkpoint(1)
	s.lose(sleeper.snap.Root.Manifest)

	s.restored(4)
	s.write(2)
	s.checkpoint(0)
	s.lose(s.snap.Root.Manifest)
	b := s.backup()
	b.RestoredIn, b.Position.Epoch = 4, 4
	s.restore(b, true)
	s.hasAllBut()
}

func TestADamagedManifestThatHoldsHistoryIsALoss(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(3)
	s.checkpoint(0)
	earlier := s.snap.Root.Manifest
	s.write(2)
	s.checkpoint(0)
	s.damage(earlier)
	s.refuses(s.backup(), earlier)
	s.restore(s.backup(), true)
	s.hasAllBut()
}

func TestALostListOfRemovedRowsCostsNoRow(t *testing.T) {
	for name, harm := range map[string]func(*site, string){"lost": func(s *site, key string) { s.lose(key) }, "damaged": (*site).damage} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, openCatalog(t))
			s.write(3000)
			for row := range table.RowID(900) {
				s.delete(3 * row)
			}
			s.checkpoint(0)
			s.write(2)
			list := s.keys(table.Prefix(scans) + "removed/")
			if len(list) != 1 || path.Ext(list[0]) != ".ids" {
				t.Fatalf("the lists are %v", list)
			}
			harm(s, list[0])
			s.refuses(s.backup(), list[0])
			s.restore(s.backup(), true)
			s.hasAllBut() // The history knows what each of those deletes removed.
			if s.restore(s.backup(), false); !slices.Equal(s.read(), slices.Sorted(maps.Keys(s.holder))) {
				t.Error("a second restore has changed the rows")
			}
		})
	}
}

func TestADamagedRunThatCannotBeMadeAgainIsALoss(t *testing.T) {
	s := newSite(t, openCatalog(t))
	var manifests []string
	for range 3 {
		s.write(1)
		s.checkpoint(0)
		manifests = append(manifests, s.snap.Root.Manifest)
	}
	s.lose(manifests[1])
	b := s.backup()
	s.restore(b, true)
	s.damage(manifests[0]) // Only its runs of the dedup index are still in use.
	s.refuses(b, manifests[0])
	s.restore(b, true)
	s.hasAllBut()
}

func TestALostFileIsMadeUpForByItsInputsFromBeforeARestore(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(3)
	s.checkpoint(0)
	s.restored(4)
	s.write(2)
	s.lose(s.checkpoint(1))
	s.restore(s.backup(), true)
	if got := s.read(); !slices.Equal(got, []table.RowID{0, 1, 2}) {
		t.Errorf("the table has %v", got)
	}
}

// They were garbage before the restore, so a node that has slept through it may be about to delete them.
func TestARepairedTableDoesNotDependOnALostFilesInputs(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(3)
	input := s.checkpoint(0)
	s.write(2)
	s.lose(s.checkpoint(1))
	s.restore(s.backup(), true)
	s.lose(input)
	if got := s.read(); !slices.Equal(got, []table.RowID{0, 1, 2}) {
		t.Errorf("the table has %v", got)
	}
}
