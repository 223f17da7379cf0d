package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func TestALostDataFileCostsOnlyItsRows(t *testing.T) {
	s := newSite(t, openCatalog(t))
	early := s.backup()
	var files []string
	for range 4 {
		s.write(10)
		files = append(files, s.checkpoint(0))
	}
	s.lose(files[0])
	s.refuses(early, files[0])
	s.restore(early, true)
	s.hasAllBut(files[0])
	s.restore(early, false) // The loss is accepted once.
	s.hasAllBut(files[0])
}

func TestALostPackCostsOnlyItsWriteWhichCanBeSentAgain(t *testing.T) {
	s := newSite(t, openCatalog(t))
	packs := s.write(2, 3, 2)
	s.delete(1)
	s.delete(6)
	s.write(4)
	s.lose(packs[1])
	s.refuses(s.backup(), packs[1])
	s.restore(s.backup(), true)
	s.hasAllBut(packs[1])
	snap, err := s.catalog.Read(t.Context(), "scans", 0)
	must(t, err)
	names, err := s.archive.Names(t.Context(), snap.Root)
	must(t, err)
	for i, w := range s.snap.Tail[0].Writes {
		if listed, err := names.Lists(t.Context(), w.Name); err != nil || listed != (i != 1) {
			t.Errorf("write %d: remembered %v, %v", i, listed, err)
		}
	}
}

func TestALostFileIsMadeUpForByItsInputs(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(3)
	s.checkpoint(0)
	b := s.backup()
	s.write(2)
	s.lose(s.checkpoint(1))
	s.restore(b, true)
	if got := s.read(); !slices.Equal(got, []table.RowID{0, 1, 2}) {
		t.Errorf("the table has %v", got)
	}
}

func TestWritesAfterTheBackupAreNamedAndSetAside(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	b := s.backup()
	s.write(2)
	s.checkpoint(0)
	s.restore(b, false) // The checkpoint accounts for that pack.
	s.hasAllBut()

	s.loseCatalog()
	pack := s.write(1)[0]
	s.refuses(b, "packs")
	report := s.restore(b, true)
	s.hasAllBut(pack)
	if !slices.Contains(s.keys(table.SetAsidePrefix), report.SetAside+pack) {
		t.Errorf("%s is not among %v", pack, s.keys(table.SetAsidePrefix))
	}
	// A reader of the lost history may know any generation that alterations can have led to.
	if snap, err := s.catalog.Read(t.Context(), "scans", 0); err != nil || snap.Root.Generation < table.RestoredGenerations {
		t.Errorf("the generation is %d (%v)", snap.Root.Generation, err)
	}
}

func TestAMoveLosesNothingAndAddsNoVersion(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(3)
	s.checkpoint(0)
	failed := *s
	failed.holder = map[table.RowID]string{}
	failed.delete(0)
	failed.write(1)
	s.write(2)
	s.write(2)
	b := s.backup()
	b.Quiet, b.Groups, b.Traces = true, 16, []string{"namespace/empty"}
	s.restore(b, false)
	s.hasAllBut()
	again, err := Take(t.Context(), s.catalog)
	must(t, err)
	if again.Tables[0].Head != s.snap.Head || again.Groups != 16 || !slices.Contains(again.Traces, "namespace/empty") {
		t.Errorf("the catalog has %+v", again)
	}
	if again.Settings[table.PublicationSetting(scans)] == nil {
		t.Error("nothing says which ids of snapshots engines may know")
	}
}

func TestAWriteThatFailedBeforeTheBackupIsNoLoss(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	failed := *s
	failed.holder = map[table.RowID]string{}
	failed.write(2)
	must(t, s.catalog.Overwrite(t.Context(), catalog.Contents{Cluster: "c", Epoch: 1}))
	b := s.backup()
	var err error
	b.Packs, err = ListPacks(t.Context(), s.catalog, s.store)
	must(t, err)
	b, err = Parse(b.Marshal())
	must(t, err)
	s.loseCatalog()
	if packs, err := ListPacks(t.Context(), s.catalog, s.store); packs != nil || err != nil {
		t.Errorf("a catalog that is older than the packs vouches for %v, %v", packs, err)
	}
	s.restore(b, false)
}

func TestARestoreFollowsAMoveOfThePacksAfterTheBackup(t *testing.T) {
	s := newSite(t, openCatalog(t))
	must(t, s.store.Put(t.Context(), table.PackMovesPrefix+table.Position{Epoch: 7}.String(), []byte("moved")))
	for epoch, want := range map[table.Epoch]string{1: "moved", 7: "saved"} {
		b := s.backup()
		b.Position, b.Settings = table.Position{Epoch: epoch, Revision: 5}, map[string][]byte{table.PackStoresSetting: []byte("saved")}
		s.loseCatalog()
		s.restore(b, false)
		if got, err := s.catalog.Setting(t.Context(), table.PackStoresSetting); string(got) != want {
			t.Errorf("a backup of epoch %d leads to %q, %v", epoch, got, err)
		}
	}
}

