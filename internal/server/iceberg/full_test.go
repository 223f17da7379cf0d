package iceberg

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// onlyReserve is a store, and a Compactor, with no room but for what frees space.
type onlyReserve struct {
	store.Store
	Compactor
}

func (s onlyReserve) Put(ctx context.Context, key string, body []byte) error {
	if store.PurposeOf(ctx) != store.Freeing {
		return store.ErrFull
	}
	return s.Store.Put(ctx, key, body)
}

func (s onlyReserve) Copy(ctx context.Context, id table.ID, root table.Root, key func() string, tail []table.Record) (table.DataFile, func() error, error) {
	if store.PurposeOf(ctx) != store.Freeing {
		return table.DataFile{}, nil, store.ErrFull
	}
	return s.Compactor.Copy(ctx, id, root, key, tail)
}

func TestAFullStoreTakesAPublicationOnceTheTailIsCheckpointed(t *testing.T) {
	w := newPublishing(t, time.Hour)
	w.write()
	w.publish()
	first := *w.inBucket().Metadata.CurrentSnapshotID
	full := w.node()
	reserve := onlyReserve{full.cfg.Store, full.cfg.Compactor}
	full.cfg.Store, full.cfg.Compactor = reserve, reserve
	w.write()
	if err := full.Publish(t.Context(), scans); !errors.Is(err, store.ErrFull) {
		t.Fatalf("a publication that copies the tail got %v", err)
	}
	w.checkpoint(0)
	w.must(full.Publish(t.Context(), scans))
	if *w.inBucket().Metadata.CurrentSnapshotID == first {
		t.Error("the first snapshot is still the newest")
	}
	w.setRule(table.Publishing{})
	w.must(full.Publish(t.Context(), scans))
}
