package maintain

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

type unreadableTails struct{ *instant }

func (unreadableTails) ReadID(context.Context, table.ID, uint64) (table.Snapshot, error) {
	return table.Snapshot{}, table.ErrUnavailable
}

func TestAPackIsKeptWhileATailThatMayReferToItCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, pack := newInstant(1), table.PackPrefixOf(1)+"a"
		_ = c.Put(t.Context(), pack, nil)
		c.write(1, "key", pack)
		gc, failed := newCollector(c.maintainer()), false
		gc.Catalog = unreadableTails{c}
		for range 2 * (DefaultLimits.TailEpochs + PackGraceEpochs) {
			failed = gc.step(t.Context()) != nil || failed
			time.Sleep(table.EpochLength)
		}
		if _, err := c.Get(t.Context(), pack, 0, 0); err != nil || !failed {
			t.Errorf("reading the pack gives %v, and a failure was reported: %v", err, failed)
		}
	})
}

func TestAPartIsKeptWhileItsTableHasNoCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, landed, orphan := newInstant(1), table.NewPartKey(1, 1), table.NewPartKey(1, 1)
		_ = c.Put(t.Context(), landed, nil)
		_ = c.Put(t.Context(), orphan, nil)
		c.write(1, "key", landed)
		gc := newCollector(c.maintainer())
		for range 2 * DefaultLimits.GraceEpochs {
			_ = gc.step(t.Context())
			time.Sleep(table.EpochLength)
		}
		if _, err := c.Get(t.Context(), landed, 0, 0); err != nil {
			t.Errorf("the rows of a version are gone: %v", err)
		}
		if _, err := c.Get(t.Context(), orphan, 0, 0); err == nil {
			t.Error("a part that never landed is still there")
		}
	})
}

func (c *instant) Untrimmed(ctx context.Context, id table.ID) ([]table.Record, error) {
	snap, err := c.ReadID(ctx, id, 0)
	return snap.Tail, err
}

func (maintainerLink) Untrimmed(context.Context, table.ID) ([]table.Record, error) {
	return nil, errors.ErrUnsupported // No root is unreadable in that world.
}

func (*distant) Untrimmed(context.Context, table.ID) ([]table.Record, error) {
	return nil, errors.ErrUnsupported
}

// unreadableRoot is a catalog whose copy of table 1 is damaged.
type unreadableRoot struct {
	*instant
	recordsToo bool
}

func (c unreadableRoot) Heads(ctx context.Context, ids []table.ID) ([]table.Snapshot, error) {
	all, _ := c.instant.Heads(ctx, slices.Clone(ids[1:]))
	return all, &catalog.UnreadableTables{IDs: ids[:1]}
}

func (c unreadableRoot) ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error) {
	if id == 1 {
		return table.Snapshot{}, catalog.ErrUnreadable
	}
	return c.instant.ReadID(ctx, id, after)
}

func (c unreadableRoot) Untrimmed(ctx context.Context, id table.ID) ([]table.Record, error) {
	if c.recordsToo {
		return nil, catalog.ErrUnreadable
	}
	return c.instant.Untrimmed(ctx, id)
}

func TestAnUnreadableTableKeepsItsObjectsAndNoOtherGarbage(t *testing.T) {
	for _, recordsToo := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, needed := newInstant(2), table.PackPrefixOf(1)+"needed"
			kept := map[string]bool{
				needed: true, table.NewPartKey(1, 1): true,
				table.PackPrefixOf(1) + "garbage": recordsToo, table.NewPartKey(2, 1): false,
			}
			for key := range kept {
				_ = c.Put(t.Context(), key, nil)
			}
			c.write(1, "key", needed)
			gc := newCollector(c.maintainer())
			gc.Catalog = unreadableRoot{c, recordsToo}
			for range 2 * DefaultLimits.GraceEpochs {
				_ = gc.step(t.Context())
				time.Sleep(table.EpochLength)
			}
			for key, want := range kept {
				if _, err := c.Get(t.Context(), key, 0, 0); (err == nil) != want {
					t.Errorf("with unreadable records %v, reading %s gives %v", recordsToo, key, err)
				}
			}
		})
	}
}

// guarded is a cluster at a format that has the version log.
type guarded struct{ *instant }