func TestAnEnginesCommitAfterTheBackupIsNamedUnlessACheckpointHasIt(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	b := s.backup()
	pack := s.write(2)[0]
	part := &s.snap.Tail[1].Writes[0]
	part.Name, part.File.Object = part.Name.Part(0), table.NewPartKey(scans, 1+table.PartLeadEpochs)
	must(t, copyObject(t.Context(), s.store, pack, part.File.Object, -1))
	s.lose(pack)
	s.refuses(b, "an outside engine")
	s.checkpoint(0)
	s.restore(b, false)
	s.hasAllBut()
}

func TestALostDeleteOrChangeIsRefused(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(3)
	b := s.backup()
	s.delete(1)
	s.refuses(b, "deleted rows back")

	b = s.backup()
	notes, change := Notes{Store: s.store, Log: slog.Default()}, table.Change{Kind: table.AddColumn, Column: note}
	withdraw, err := notes.Changing(t.Context(), &s.snap, change)
	must(t, err)
	s.refuses(b, "column note")
	withdraw()
	s.restore(b, false)

	s.loseCatalog()
	_, err = notes.Changing(t.Context(), &s.snap, change)
	must(t, err)
	s.write(1) // which overtakes it
	s.land(change)
	s.restore(s.backup(), false)
}

type refusingPuts struct{ store.Store }

func (refusingPuts) Put(context.Context, string, []byte) error {
	return errors.New("the store is down")
}

func TestAChangeThatCannotBeNotedIsRefused(t *testing.T) {
	_, err := Notes{Store: refusingPuts{new(store.Memory)}}.Changing(t.Context(), &table.Snapshot{}, table.Change{Kind: table.DropColumn})
	if !errors.Is(err, table.ErrUnavailable) {
		t.Error(err)
	}
}

func TestOverwritingKeepsWhatIsNewerInTheCatalog(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(2)
	old := s.backup()
	s.write(3)
	s.restore(s.backup(), false)
	_, err := s.catalog.PutToken(t.Context(), catalog.TokenID{}, catalog.TokenID{Name: "new", Hash: strings.Repeat("a", 64)}, []byte("record"))
	must(t, err)
	for _, b := range []*Backup{old, nil} {
		s.restore(b, false)
		s.hasAllBut()
		if got := s.tokens(); !slices.Equal(got, []string{"record"}) {
			t.Errorf("the tokens are %q", got)
		}
	}
}

func (s *site) tokens() (records []string) {
	for record, err := range s.catalog.Tokens(s.t.Context()) {
		must(s.t, err)
		records = append(records, string(record))
	}
	return records
}

func TestARevokedTokenStaysRevoked(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.restore(s.backup(), false)
	for _, name := range []string{"a", "b"} {
		_, err := s.catalog.PutToken(t.Context(), catalog.TokenID{}, catalog.TokenID{Name: name, Hash: strings.Repeat(name, 64)}, []byte(name))
		must(t, err)
	}
	b, err := Take(t.Context(), s.catalog)
	must(t, err)
	must(t, Notes{Store: s.store}.Revoked(t.Context(), strings.Repeat("a", 64)))
	s.loseCatalog()
	s.restore(nil, true) // The backup turns up only afterwards.
	if report := s.restore(b, false); !slices.Equal(s.tokens(), []string{"b"}) || !slices.Equal(report.Revoked, []string{"a"}) {
		t.Errorf("the tokens are %q, after %+v", s.tokens(), report)
	}
}

// meddled calls a function when a prefix is listed.
type meddled struct {
	store.Store
	prefix string
	meddle func()
}

func (m meddled) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	if prefix == m.prefix {
		m.meddle()
	}
	return m.Store.List(ctx, prefix, after)
}

func TestARestoreGivesWayToANodeThatStartsMeanwhile(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.restore(s.backup(), false)
	markers := s.keys("rollback-markers/")
	_, err := Restore(t.Context(), s.catalog, meddled{s.store, table.TablesPrefix, func() {
		_, err := s.catalog.Create(t.Context(), "meanwhile", table.Schema{id})
		must(t, err)
	}}, s.backup(), Options{Overwrite: true, SettingsKeys: []settingslog.Key{settingsKey}})
	if _, lost := s.catalog.Read(t.Context(), "meanwhile", 0); !errors.Is(err, catalog.ErrInUse) || lost != nil || !slices.Equal(s.keys("rollback-markers/"), markers) {
		t.Errorf("the restore ended with %v, and the table is read with %v", err, lost)
	}
	// What it had saved of the catalog is also what a restore that was cut short leaves.
	s.loseCatalog()
	if _, err := Restore(t.Context(), s.catalog, s.store, nil, Options{AcceptLoss: true, SettingsKeys: []settingslog.Key{[]byte("another")}}); !strings.Contains(fmt.Sprint(err), "has not signed it") {
		t.Errorf("with another secret, the restore ends with %v", err)
	}
	if report := s.restore(nil, false); len(report.Tables) != 1 || len(s.keys(overwrittenPrefix)) > 0 {
		t.Errorf("restored %+v", report)
	}
}

