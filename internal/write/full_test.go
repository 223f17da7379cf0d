package write

import (
	"context"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
	"github.com/turntable-db/turntable/internal/write/versionlog"
)

// full takes only empty objects.
type full struct{ store.Memory }

func (s *full) Put(ctx context.Context, key string, body []byte) error {
	if len(body) > 0 {
		return store.ErrFull
	}
	return s.Memory.Put(ctx, key, body)
}

// oneVersion is a catalog that has had a single swap, at revision 1.
type oneVersion struct{ versionlog.Catalog }

func (oneVersion) Follow(ctx context.Context, _ int64, seen func(catalog.Changes)) error {
	seen(catalog.Changes{Through: 1, Landings: []catalog.Landing{{Revision: 1, Table: 1, Version: 1, Record: []byte("record")}}})
	<-ctx.Done()
	return ctx.Err()
}

func (oneVersion) Parents(_ context.Context, versions []catalog.Landing) ([]table.LogEntry, error) {
	return make([]table.LogEntry, len(versions)), nil
}

// Reads need the stamp. The machine goes by its name, and acknowledges no version with it.
func TestAStampThatAFullStoreGetsWithoutTheLogSaysSo(t *testing.T) {
	s := New(t.Context(), Config{
		Commit: commit.Config{Mode: commit.Shared}, Catalog: &catalog.Client{}, Store: &full{}, Mesh: mesh.New(mesh.Config{}),
		Registerer: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
	})
	s.log = versionlog.New(t.Context(), oneVersion{}, nil)
	s.putPack(upload.Put{Epoch: 1, Stamp: 1, Parts: [][]byte{{}}}, table.History{})
	key := (<-s.events.others).(upload.Stored).Object
	if _, hasLog := table.LogOffset(key); table.StampOf(key) != 1 || hasLog || !table.LacksLog(key) {
		t.Errorf("it has stored %q", key)
	}
}
