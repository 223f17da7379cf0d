package packs_test

import (
	"errors"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
)

// A node ends on rollback.ErrMismatch, and tries again after any other error.
func TestANodeWithItsOwnAddressesWaitsForSilentStores(t *testing.T) {
	fronts, memory := new([packs.Zones]front), new(memoryCatalog)
	first := packs.Config{
		Main: &evidence{t: t}, Catalog: memory, Log: slog.Default(),
		Open: func(url string) (*store.S3, error) { return objectstest.Client(t, url, objectstest.Keys), nil },
	}
	other := first
	for i := range fronts {
		fronts[i].lead(objectstest.Start(t))
		for _, config := range []*packs.Config{&first, &other} {
			server := httptest.NewServer(&fronts[i])
			t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
			config.URLs = append(config.URLs, server.URL)
		}
	}
	insist := func(try func() error) { // A store on a busy machine may seem silent.
		t.Helper()
		err := try()
		for began := time.Now(); err != nil && time.Since(began) < time.Minute; err = try() {
			time.Sleep(50 * time.Millisecond)
		}
		check(t, err)
	}
	founder := packs.New(first)
	insist(func() error {
		list, err := founder.Enlist(t.Context(), "ours", first.URLs)
		memory.state = catalog.State{Cluster: "ours", PackStores: string(list)}
		return err
	})

	node := packs.New(other)
	fronts[0].hangs.Store(true)
	fronts[1].hangs.Store(true)
	if err := node.Admit(t.Context(), memory.state); err == nil || errors.Is(err, rollback.ErrMismatch) {
		t.Errorf("with two stores silent: %v", err)
	}
	fronts[0].hangs.Store(false)
	fronts[1].hangs.Store(false)
	insist(func() error { return node.Admit(t.Context(), memory.state) })
}
