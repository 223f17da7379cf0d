package write

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// unhurried answers however slow the machine is, and counts its reads.
type unhurried struct {
	store.Memory
	gets int
}

func (s *unhurried) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.gets++
	return s.Memory.Get(context.WithoutCancel(ctx), key, offset, length)
}

func TestASwapThatIsHeldUpAcrossARestartOfTheStoreLandsOnlyWithItsObjects(t *testing.T) {
	ctx, etcd, bucket := t.Context(), etcdtest.Start(t), &unhurried{}
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	open := func() *catalog.Client {
		c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
		must(err)
		t.Cleanup(c.Close)
		return c
	}
	own, peer := open(), open()
	_, _, err := own.Propose(ctx, member.Propose{Next: member.View{ID: 1, Format: table.FormatGuarded}})
	must(err, own.NoteStoreStart(ctx, "first"))
	s := New(ctx, Config{
		Commit: commit.Config{Mode: commit.Shared}, Catalog: own, Store: bucket, Mesh: mesh.New(mesh.Config{}),
		Registerer: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
	})
	var head table.GroupHead
	draft := func(r table.Record) *table.Swap {
		r.Version = head.Sequence + 1
		return &table.Swap{View: 1, Parent: head, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 2, Versions: []table.Version{{Table: 1, Record: &r}}}
	}
	expect := func(when string, swap *table.Swap, refusal table.Refusal, missing, gets int) {
		t.Helper()
		bucket.gets = 0
		got := s.swap(swap)().(commit.Swapped)
		if head = got.Head; got.Unknown || got.Refusal != refusal || len(got.Missing) != missing || bucket.gets != gets {
			t.Errorf("%s: got %+v after %d reads", when, got, bucket.gets)
		}
	}
	packNow := func() string {
		return table.PackPrefix + table.Position{Epoch: 1, Revision: own.Revision()}.String() + "-node-1"
	}
	rows := func(key string, kind table.NameKind) table.Record {
		return table.Record{Kind: table.Append, Writes: []table.Write{{Name: table.Name{Kind: kind}, File: table.File{Object: key}}}}
	}
	expect("during the first start", draft(rows(packNow(), table.ByKey)), table.NotRefused, 0, 0)

	pack, part := packNow(), table.NewPartKey(1, 1+table.PartLeadEpochs)
	manifest, marker := table.NewObjectKey(1, "manifests", 9, "manifest"), table.NewMarkerKey(1, 1, 1)
	for key, r := range map[string]table.Record{
		pack:     rows(pack, table.ByKey),
		part:     rows(part, table.ByPart),
		manifest: {Kind: table.Checkpoint, Change: table.Change{Kind: table.Checkpoint, Manifest: manifest}},
		marker:   {Kind: table.Delete, Change: table.Change{Kind: table.Delete, Removal: &table.Removal{Marker: marker}}},
	} {
		must(peer.NoteStoreStart(ctx, "without "+key))
		expect("unaware of the restart", draft(rows(packNow(), table.ByKey)), table.StoreRestarted, 0, 0)
		refused := draft(r)
		expect("without "+key, refused, table.StoreRestarted, 1, 1)
		must(bucket.Put(ctx, key, nil))
		expect("a second copy", refused, table.StoreRestarted, 1, 0)
		expect("with "+key, draft(r), table.NotRefused, 0, 1)
	}
	must(peer.NoteStoreStart(ctx, "last"), own.NoteStoreStart(ctx, "last"), peer.NoteStoreStart(ctx, "last"))
	expect("with a later pack", draft(rows(packNow(), table.ByKey)), table.NotRefused, 0, 0)
}
