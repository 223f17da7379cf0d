package admission

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// A table whose tail is long may take only so many writes a second through this node. Each write keeps one of the table's places for
// a fixed time, and tokens take turns for them. Those that wait count as in progress, so Gate soon refuses the excess before it is read.

// placeKept is about how long a write keeps its place. The table may have a burst of as many writes as it is allowed in that time.
const placeKept = 100 * time.Millisecond

var errLongTail = busy("this table's checkpoints are not keeping up with its writes")

// longTails has the tables that are slowed, by their names.
type longTails struct {
	mu     sync.RWMutex
	tables map[string]slowed
}

type slowed struct {
	places *limit.Limit
	kept   time.Duration
}

// SlowTables takes all the tables whose tails are long, each with how many writes a second this node may take for it.
func (a *Account) SlowTables(perSecond map[string]uint32) {
	l := &a.longTails
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.tables)+len(perSecond) == 0 {
		return
	}
	next := make(map[string]slowed, len(perSecond))
	for name, rate := range perSecond {
		t := l.tables[name]
		if t.places == nil {
			t.places = limit.New(1, placeWait, errLongTail)
		}
		places := max(int64(float64(rate)*placeKept.Seconds()), 1)
		t.places.SetSize(places, 0)
		t.kept = time.Duration(places) * time.Second / time.Duration(max(rate, 1))
		next[name] = t
	}
	for name, t := range l.tables {
		if _, stays := next[name]; !stays {
			t.places.SetSize(math.MaxInt32, 0) // for those who wait
		}
	}
	l.tables = next
}

// await returns when it is c's turn to lengthen its table's tail.
func (l *longTails) await(ctx context.Context, c limit.Client) error {
	l.mu.RLock()
	t, isLong := l.tables[c.Table]
	l.mu.RUnlock()
	if !isLong {
		return nil
	}
	release, err := t.places.TakeFor(ctx, c, 1)
	if err == nil {
		time.AfterFunc(t.kept, release)
	}
	return err
}