func TestARestoreRefusesAStoreThatNodesOfAnotherCatalogUse(t *testing.T) {
	s := newSite(t, openCatalog(t))
	markersQuietFor = time.Second
	defer func() { markersQuietFor = 0 }()
	listings := 0
	busy := meddled{s.store, "rollback-markers/", func() {
		listings++
		must(t, rollback.Leave(t.Context(), s.store, rollback.Marker{Position: table.Position{Revision: int64(listings)}, Cluster: "c"}))
	}}
	if _, err := Restore(t.Context(), s.catalog, busy, s.backup(), Options{AcceptLoss: true}); !errors.Is(err, errNodesElsewhere) {
		t.Error(err)
	}
}

func TestADeadNodesLateMarkerDoesNotStopARestore(t *testing.T) {
	s := newSite(t, openCatalog(t))
	markersQuietFor = time.Second
	defer func() { markersQuietFor = 0 }()
	listings := 0
	late := meddled{s.store, "rollback-markers/", func() {
		if listings++; listings == 3 { // at the end of the first watch
			must(t, rollback.Leave(t.Context(), s.store, rollback.Marker{Position: table.Position{Revision: 1}, Cluster: "c"}))
		}
	}}
	if _, err := Restore(t.Context(), s.catalog, late, s.backup(), Options{AcceptLoss: true}); err != nil {
		t.Error(err)
	}
}

// A node that slept through a restore may still upload a manifest of the history that was abandoned.
func TestAnAbandonedHistoryNeverReplacesAShorterOneThatCameAfterIt(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	sleeper := *s
	sleeper.holder = maps.Clone(s.holder)
	s.write(5)
	last := &s.snap.Tail[1]
	last.Ticket = table.Ticket{Counter: 2, Incarnation: 4*incarnationsPerEpoch + 1}
	s.snap.Head = last.Head()
	for range 3 {
		sleeper.revision += 10
		sleeper.write(1)
	}
	sleeper.checkpoint(0)
	b := s.backup()
	b.RestoredIn, b.Position.Epoch = 4, 4
	s.restore(b, false)
	s.hasAllBut()
}

// Each seed makes a table, and loses or damages any one of its objects. Nothing may go missing without a refusal, and
// afterwards the table must be sound and have every row that has a copy.
func TestAnyOneObjectCostsAtMostItsOwnRows(t *testing.T) {
	c := openCatalog(t)
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, random := newSite(t, c), rand.New(rand.NewPCG(seed, 0))
			s.rejects = seed%2 == 1
			var objects []string // in an order that does not depend on their names
			for range 1 + random.IntN(8) {
				objects = append(objects, s.write([]int{1 + random.IntN(3), 1, 2}[:1+random.IntN(3)]...)...)
				if rows := slices.Sorted(maps.Keys(s.holder)); random.IntN(3) == 0 {
					s.delete(rows[random.IntN(len(rows))])
				}
				if random.IntN(2) == 0 {
					objects = append(objects, s.checkpoint(random.IntN(2)), s.snap.Root.Manifest)
				}
			}
			victim := objects[len(objects)-1-random.IntN(min(len(objects), 3+random.IntN(20)))]
			if s.lose(victim); random.IntN(3) == 0 && (strings.HasPrefix(victim, table.PackPrefix) || victim == s.snap.Root.Manifest) {
				must(t, s.store.Put(t.Context(), victim, make([]byte, 1<<16)))
			}
			b := s.backup()
			b.Quiet = true
			_, err := Restore(t.Context(), c, s.store, b, Options{})
			if err == nil {
				s.hasAllBut()
				return
			}
			s.refuses(b, victim)
			losses := strings.Join(s.restore(b, true).Losses(), "\n")
			got := s.read()
			for row, holder := range s.holder {
				if holder != victim && !slices.Contains(got, row) {
					t.Errorf("row %d is missing after the loss of %s", row, victim)
				}
			}
			for _, row := range got {
				if s.holder[row] == "" && !strings.Contains(losses, "deleted are back") {
					t.Errorf("the deleted row %d is back after: %s", row, losses)
				}
			}
			s.restore(b, false)
			if again := s.read(); !slices.Equal(again, got) {
				t.Errorf("a second restore has made %v of %v", again, got)
			}
		})
	}
}
