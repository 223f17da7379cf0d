package write

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
	"github.com/turntable-db/turntable/internal/write/upload"
	"github.com/turntable-db/turntable/internal/write/versionlog"
)

// onlyReserve has no room but for what frees space.
type onlyReserve struct{ store.Memory }

func (*onlyReserve) Room() int64 { return 0 }

func (*onlyReserve) Put(ctx context.Context, _ string, _ []byte) error {
	if store.PurposeOf(ctx) == store.Freeing {
		return nil
	}
	return store.ErrFull
}

func onFullStore(t *testing.T) (*Service, *prometheus.Registry) {
	metrics := prometheus.NewRegistry()
	s := New(t.Context(), Config{Catalog: &catalog.Client{}, Store: &onlyReserve{}, Mesh: mesh.New(mesh.Config{}), Registerer: metrics, Log: slog.Default()})
	s.log = versionlog.New(t.Context(), oneVersion{}, nil)
	return s, metrics
}

func TestAFullMainStoreRefusesRowsBeforeAnyUploadAndSaysSo(t *testing.T) {
	s, metrics := onFullStore(t)
	s.refusal.Store(new(error))
	outcome := s.Submit(&Write{Table: 1, File: rows.File{Bytes: []byte("rows")}})
	if _, refused := (<-s.events.others).(machine.NoRoom); !refused {
		t.Fatal("the write is on its way to a pack")
	}
	if _, err := outcome.Result(); !errors.Is(err, store.ErrFull) || !errors.Is(err, table.ErrUnavailable) {
		t.Errorf("it got %v", err)
	}
	if err := s.Ready(); err != nil {
		t.Errorf("deletes would get %v", err)
	}
	families, err := metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range families {
		if f.GetName() == "turntable_ready" && f.Metric[0].Gauge.GetValue() == 0 {
			return
		}
	}
	t.Error("turntable_ready is not 0")
}

func TestAFullStoreTakesThePackOfARemovalThatBringsNoRows(t *testing.T) {
	s, _ := onFullStore(t)
	for _, c := range []struct {
		kind  table.Kind
		parts int // those of a delete are its tombstones
		want  bool
	}{{table.Delete, 0, true}, {table.Delete, 1, true}, {table.Update, 1, false}} {
		parts, want := c.parts, c.want
		go func() {
			_, _ = s.Commit(commit.Entry{Parts: make([]table.Write, parts), Change: table.Change{Kind: c.kind, Removal: &table.Removal{Graves: "graves"}}})
		}()
		a := (<-s.events.others).(*machine.Attempt)
		s.putPack(upload.Put{Epoch: 1, Parts: [][]byte{a.Rows}, Frees: a.Frees}, table.History{})
		if key := (<-s.events.others).(upload.Stored).Object; (key != "") != want {
			t.Errorf("with %d parts, its pack is %q", parts, key)
		}
	}
}