func (g guarded) Standing() (*member.View, table.Incarnation, bool) {
	view, self, active := g.instant.Standing()
	view.Format = table.FormatGuarded
	return view, self, active
}

func TestATailThatOutlivesItsLogIsSavedOnceAndKeptUntilACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(1)
		c.tables[0].Root = table.NewRoot("t", table.Schema{{Name: "id", Type: table.Type{Primitive: table.Long}}})
		c.write(1, "key", table.PackPrefixOf(1)+"a")
		gc := newCollector(c.maintainer())
		gc.Node = guarded{c}
		collect := func() (tails []string) {
			for range 2 * DefaultLimits.GraceEpochs {
				_ = gc.step(t.Context())
				time.Sleep(table.EpochLength)
			}
			for o := range c.List(t.Context(), table.Prefix(1)+"tails/", "") {
				tails = append(tails, o.Key)
			}
			return tails
		}
		tails := collect()
		if len(tails) != 1 {
			t.Fatalf("the store has %v", tails)
		}
		body, _ := c.Get(t.Context(), tails[0], 0, -1)
		if log, err := table.ParseLog(body); err != nil || len(log.Entries) != 2 || log.Entries[0].FirstRoot == nil {
			t.Errorf("it has saved %+v, %v", log, err)
		}
		key, err := gc.Archive.Save(t.Context(), &archive.Manifest{Through: 1, Head: c.tables[0].Head}, func() string { return table.NewObjectKey(1, "manifests", 1, "manifest") })
		if _, refused := c.Change(t.Context(), 1, table.Change{Kind: table.Checkpoint, Manifest: key, Through: 1}, 0); err != nil || refused != nil {
			t.Fatal(err, refused)
		}
		if tails := collect(); tails != nil {
			t.Errorf("after a checkpoint the store has %v", tails)
		}
	})
}

// full takes no object.
type full struct{ store.Store }

func (full) Put(context.Context, string, []byte) error { return store.ErrFull }

func TestAFullStoreKeepsTheLogOfATailThatItCannotSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(1)
		garbage := table.PackPrefixOf(1) + "a"
		time.Sleep(2 * table.EpochLength)
		c.write(1, "key", table.PackPrefixOf(c.Epoch())+"a")
		c.tables[0].Tail[0].Epoch = c.Epoch()
		log := table.StampPrefix + table.Position{Epoch: c.Epoch()}.String()
		_, _ = c.Memory.Put(t.Context(), garbage, nil), c.Memory.Put(t.Context(), log, nil)
		gc := newCollector(c.maintainer())
		gc.Node = guarded{c}
		left := func(s store.Store) (keys []string) {
			gc.jobs.Wait()
			gc.Store = s
			for range 2 * DefaultLimits.GraceEpochs {
				_ = gc.step(t.Context())
				time.Sleep(table.EpochLength)
			}
			return slices.DeleteFunc([]string{garbage, log}, func(key string) bool {
				_, err := c.Get(t.Context(), key, 0, -1)
				return err != nil
			})
		}
		roomy := gc.Store
		if keys := left(full{roomy}); !slices.Equal(keys, []string{log}) {
			t.Errorf("the full store has %v", keys)
		}
		if keys := left(roomy); len(keys) > 0 {
			t.Errorf("once the tail is saved, it has %v", keys)
		}
	})
}

func TestAnUnreadableTableWithAForeseenVersionKeepsNoOtherPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, garbage := newInstant(2), table.PackPrefixOf(1)+"garbage"
		_ = c.Put(t.Context(), garbage, nil)
		c.write(1, "key", table.PackPrefixOf(1)+"needed")
		gc := newCollector(c.maintainer())
		gc.Catalog, gc.Node = foreseenAndUnreadable{unreadableRoot{instant: c}}, guarded{c}
		for range 2 * DefaultLimits.GraceEpochs {
			_ = gc.step(t.Context())
			time.Sleep(table.EpochLength)
		}
		if _, err := c.Get(t.Context(), garbage, 0, 0); err == nil {
			t.Error("it does")
		}
	})
}

type foreseenAndUnreadable struct{ unreadableRoot }

func (c foreseenAndUnreadable) Untrimmed(ctx context.Context, id table.ID) ([]table.Record, error) {
	records, err := c.unreadableRoot.Untrimmed(ctx, id)
	records = slices.Clone(records)
	records[0].Anchor = 1
	return records, err
}
