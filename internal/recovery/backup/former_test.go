package backup

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

func (s *site) rename(name string) {
	s.land(table.Change{Kind: table.RenameTable, Generation: s.snap.Root.Generation, Alteration: table.Alteration{OldName: s.snap.Root.Name, Name: name}})
}

func (s *site) tenures(name string) catalog.Tenures {
	all, err := s.catalog.Tenures(s.t.Context(), name)
	must(s.t, err)
	return all
}

func TestARestoreFindsTheNamesThatATableHasGivenUpSinceTheBackup(t *testing.T) {
	c := openCatalog(t)
	defer func(was uint64) { releaseVersions = was }(releaseVersions)
	for _, from := range []string{"a backup", "no backup", "a backup without notes", "too long a history"} {
		t.Run(from, func(t *testing.T) {
			s := newSite(t, c)
			s.write(1)
			b := s.backup()
			s.rename("second")
			s.rename("third")
			for range 200 {
				s.write(1)
			}
			s.checkpoint(0)
			switch from {
			case "a backup":
				b.Traces = []string{"namespace/default"}
			case "no backup":
				b = nil
			case "too long a history":
				releaseVersions = 64
				must(t, rollback.Leave(t.Context(), s.store, rollback.Marker{Cluster: "c", Position: table.Position{Epoch: 1000}}))
			}
			s.restore(b, true)
			unknown := from == "too long a history"
			for name, had := range map[string]bool{"scans": true, "second": !unknown, "never": false} {
				if got := s.tenures(name); (got.Tables[scans] != 0) != had || got.Forgotten.At.IsZero() == unknown {
					t.Errorf("of the name %s it knows %+v", name, got)
				}
			}
		})
	}
}

func TestARestoreKnowsTheNamesOfAnErasedTableOrSaysThatItDoesNot(t *testing.T) {
	c := openCatalog(t)
	sound := table.FormerNames{"scans": 1, "second": 2}.Marshal()
	for note, known := range map[string]bool{string(sound): true, "": false, "3" + string(sound[1:]): false} {
		s := newSite(t, c)
		must(t, s.store.Put(t.Context(), table.ErasedKey(scans), []byte(note)))
		s.restore(nil, true)
		if got := s.tenures("second"); (got.Tables[scans] == 2) != known || got.Forgotten.At.IsZero() != known {
			t.Errorf("from %q it knows %+v", note, got)
		}
	}
}

func TestATableThatARestoreRenamesIsNotedUnderItsName(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	b := s.backup()
	b.Tables, b.LastTable = append(b.Tables, table.Snapshot{ID: scans + 1, Root: s.snap.Root, Epoch: 1}), scans+1
	s.restore(b, true)
	older, err := s.catalog.ReadID(t.Context(), scans, 1)
	must(t, err)
	if got := s.tenures("scans"); got.Tables[scans] == 0 || len(older.Tail) == 0 || older.Tail[0].Change.OldName != "scans" {
		t.Errorf("the name has had %+v, and the older table is %+v", got, older)
	}
}

func TestARestoreKeepsTheKnownNamesOfAnErasedTableThatMayHaveHadOthers(t *testing.T) {
	s := newSite(t, openCatalog(t))
	must(t, s.store.Put(t.Context(), table.ErasedKey(scans), table.FormerNames{"second": 2, table.UnknownNames: 2}.Marshal()))
	s.restore(nil, true)
	if got := s.tenures("second"); got.Tables[scans] != 2 || got.Forgotten.At.IsZero() {
		t.Errorf("it knows %+v", got)
	}
}

func TestABackupWithOnlyTheIDOfAnErasedTableMayBeOlderThanIt(t *testing.T) {
	const backedUpIn = 1000
	c := openCatalog(t)
	for dropped, want := range map[table.Epoch]table.Epoch{backedUpIn: backedUpIn, backedUpIn - table.NameEpochs: 0} {
		s := newSite(t, c)
		b := s.backup()
		b.Tables, b.LastTable, b.Traces, b.Position.Epoch = nil, scans, []string{"namespace/default"}, backedUpIn
		must(t, s.store.Put(t.Context(), table.ErasedKey(scans), table.FormerNames{"second": dropped}.Marshal()))
		s.restore(b, true)
		if got := s.tenures("second"); got.Tables[scans] != want {
			t.Errorf("of a table that was dropped in epoch %d it knows %+v", dropped, got)
		}
	}
}

func TestADamagedNoteOfAnErasureCostsNamesOnlyIfTheBackupMayBeOlderThanTheTable(t *testing.T) {
	c := openCatalog(t)
	withNote := catalog.Contents{Epoch: 1}
	withNote.AddReleases([]catalog.Release{{Name: "second", Table: scans, Epoch: 1}})
	for backup, tc := range map[string]struct {
		age     time.Duration
		traces  []string
		unknown bool
	}{
		"from its creation": {age: time.Hour, unknown: true},
		"with its name":     {age: time.Hour, traces: withNote.Traces},
		"after its erasure": {age: -time.Hour},
	} {
		for _, note := range []string{"", "damaged"} {
			s := newSite(t, c)
			b := s.backup()
			b.Tables, b.Traces, b.Time = nil, append(tc.traces, "namespace/default"), time.Now().Add(-tc.age)
			must(t, s.store.Put(t.Context(), table.ErasedKey(scans), []byte(note)))
			s.restore(b, true)
			if got := s.tenures("second"); got.Forgotten.At.IsZero() == tc.unknown {
				t.Errorf("from the note %q and a backup %s it knows %+v", note, backup, got)
			}
		}
	}
}

func TestATableThatWasMadeDuringTheBackupIsNotLeftOutSilently(t *testing.T) {
	s := newSite(t, openCatalog(t))
	b := s.backup()
	b.Tables = nil
	packs := s.write(1)
	s.checkpoint(0)
	s.lose(append(packs, s.snap.Root.Manifest)...)
	s.refuses(b, "is left out")
	s.restore(b, true)

	later, err := Take(t.Context(), s.catalog)
	must(t, err)
	if report := s.restore(later, false); len(report.LeftOut) != 1 || !report.LeftOut[0].Already {
		t.Errorf("the next restore left out %+v", report.LeftOut)
	}
}
