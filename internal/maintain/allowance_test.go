package maintain

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// spending runs 1,000 writes a second to 100 tables. It returns maintenance's requests a second after the first third of the time, and the longest tail at the end.
func spending(t *testing.T, budget, roomUsed float64, length time.Duration) (requests float64, longest int) {
	synctest.Test(t, func(t *testing.T) {
		c, pick := newInstant(100), harrowgate(100)
		m := New(Config{Node: c, Catalog: c, Store: c, Archive: archive.New(c), Compactor: c, PutBudget: budget, RoomUsed: func() float64 { return roomUsed }})
		go m.Run(t.Context())
		for second := range int(length.Seconds()) {
			if second == int(length.Seconds())/3 {
				c.puts.Store(0)
			}
			for i := range 1000 {
				id := pick()
				m.Notice(id, 1, 1000)
				c.write(id, fmt.Sprint(second, "-", i), table.PackPrefixOf(c.Epoch()))
			}
			time.Sleep(time.Second)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		for i := range c.tables {
			longest = max(longest, len(c.tables[i].Tail))
		}
		requests = float64(c.puts.Load()) / length.Seconds() * 3 / 2
	})
	return requests, longest
}

func TestCheckpointsLeaveMostOfASmallBudgetToPacks(t *testing.T) {
	if err := warmUp(); err != nil {
		t.Fatal(err)
	}
	const length = 5 * time.Minute
	usual, _ := spending(t, 0, 0, length)
	thrifty, longest := spending(t, 15, 0, length)
	crowded, _ := spending(t, 15, tight, length)
	t.Logf("PUTs a second: %.1f without a budget, %.1f with one of 15, and %.1f if the tails have no room; the longest tail has %d writes", usual, thrifty, crowded, longest)
	if usual < 5 || thrifty > 15.0/partsOfBudget || thrifty < 1 {
		t.Error("checkpoints don't keep to their allowance, or don't use it")
	}
	if crowded < usual*0.9 {
		t.Error("the budget comes before the room for tails")
	}
}

func TestATailWithoutAnAllowanceIsArchivedInTheEnd(t *testing.T) {
	m := New(Config{PutBudget: 1})
	limits := m.Limits.slowedBy(m.Slowdown())
	for _, tail := range []struct {
		writes int
		epochs float64
		due    bool
	}{{1, 49, false}, {1, 50, true}, {4000, 11, false}, {4000, 12, true}, {DefaultLimits.TailWrites, 0, true}} {
		if limits.exceeded(tail.writes, 0, tail.epochs) != tail.due {
			t.Errorf("%+v is not so", tail)
		}
	}
}
