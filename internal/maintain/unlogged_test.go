package maintain

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAFullStoreKeepsWhatAnUnloggedWriteNeeds(t *testing.T) {
	// The table has a write, a checkpoint and another write. The second write's pack is in use, and these are garbage.
	old, recent, earlierManifest := table.PackPrefixOf(1)+"a", table.PackPrefixOf(9)+"log", table.NewObjectKey(1, "manifests", 1, "manifest")
	for name, c := range map[string]struct {
		firstUnlogged uint64
		anchor        int64
		kept          []string
	}{
		"the log lacks a foreseen write": {3, 1, []string{recent}},
		"it lacks the checkpoint too":    {2, 1, []string{old, recent, earlierManifest}},
		"it lacks an anchor":             {2, 0, nil},
		"it lacks nothing of this table": {0, 1, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, ofOther := newInstant(2), table.NewPartKey(2, 1)
			gc := newCollector(w.maintainer())
			w.write(1, "first", old)
			manifest := &archive.Manifest{Through: 1, Head: w.tables[0].Head}
			key, err := gc.Archive.Save(t.Context(), manifest, func() string { return table.NewObjectKey(1, "manifests", 2, "manifest") })
			if _, refused := w.Change(t.Context(), 1, table.Change{Kind: table.Checkpoint, Manifest: key, Through: 1}, 0); err != nil || refused != nil {
				t.Fatal(err, refused)
			}
			w.write(1, "second", table.PackPrefixOf(10)+"rows")
			w.tables[0].Tail[1].Anchor = c.anchor
			garbage := []string{old, recent, earlierManifest, ofOther}
			for _, key := range garbage {
				_ = w.Memory.Put(t.Context(), key, nil)
			}
			left := func() []string {
				for range 2 * DefaultLimits.GraceEpochs {
					_ = gc.step(t.Context())
					time.Sleep(table.EpochLength)
				}
				gc.jobs.Wait()
				return slices.DeleteFunc(slices.Clone(garbage), func(key string) bool {
					_, err := w.Get(t.Context(), key, 0, -1)
					return err != nil
				})
			}

			gc.Store, gc.AwaitLog = full{w}, func(context.Context) error { return table.ErrOutcomeUnknown }
			gc.FirstUnlogged = func(context.Context, table.ID) (uint64, error) { return c.firstUnlogged, nil }
			if keys := left(); !slices.Equal(keys, c.kept) {
				t.Errorf("%s, and the full store has %v", name, keys)
			}
			gc.Store, gc.AwaitLog = w, func(context.Context) error { return nil }
			if keys := left(); len(keys) > 0 {
				t.Errorf("%s, and once the log is whole the store has %v", name, keys)
			}
		})
	}
}

func TestAFullStoreGivesUpThePacksThatWereGarbageWhenTheLogWasWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newInstant(1)
		gc := newCollector(w.maintainer())
		gc.AwaitLog = func(context.Context) error { return nil }
		garbage, needed := table.PackPrefixOf(1)+"a", table.PackPrefixOf(gc.Node.Epoch())+"rows"
		for _, key := range []string{garbage, needed} {
			_ = w.Memory.Put(t.Context(), key, nil)
		}
		if err := gc.step(t.Context()); err != nil {
			t.Fatal(err)
		}
		gc.jobs.Wait()

		// Within that mark's grace, a checkpoint gets ahead of the log and the store fills.
		w.write(1, "first", needed)
		manifest := &archive.Manifest{Through: 1, Head: w.tables[0].Head}
		key, err := gc.Archive.Save(t.Context(), manifest, func() string { return table.NewObjectKey(1, "manifests", 2, "manifest") })
		if _, refused := w.Change(t.Context(), 1, table.Change{Kind: table.Checkpoint, Manifest: key, Through: 1}, 0); err != nil || refused != nil {
			t.Fatal(err, refused)
		}
		w.write(1, "second", needed+"-more")
		w.tables[0].Tail[1].Anchor = 1
		gc.Store, gc.AwaitLog = full{w}, func(context.Context) error { return table.ErrOutcomeUnknown }
		gc.FirstUnlogged = func(context.Context, table.ID) (uint64, error) { return 2, nil }
		for range DefaultLimits.GraceEpochs {
			time.Sleep(table.EpochLength)
			_ = gc.step(t.Context())
		}
		gc.jobs.Wait()
		for key, kept := range map[string]bool{garbage: false, needed: true} {
			if _, err := w.Get(t.Context(), key, 0, -1); (err == nil) != kept {
				t.Errorf("reading %s gives %v", key, err)
			}
		}
	})
}
