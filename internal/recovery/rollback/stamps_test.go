package rollback_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func stamped(folder string, epoch table.Epoch, swap int64) string {
	return table.Stamped(folder+table.Position{Epoch: epoch, Revision: swap}.String()+"-node-1", swap)
}

func TestACatalogThatLacksAStampedSwapIsRefusedWhateverItsRevision(t *testing.T) {
	t.Parallel()
	at, c, bucket := founded(t, table.FormatGuarded)
	swap := &table.Swap{View: 1, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1}
	_, _, err := c.Swap(t.Context(), swap)
	must(t, err)
	last := c.SwapSeen()
	for epoch := range table.Epoch(3) { // which also raises the revision
		must(t, c.AdvanceEpoch(t.Context(), epoch+1))
	}
	for key, want := range map[string]error{
		stamped(table.StampPrefix, 4, last):   nil,
		stamped(table.StampPrefix, 4, last+1): catalog.ErrRewound,
		stamped(table.PackPrefix, 4, last+1):  catalog.ErrRewound,
		stamped(table.PackPrefix, 2, last+1):  catalog.ErrRewound, // by an uploader whose epoch lags
	} {
		must(t, bucket.Put(t.Context(), key, nil))
		if _, err := admit(t, at, bucket); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", key, err, want)
		}
		must(t, bucket.Delete(t.Context(), []string{key}))
	}

	// Whoever finds that swap's effects may answer a repeat from them, so it must know the revision too.
	loser, reader := guard(t, at, bucket).Catalog, guard(t, at, bucket).Catalog
	_, _, err = loser.Swap(catalog.EvenIfHeld(t.Context()), swap)
	must(t, err)
	_, err = reader.Load(catalog.EvenIfHeld(t.Context()), 0, nil, false)
	must(t, err)
	if loser.SwapSeen() != last || reader.SwapSeen() != last {
		t.Errorf("the swap was at %d, but a refused one saw %d, and a load %d", last, loser.SwapSeen(), reader.SwapSeen())
	}
}

func TestAStampIsFoundAmongManyPacksButNotFromBeforeARestore(t *testing.T) {
	t.Parallel()
	bucket := &store.Memory{}
	for i := range int64(3000) {
		must(t, bucket.Put(t.Context(), stamped(table.PackPrefix, 6, i+1), nil))
	}
	must(t, bucket.Put(t.Context(), stamped(table.PackPrefix, 6, 5001), nil))
	for restoredIn, want := range map[table.Epoch]int64{0: 5001, 6: 5001, 7: 0} {
		last := catalog.LastSwap{Position: table.Position{Epoch: 7, Revision: 5000}, RestoredIn: restoredIn}
		if got, err := rollback.StampAbove(t.Context(), bucket, last); got != want || err != nil {
			t.Errorf("after a restore in epoch %d: %d, %v", restoredIn, got, err)
		}
	}
}

