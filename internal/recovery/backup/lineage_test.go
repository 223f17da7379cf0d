package backup

import (
	"context"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func (s *site) copyOfStore() store.Store {
	other := &store.Memory{}
	for _, key := range s.keys("") {
		body, err := s.store.Get(s.t.Context(), key, 0, -1)
		must(s.t, err)
		must(s.t, other.Put(s.t.Context(), key, body))
	}
	return other
}

// mark leaves a marker, as nodes do.
func (s *site) mark() {
	state, err := s.catalog.State(s.t.Context())
	must(s.t, err)
	must(s.t, rollback.Leave(s.t.Context(), s.store, rollback.Marker{Position: state.Position, Cluster: "c", LastTable: scans}))
}

func (s *site) take() *Backup {
	b, err := Take(s.t.Context(), s.catalog)
	must(s.t, err)
	return b
}

// restoreOnACopy returns a site whose store has gone on since it was copied, and whose catalog has been restored on that copy.
func restoreOnACopy(t *testing.T, restores int, marked bool) *running {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	r.mark()
	other := r.copyOfStore()
	if r.append(0); marked {
		r.mark()
	}
	for range restores {
		r.crash()
		_, err := Restore(t.Context(), r.catalog, other, beforeTheTable, Options{})
		must(t, err)
	}
	return r
}

func TestACatalogThatWasRestoredOnACopyIsPassedOver(t *testing.T) {
	r := restoreOnACopy(t, 1, true)
	if report := r.restore(beforeTheTable, false); len(report.Foreign) != 1 {
		t.Errorf("the report does not say so: %+v", report)
	}
	r.hasAllBut()
	if report := r.restore(nil, false); report.Foreign != nil {
		t.Errorf("the store's own restore is passed over: %+v", report)
	}
}

func TestWhatMayHaveBeenUsedOnACopyIsNamedAsALoss(t *testing.T) {
	for restores := 1; restores <= 2; restores++ {
		r := restoreOnACopy(t, restores, true)
		b := r.take()
		if restores == 2 {
			r.refuses(nil, "the catalog is passed over")
		}
		r.loseCatalog()
		r.refuses(b, "a backup is passed over")
		r.restore(b, true)
		r.hasAllBut()
	}
}

// withPackStores lists no packs until it is told of its pack stores.
type withPackStores struct {
	store.Store
	told bool
}

func (w *withPackStores) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	if table.IsPack(prefix) && !w.told {
		return new(store.Memory).List(ctx, prefix, after)
	}
	return w.Store.List(ctx, prefix, after)
}

func (w *withPackStores) tell(context.Context, string, string) ([]byte, error) {
	w.told = true
	return nil, nil
}

func TestPacksInTheMainStoreShowThatItHasGoneOn(t *testing.T) {
	r := restoreOnACopy(t, 1, false)
	if report := r.restore(beforeTheTable, false); len(report.Foreign) != 1 {
		t.Errorf("the catalog is not passed over: %+v", report)
	}
	r.hasAllBut()
}

func TestAHistoryThatOnlyPacksShowIsNotOutrankedEither(t *testing.T) {
	r := restoreOnACopy(t, 1, false)
	objects := &withPackStores{Store: r.store}
	_, err := Restore(t.Context(), r.catalog, objects, nil, Options{Overwrite: true, AcceptLoss: true, PackStores: objects.tell})
	if err == nil || !strings.Contains(err.Error(), "restore into an empty catalog") {
		t.Fatalf("want a refusal, got %v", err)
	}
	r.loseCatalog()
	r.restore(beforeTheTable, false)
	r.hasAllBut()
}

func TestAnOldCopyOfTheStoreDoesNotOutrankALaterRestore(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	r.mark()
	old := r.copyOfStore()
	r.crash()
	r.restore(beforeTheTable, false)
	b := r.take()
	r.roller = newRoller(old, 1)
	for range 2 { // The second time the store has gone on, but from that backup's history.
		if report := r.restore(b, false); report.Foreign != nil {
			t.Errorf("passed over: %+v", report.Foreign)
		}
		r.hasAllBut()
	}
}

func TestALostNoteDoesNotMakeACatalogForeign(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	r.crash()
	r.restore(beforeTheTable, false)
	r.lose(r.keys(restoresPrefix)[0])
	if report := r.restore(nil, false); report.Foreign != nil {
		t.Errorf("with the spare, passed over: %+v", report.Foreign)
	}

	state, err := r.catalog.State(t.Context())
	must(t, err)
	m := rollback.Marker{Position: state.Position, Cluster: "c", LastTable: scans, Count: 1}
	must(t, rollback.Leave(t.Context(), r.store, m))
	_, err = r.catalog.RecordMarker(t.Context(), state.Marker, m.Key())
	must(t, err)
	r.lose(r.keys(restoresPrefix)...)
	if report := r.restore(nil, false); report.Foreign != nil {
		t.Errorf("with its nodes' marker, passed over: %+v", report.Foreign)
	}
}

