package packs_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// enlisted returns three new pack stores of the cluster "ours", their addresses, and the setting that lists them.
func enlisted(t *testing.T, main store.Store) (*packs.Stores, []string, string) {
	urls := []string{objectstest.Start(t), objectstest.Start(t), objectstest.Start(t)}
	s := packs.New(packs.Config{
		Main: main, Catalog: new(memoryCatalog), Log: slog.Default(),
		Open: func(url string) (*store.S3, error) { return objectstest.Client(t, url, objectstest.Keys), nil },
	})
	setting, err := s.Enlist(t.Context(), "ours", urls)
	check(t, err)
	return s, urls, string(setting)
}

func TestStoresThatHaveBeenReplacedCountAsEmpty(t *testing.T) {
	_, former, _ := enlisted(t, &store.Memory{})
	s, urls, known := enlisted(t, &store.Memory{})
	for want := range packs.Zones {
		if got, err := s.CountEmpty(t.Context(), "ours", known, urls); err != nil || got != want {
			t.Errorf("%d count as empty (%v), want %d", got, err, want)
		}
		urls[want] = former[want]
	}
}

func TestPacksAreNotLookedForOnTheWrongSideOfAMove(t *testing.T) {
	main := &store.Memory{}
	s, three, _ := enlisted(t, main)
	check(t, s.CheckPlace(t.Context(), "", three)) // as when the list is not known
	check(t, main.Put(t.Context(), table.StampPrefix+table.Position{Epoch: 1}.String()+"-1", nil))
	check(t, errors.Join(s.CheckPlace(t.Context(), "", nil), s.CheckPlace(t.Context(), "a list", three)))
	for known, urls := range map[string][]string{"": three, "a list": {}} {
		if err := s.CheckPlace(t.Context(), known, urls); !errors.Is(err, rollback.ErrMismatch) {
			t.Errorf("with the setting %q and the stores %v: %v", known, urls, err)
		}
	}
}

func TestPackStoresKnowTheirMainStoreFromACopy(t *testing.T) {
	url := objectstest.Start(t)
	main, other := objectstest.Client(t, url, objectstest.Keys), objectstest.Client(t, objectstest.Start(t), objectstest.Keys)
	s, _, _ := enlisted(t, main)
	check(t, s.CheckMain(t.Context(), other)) // No node has used them yet.
	life, end := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() { s.NoteMain(life, main, func() {}); close(ended) }()
	defer func() { end(); <-ended }()
	for began := time.Now(); !errors.Is(s.CheckMain(t.Context(), other), rollback.ErrMismatch); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("another main store is not refused")
		}
	}
	check(t, s.CheckMain(t.Context(), objectstest.Client(t, url, objectstest.Keys)))
}

func TestTwoPackStoresVouchForAllUnlessNodesHaveMissedAPack(t *testing.T) {
	s, urls, known := enlisted(t, &store.Memory{})
	for i, url := range urls {
		zone := objectstest.Client(t, url, objectstest.Keys)
		check(t, zone.Put(t.Context(), "main-store/note", store.Dated(zone)))
		trace, err := s.LastTrace(t.Context(), known)
		if want := i > 0; err != nil || trace.IsZero() == want {
			t.Errorf("with notes in %d stores: %+v, %v", i+1, trace, err)
		}
	}
	list, err := packs.ParseList(known)
	check(t, err)
	list[0].Missing = key(0)
	if trace, err := s.LastTrace(t.Context(), string(list.Setting())); err != nil || !trace.IsZero() {
		t.Errorf("while a pack is missing: %+v, %v", trace, err)
	}
	check(t, objectstest.Client(t, urls[0], objectstest.Keys).Put(t.Context(), key(0), nil))
	if trace, err := s.LastTrace(t.Context(), string(list.Setting())); err != nil || trace.IsZero() {
		t.Errorf("once it is back: %+v, %v", trace, err)
	}
}

func TestPackStoresAreTakenBesideAMainStoreFromBeforeTheMove(t *testing.T) {
	main := &store.Memory{}
	s, urls, _ := enlisted(t, main)
	stamp := func(in store.Store, e table.Epoch) {
		check(t, in.Put(t.Context(), table.StampPrefix+table.Position{Epoch: e}.String()+"-1", nil))
	}
	stamp(main, 1)
	stamp(objectstest.Client(t, urls[2], objectstest.Keys), 5)
	check(t, s.CheckPlace(t.Context(), "", urls))
	check(t, rollback.Leave(t.Context(), main, rollback.Marker{Position: table.Position{Epoch: 9}, Cluster: "ours"}))
	if err := s.CheckPlace(t.Context(), "", urls); !errors.Is(err, rollback.ErrMismatch) {
		t.Errorf("what a move back has left behind is taken for the cluster's packs: %v", err)
	}
}
