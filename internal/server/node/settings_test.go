package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func TestEpochsGetShorterOnlyOnceTheLogSaysSo(t *testing.T) {
	etcd, ctx := etcdtest.Start(t), t.Context()
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	long, short := catalog.Timing{EpochLength: time.Minute, EraseWithin: time.Hour}, catalog.Timing{EpochLength: time.Second, EraseWithin: time.Hour}
	filled := c.Overwrite(ctx, catalog.Contents{Cluster: "c", Epoch: 9, View: member.View{Format: table.NewestFormat()}})
	_, first := c.SwapTiming(ctx, catalog.Timing{}, long)
	_, second := c.SwapTiming(ctx, long, short)
	if _, err := c.Timing(ctx); errors.Join(filled, first, second, err) != nil {
		t.Fatal(filled, first, second, err)
	}

	stamp := store.ErrFull
	n := &Node{config: Config{EpochLength: short.EpochLength}, catalog: c}
	n.settings = settingslog.New(ctx, settingslog.Config{Catalog: c, Store: &onlyReserve{}, AwaitStamp: func(context.Context) error { return stamp }})
	for _, want := range []time.Duration{long.EpochLength, short.EpochLength} {
		if err := n.settings.Flush(ctx); n.epochLength() != want {
			t.Errorf("after a flush with the error %v, an epoch lasts %v", err, n.epochLength())
		}
		stamp = nil
	}
}

// onlyReserve has no room but for what frees space.
type onlyReserve struct{ store.Memory }

func (s *onlyReserve) Put(ctx context.Context, key string, body []byte) error {
	if store.PurposeOf(ctx) != store.Freeing {
		return store.ErrFull
	}
	return s.Memory.Put(ctx, key, body)
}
