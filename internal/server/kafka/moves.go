package kafka

import (
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// A batch of Debezium's may need a delete that another partition brings (framed/moves.go). It is refused for its producer to retry.
// But two batches may each have the delete that the other needs. So a node gives up after a time, and those events become rejects.

const (
	movePatience = 30 * time.Second
	// moveRest is for how long a table's batches then don't wait. One statement that updates many keys makes many such pairs.
	moveRest = 10 * movePatience

	moveWaitsBytes, moveWaitBytes = 1 << 20, 256
)

var errAwaitsDelete = fmt.Errorf("%w: the batch updates a primary key, and needs the old key's delete from another partition", table.ErrBusy)

// moveWaits has when each wait began. Under an empty place it has when the node last gave one up for that table.
type moveWaits struct{ times *lru.Cache[move, time.Time] }

type move struct{ table, place string }

func newMoveWaits() moveWaits {
	return moveWaits{lru.New[move, time.Time](lru.Config{Bytes: moveWaitsBytes, MaxIdle: moveRest})}
}

// await returns errAwaitsDelete for as long as a batch should wait for m's delete.
func (w moveWaits) await(m move, now time.Time) error {
	if gaveUp, ok := w.times.Get(move{table: m.table}); ok && now.Sub(gaveUp) < moveRest {
		return nil
	}
	began, ok := w.times.Get(m)
	if !ok {
		w.times.Add(m, now, moveWaitBytes)
	} else if now.Sub(began) >= movePatience {
		w.times.Add(move{table: m.table}, now, moveWaitBytes)
		return nil
	}
	return errAwaitsDelete
}
