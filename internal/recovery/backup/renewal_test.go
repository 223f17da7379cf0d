package backup

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestARestoreSaysWhichRequestsOfTheFormerGenerationMayGoOn(t *testing.T) {
	c := openCatalog(t)
	for name, test := range map[string]struct {
		lose            func(*site)
		writes, deletes bool
	}{
		"a delete":             {func(s *site) { s.delete(0) }, true, true},
		"a write":              {func(s *site) { s.write(1) }, true, false},
		"a delete and a write": {func(s *site) { s.delete(0); s.write(1) }, true, false},
		"an object":            {func(s *site) { s.lose(s.holder[0]) }, false, false},
		"an alteration": {func(s *site) {
			rename := table.Change{Kind: table.RenameTable, Alteration: table.Alteration{OldName: "scans", Name: "other"}}
			_, err := Notes{Store: s.store}.Changing(t.Context(), &s.snap, rename)
			must(t, err)
		}, false, false},
	} {
		s := newSite(t, c)
		s.write(2)
		s.checkpoint(0)
		b := s.backup()
		test.lose(s)
		s.restore(b, true)
		snap, err := c.Read(t.Context(), "scans", 0)
		must(t, err)
		setting, err := c.Setting(t.Context(), table.RenewalSetting(scans))
		must(t, err)
		r, now := table.ParseRenewal(setting), snap.Root.Generation
		if now == 0 || (r.For(0, false) == now) != test.writes || (r.For(0, true) == now) != test.deletes || r.For(1, false) != 1 {
			t.Errorf("with %s lost, the generation is %d, and the note %+v", name, now, r)
		}
		if later := r.Then(now, now+9, true); (later.For(0, true) == now+9) != test.deletes || r.Then(now+1, now+9, true).For(0, false) != 0 {
			t.Errorf("with %s lost, a second restore leaves %+v", name, later)
		}
	}
}

// Nodes would take a write with the table's own generation to name another, and refuse it.
func TestARestoreThatGoesBackOnARenewalDropsItsNote(t *testing.T) {
	c := openCatalog(t)
	s := newSite(t, c)
	s.write(2)
	s.checkpoint(0)
	early := s.backup()
	s.write(1)
	s.restore(early, true)
	s.restore(s.backup(), true) // The operator has found a later backup.
	snap, err := c.Read(t.Context(), "scans", 0)
	must(t, err)
	setting, err := c.Setting(t.Context(), table.RenewalSetting(scans))
	must(t, err)
	if now := snap.Root.Generation; table.ParseRenewal(setting).For(now, false) != now {
		t.Errorf("the generation is %d, and the note %s", now, setting)
	}
}
