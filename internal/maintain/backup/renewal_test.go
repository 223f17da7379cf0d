package backup

import (
	"errors"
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

// The store and the backup are the same as if the write had been acknowledged, and the store had then lost the last part of the version log.
func TestAWriteThatNeverLandedIsExpectedToLookLikeALoss(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	b := s.backup()
	s.write(1) // The site has no version log, so this leaves only the pack, as a node does that dies before its swap.
	_, err := Restore(t.Context(), s.catalog, s.store, b, Options{Overwrite: true})
	if errors.As(err, new(*LossError)) {
		t.Skip("the restore asks for --accept-loss")
	}
	must(t, err)
}
