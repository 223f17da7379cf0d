package maintain

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// counting is an instant cluster that can tell which tables have moved, and counts the heads that are read.
type counting struct {
	*instant
	heads atomic.Int64
}

func (c *counting) Heads(ctx context.Context, ids []table.ID) ([]table.Snapshot, error) {
	c.heads.Add(int64(len(ids)))
	return c.instant.Heads(ctx, ids)
}

func (c *counting) Moved(_ context.Context, tables []table.TailAfter) (moved []table.ID, _ table.Epoch, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range tables {
		if c.tables[t.Table-1].Head.Version > t.Version {
			moved = append(moved, t.Table)
		}
	}
	return moved, c.Epoch(), nil
}

func TestIdleTablesAreSeldomReadAndOneThatWakesKeepsItsPackUntilItsCheckpoint(t *testing.T) {
	if err := warmUp(); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		const tables, epochs, waking = 10_000, 4, 20
		c := &counting{instant: newInstant(tables)}
		m := New(Config{Node: c, Catalog: c, Store: c, Archive: archive.New(c), Compactor: c, Moved: c.Moved})
		go m.Run(t.Context())
		time.Sleep(2 * table.EpochLength)
		c.heads.Store(0)
		if time.Sleep(epochs * table.EpochLength); c.heads.Load() > epochs*2*rereadTables {
			t.Errorf("%d heads of idle tables were read in %d epochs", c.heads.Load(), epochs)
		}

		oldest := c.Epoch() - table.OpenEpochs + 1
		pack := func(id table.ID) string { return fmt.Sprint(table.PackPrefixOf(oldest), id) }
		for id := table.ID(1); id <= waking; id++ { // Their owner gets no notice.
			_ = c.Put(t.Context(), pack(id), []byte{1})
			c.write(id, "key", pack(id))
		}
		for age, last := table.Epoch(0), m.tailEpochs()+2*maxSlowdown; age <= last; age++ {
			time.Sleep(table.EpochLength)
			for id := table.ID(1); id <= waking; id++ {
				_, missing := c.Get(t.Context(), pack(id), 0, -1)
				switch snap, _ := c.ReadID(t.Context(), id, 0); {
				case missing != nil && !settled(&snap):
					t.Fatalf("table %d has lost its pack", id)
				case settled(&snap) && age < 4*DefaultLimits.TailEpochs:
					t.Fatalf("table %d has had a checkpoint after only %d epochs", id, age)
				case missing == nil && age == last:
					t.Fatalf("the pack of table %d is still there", id)
				}
			}
		}
	})
}

func TestALargeCatalogLeavesSomeSlowdownUntilItsQuotaIsNear(t *testing.T) {
	for _, c := range []struct{ tables, size, used, want float64 }{
		{10_000, 0.3, 0.1, maxSlowdown}, {10_000, 1.2, 0.3, fairSlowdown}, {10_000, 3.6, 0.9, 1}, {2800, 1.2, 0.3, 2},
	} {
		m := New(Config{CatalogSize: func() float64 { return c.size }, RoomUsed: func() float64 { return c.used }})
		if m.lastID.Store(uint64(c.tables)); m.Slowdown() != c.want {
			t.Errorf("%+v: tails age %v times more slowly", c, m.Slowdown())
		}
	}
}

func TestTailsAgeSlowlyOnlyWithManyTablesALongDeadlineAndRoom(t *testing.T) {
	for name, c := range map[string]struct {
		tables     uint64
		deadline   time.Duration
		used, want float64
		sweeps     bool
	}{
		"many tables":      {100_000, DefaultEraseWithin, 0, maxSlowdown, false},
		"few tables":       {2000, DefaultEraseWithin, 0, 1, true},
		"a short deadline": {100_000, 4 * time.Hour, 0, 1, true},
		"little room":      {100_000, DefaultEraseWithin, 0.9, 1, false},
	} {
		m := New(Config{EraseWithin: c.deadline, RoomUsed: func() float64 { return c.used }})
		if m.lastID.Store(c.tables); m.Slowdown() != c.want || m.sweepsIn(shiftEpochs) != c.sweeps {
			t.Errorf("%s: tails age %v times more slowly, and sweeping is %v", name, m.Slowdown(), m.sweepsIn(shiftEpochs))
		}
	}
}
