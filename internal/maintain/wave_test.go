package maintain

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

func TestQuietTablesAreNotAllArchivedAtOnceWhenRoomGetsShort(t *testing.T) {
	if err := warmUp(); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		const tables = 4600 // which lets tails age four times more slowly
		var short atomic.Bool
		c := newInstant(tables)
		m := New(Config{Node: c, Catalog: c, Store: c, Archive: archive.New(c), Compactor: c, RoomUsed: func() float64 {
			if short.Load() {
				return tight
			}
			return 0
		}})
		go m.Run(t.Context())
		time.Sleep(time.Minute)
		for id := table.ID(1); id <= tables; id++ {
			m.Notice(id, 1, 1000)
			c.write(id, "k", table.PackPrefixOf(c.Epoch()))
		}
		archived := func() (n int) {
			c.mu.Lock()
			defer c.mu.Unlock()
			for i := range c.tables {
				if c.tables[i].Root.Manifest != "" {
					n++
				}
			}
			return n
		}
		if time.Sleep(5 * time.Minute); archived() != 0 {
			t.Fatal("the tails did not wait")
		}
		short.Store(true)
		most := 0
		for range 12 {
			before := archived()
			time.Sleep(10 * time.Second)
			most = max(most, archived()-before)
		}
		t.Logf("at most %d checkpoints in 10 s, and %d in two minutes", most, archived())
		if most > tables/7 || archived() != tables {
			t.Error("they came at once, or too late")
		}
	})
}
