package backup

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAnAncestryLeadsPastNoAbandonedVersion(t *testing.T) {
	head := func(restore table.Epoch, version uint64) table.Head {
		return table.Head{Version: version, Ticket: table.Ticket{Incarnation: table.Incarnation(restore)*incarnationsPerEpoch + 1}}
	}
	// The restore of epoch 9 goes back on that of epoch 5, since a lost manifest has turned up.
	setting := parseAncestry(nil).then(5, head(0, 10))
	setting = parseAncestry(setting).then(9, head(0, 20))
	setting = parseAncestry(setting).then(14, head(9, 30))
	if want := `[{"restore":5,"after":0,"version":10},{"restore":9,"after":0,"version":20},{"restore":14,"after":9,"version":30}]`; string(setting) != want {
		t.Errorf("it is stored as %s", setting)
	}
	for earlier, want := range map[table.Head]bool{
		head(0, 20): true, head(0, 21): false, head(5, 11): false, head(9, 30): true, head(9, 31): false, head(14, 35): true,
	} {
		if got := parseAncestry(setting).leadsTo(earlier, head(14, 40)); got != want {
			t.Errorf("%+v: %v", earlier, got)
		}
	}
	if parseAncestry(setting).leadsTo(head(0, 1), head(20, 50)) {
		t.Error("it leads across a restore that has left no link")
	}
}

// The manifest that a restore has kept knows of one delete. That which it abandoned lists a row as removed whose id has gone to another.
func TestALostManifestIsRebuiltFromTheOneThatTheLastRestoreKept(t *testing.T) {
	s, ctx := newSite(t, openCatalog(t)), t.Context()
	s.write(4)
	s.delete(1)
	s.checkpoint(0)
	b := s.backup()

	packs := s.write(2)
	s.delete(4)
	file := s.checkpoint(0)
	abandoned := s.snap.Root.Manifest
	body, err := s.store.Get(ctx, abandoned, 0, -1)
	must(t, err)
	s.lose(abandoned, file, packs[0])
	s.restore(b, true)
	must(t, s.store.Put(ctx, abandoned, body))

	restored, err := Take(ctx, s.catalog)
	must(t, err)
	s.snap, s.origin = restored.Tables[0], table.Incarnation(restored.RestoredIn)*incarnationsPerEpoch+1
	for range 4 {
		s.write(1)
	}
	s.checkpoint(0)
	s.lose(s.snap.Root.Manifest)
	restored.Tables[0] = s.snap
	s.loseCatalog()
	s.restore(restored, true)
	s.hasAllBut()
}