func TestAClientDoubtsACatalogThatHasStoppedHoweverBriefly(t *testing.T) {
	t.Parallel()
	keys, err := trust.New(trust.NewSecret())
	must(t, err)
	address := etcdtest.Addresses(t, 1)[0]
	member, err := etcd.Start(t.Context(), etcd.Config{Dir: t.TempDir(), Listen: address, Trust: keys, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	c, err := admit(t, etcdtest.Catalog{Endpoints: []string{fmt.Sprint("https://", address)}, TLS: keys.ClientTLS()}, &store.Memory{})
	must(t, err)
	doubts := c.DoubtAfter(time.Hour)
	member.Close()
	select {
	case <-doubts:
	case <-time.After(15 * time.Second):
		t.Error("it does not")
	}
}

func TestAStoreThatLacksTheLastPackAndItsStampIsOld(t *testing.T) {
	t.Parallel()
	at, c, bucket := founded(t, table.FormatGuarded)
	must(t, guard(t, at, bucket).Admit(t.Context()))
	old, pack := snapshot(t, bucket), table.PackPrefix+table.Position{Epoch: 1}.String()+"-node-1"
	record := &table.Record{Version: 1, Kind: table.Append, Writes: []table.Write{{File: table.File{Object: pack}}}}
	swap := &table.Swap{View: 1, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1, Versions: []table.Version{{Table: 1, Record: record}}}
	_, _, err := c.Swap(t.Context(), swap)
	must(t, err)
	for what, key := range map[string]string{"a crash before the stamp": pack, "a lost pack": stamped(table.StampPrefix, 1, c.SwapSeen())} {
		right := snapshot(t, old)
		must(t, right.Put(t.Context(), key, nil))
		if err := rollback.CheckLastObjects(t.Context(), c, right, true); err != nil {
			t.Errorf("after %s: %v", what, err)
		}
		if err := rollback.CheckLastObjects(t.Context(), c, right, false); (err == nil) != (key == pack) {
			t.Errorf("after %s, if the stamp may have gone astray: %v", what, err)
		}
	}
	g := guard(t, at, old)
	if err := g.Admit(t.Context()); !errors.Is(err, rollback.ErrMismatch) {
		t.Errorf("the snapshot: %v", err)
	}
}

func TestASnapshotStaysOldAndItsEvidenceStaysUntilAMarkerHasFollowed(t *testing.T) {
	t.Parallel()
	at, c, bucket := founded(t, table.FormatGuarded)
	g := guard(t, at, bucket)
	must(t, g.Admit(t.Context()))
	old, pack := snapshot(t, bucket), table.PackPrefix+table.Position{Epoch: 1}.String()+"-node-1"
	must(t, bucket.Put(t.Context(), pack, nil))
	record := &table.Record{Version: 1, Kind: table.Append, Writes: []table.Write{{File: table.File{Object: pack}}}}
	_, _, err := c.Swap(t.Context(), &table.Swap{View: 1, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1, Versions: []table.Version{{Table: 1, Record: record}}})
	must(t, err)
	must(t, rollback.AwaitDeletable(t.Context(), c, []string{"garbage"}))

	later := afterEpochs{c}
	if err := rollback.CheckLastObjects(t.Context(), later, old, true); !errors.Is(err, store.ErrWrongStore) {
		t.Errorf("the snapshot, once the pack's epoch has closed: %v", err)
	}
	if rollback.AwaitDeletable(t.Context(), later, []string{"garbage"}) == nil {
		t.Error("what tells the stores apart may be deleted")
	}
	g.Tend(t.Context())
	must(t, rollback.AwaitDeletable(t.Context(), later, []string{pack}))
}

func TestWithoutMarkersGarbageGoesButEvidenceStays(t *testing.T) {
	t.Parallel()
	at, c, bucket := founded(t, table.FormatGuarded)
	g := guard(t, at, bucket)
	must(t, g.Admit(t.Context()))
	pack, part := table.PackPrefix+table.Position{Epoch: 1}.String()+"-node-1", table.NewPartKey(1, 1)
	writes := []table.Write{{File: table.File{Object: pack}}, {Name: table.Name{Kind: table.ByPart}, File: table.File{Object: part}}}
	record := &table.Record{Version: 1, Kind: table.Append, Writes: writes}
	_, _, err := c.Swap(t.Context(), &table.Swap{View: 1, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1, Versions: []table.Version{{Table: 1, Record: record}}})
	must(t, err)
	garbage := []string{table.NewPartKey(1, 1), stamped(table.StampPrefix, 1, 1), stamped(table.PackPrefix, 1, 1)}
	all := append([]string{pack, part, table.SpareKey(part), stamped(table.StampPrefix, 1, c.SwapSeen()), stamped(table.PackPrefix, 1, c.SwapSeen())}, garbage...)
	expect := func(c rollback.SwapReader, want []string) {
		if got, err := rollback.Deletable(t.Context(), afterEpochs{c}, all); err == nil || !slices.Equal(got, want) {
			t.Errorf("got %q and %v, want %q and an error", got, err, want)
		}
	}
	var both sync.WaitGroup
	both.Go(func() { expect(c, garbage) })
	both.Go(func() { expect(withPackStores{c}, garbage[:1]) })
	both.Wait()
	g.Tend(t.Context())
	if got, err := rollback.Deletable(t.Context(), afterEpochs{c}, all); err != nil || !slices.Equal(got, all) {
		t.Errorf("after a marker: got %q and %v", got, err)
	}
}

type withPackStores struct{ rollback.SwapReader }

func (c withPackStores) LastSwap(ctx context.Context) (catalog.LastSwap, error) {
	last, err := c.SwapReader.LastSwap(ctx)
	last.PackStores = true
	return last, err
}

type afterEpochs struct{ rollback.SwapReader }

func (c afterEpochs) LastSwap(ctx context.Context) (catalog.LastSwap, error) {
	last, err := c.SwapReader.LastSwap(ctx)
	last.Epoch += 100
	return last, err
}

func TestAStoreThatLacksTheLastManifestOrPartAndItsSpareIsOld(t *testing.T) {
	t.Parallel()
	manifest, part := table.NewObjectKey(1, "manifests", 1, "manifest"), table.NewPartKey(1, 1)
	for object, record := range map[string]*table.Record{
		manifest: {Version: 1, Kind: table.Checkpoint, Change: table.Change{Kind: table.Checkpoint, Manifest: manifest}},
		part:     {Version: 1, Kind: table.Append, Writes: []table.Write{{}, {Name: table.Name{Kind: table.ByPart}, File: table.File{Object: part}}, {}}},
	} {
		at, c, bucket := founded(t, table.FormatGuarded)
		must(t, guard(t, at, bucket).Admit(t.Context()))
		swap := &table.Swap{View: 1, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1, Versions: []table.Version{{Table: 1, Record: record}}}
		_, _, err := c.Swap(t.Context(), swap)
		must(t, err)
		for key, want := range map[string]error{object: nil, table.SpareKey(object): nil, table.ErasedKey(1): nil, "neither": store.ErrWrongStore} {
			s := snapshot(t, bucket)
			must(t, s.Put(t.Context(), key, nil))
			if err := rollback.CheckLastObjects(t.Context(), c, s, false); !errors.Is(err, want) {
				t.Errorf("with %s: got %v, want %v", key, err, want)
			}
		}
	}
}