// The store is lost, and the copy on which nodes have run in a rehearsal takes its place.
func TestABackupsCheckpointedWritesAreNotLeftOutSilently(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	s.checkpoint(0)
	other, parted := s.copyOfStore(), s.snap
	s.write(1)
	s.write(1)
	s.checkpoint(0)
	b := s.backup()

	s.roller, s.snap, s.origin = newRoller(other, 5), parted, 5*table.IncarnationsPerEpoch+1
	s.snap.Tail = slices.Clone(parted.Tail)
	s.write(1)
	s.checkpoint(0)
	s.mark()
	s.refuses(b, "a backup has versions up to 5")
}

func TestTwoHistoriesWithNoRestoreBetweenThemAreNamed(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	parted := s.snap
	s.write(1)
	b := s.backup()
	s.snap = parted
	s.write(2)
	s.write(2)
	s.checkpoint(0)
	s.refuses(b, "there are two versions 2")
}

// waking is a store in which a node of another catalog acts just before the restore's own marker is there.
type waking struct {
	store.Store
	wake func()
}

func (w *waking) Put(ctx context.Context, key string, body []byte) error {
	if wake := w.wake; wake != nil && strings.HasPrefix(key, "rollback-markers/") {
		w.wake = nil
		wake()
	}
	return w.Store.Put(ctx, key, body)
}

func TestARestoreFailsIfNodesHaveWokenWhileItFilledTheCatalog(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	defer r.stop()
	r.append(0)
	r.mark()
	next := openCatalog(t)
	_, err := Restore(t.Context(), next, &waking{r.store, func() { r.append(0) }}, beforeTheTable, Options{})
	if err == nil || !strings.Contains(err.Error(), "with another catalog meanwhile") {
		t.Fatalf("want a failure, got %v", err)
	}
	r.catalog = next
	r.restore(beforeTheTable, false)
	r.hasAllBut()
}

func TestATableThatTheCatalogNoLongerHasDoesNotComeBackSilently(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	s.checkpoint(0)
	must(t, s.catalog.Overwrite(t.Context(), catalog.Contents{Cluster: "c", Epoch: 50, LastTable: scans}))
	s.refuses(nil, "drop it again")
}

func TestRevocationsThatLeftNoNoteAreNotedLater(t *testing.T) {
	s, hash := newSite(t, openCatalog(t)), strings.Repeat("a", 64)
	settings := map[string][]byte{"token/revoked/0000000001" + hash: nil}
	must(t, s.catalog.Overwrite(t.Context(), catalog.Contents{Cluster: "c", Settings: settings}))
	must(t, Notes{Catalog: s.catalog, Store: s.store}.EarlierRevocations(t.Context()))
	if got := s.keys(table.RevokedPrefix); !slices.Equal(got, []string{table.RevokedPrefix + hash}) {
		t.Errorf("the store has %v", got)
	}
}

func TestWhatWasUsedOnACopyIsNotFollowedSilentlyByAStoreThatStoodStill(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	r.mark()
	r.crash()
	other := r.copyOfStore()
	for range 2 { // The second hides whether nodes have used the first.
		_, err := Restore(t.Context(), r.catalog, other, beforeTheTable, Options{Overwrite: true})
		must(t, err)
	}
	_, err := Restore(t.Context(), r.catalog, r.store, beforeTheTable, Options{Overwrite: true, AcceptLoss: true})
	if err == nil || !strings.Contains(err.Error(), "If that was a rehearsal") {
		t.Fatalf("want a refusal, got %v", err)
	}
	r.refuses(nil, "If that was a rehearsal")
	b := r.take()
	r.loseCatalog()
	r.refuses(b, "If that was a rehearsal")
	r.restore(b, true)
	r.hasAllBut()
}

func TestWhatARehearsalGaveUpOnAnIncompleteCopyIsNotGivenUpSilently(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	s.checkpoint(0)
	s.mark()
	b, other := s.backup(), s.copyOfStore()
	must(t, other.Delete(t.Context(), slices.DeleteFunc(s.keys(""), func(key string) bool { return !strings.HasSuffix(key, ".parquet") })))
	_, err := Restore(t.Context(), s.catalog, other, b, Options{Overwrite: true, AcceptLoss: true})
	must(t, err)
	_, err = Restore(t.Context(), s.catalog, s.store, b, Options{Overwrite: true, AcceptLoss: true})
	if err == nil || !strings.Contains(err.Error(), "If that was a rehearsal") {
		t.Fatalf("want a refusal, got %v", err)
	}
}
