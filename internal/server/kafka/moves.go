package kafka

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// A batch of Debezium's may need a delete that another partition brings (framed/moves.go). It is refused for its producer to retry.
// Two batches may each have the delete that the other needs. So a refused batch leaves here the rows that its awaited deletes will take,
// and one node leads all partitions of such a topic. If a delete never comes, the node gives up, and its creation becomes a reject.

const (
	// movePatience counts the time in which a batch is sent again and again, and nothing brings its delete nearer.
	// A row that is handed over does that, and so does a batch of the table that begins no later in the source's log.
	movePatience = 30 * time.Second
	// moveStep is the most that counts between two tries, since the producer or the store may have been away.
	moveStep = 5 * time.Second
	// moveRest is for how long a table's batches then don't wait, since many more deletes may be missing.
	moveRest = 10 * movePatience

	moveWaitsBytes, moveWaitBytes = 8 << 20, 256
	handedOverBytes               = 64 << 20
)

var errAwaitsDelete = fmt.Errorf("%w: the batch updates a primary key, and needs the old key's delete from another partition", table.ErrBusy)

type moveWaits struct {
	waits            *lru.Cache[move, *moveWait]
	rows             *lru.Cache[move, framed.OldRow]
	gaveUp, handedAt *lru.Cache[string, time.Time] // by table
	rearmost         *lru.Cache[string, passage]   // by table: of the batches that have gone on to land in about the last moveStep
}

// passage is when a batch that begins at a place in the source's log was let through.
type passage struct {
	place table.Source
	at    time.Time
}

// move has its table's generation, since fields go by their columns' names.
type move struct {
	table      string
	generation uint64
	place      table.Source
}

type moveWait struct {
	fields     []string
	handedOver atomic.Bool

	mu     sync.Mutex
	tried  time.Time
	waited time.Duration
}

// try returns how long the batch has waited in vain.
func (w *moveWait) try(now, progress time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waited, w.tried = min(w.waited+min(now.Sub(w.tried), moveStep), now.Sub(progress)), now
	return w.waited
}

func newMoveWaits() moveWaits {
	small := lru.Config{Bytes: moveWaitsBytes, MaxIdle: moveRest}
	return moveWaits{
		waits: lru.New[move, *moveWait](small), gaveUp: lru.New[string, time.Time](small), handedAt: lru.New[string, time.Time](small),
		rearmost: lru.New[string, passage](small),
		rows:     lru.New[move, framed.OldRow](lru.Config{Bytes: handedOverBytes, MaxIdle: movePatience, Sweeps: true}),
	}
}

// await returns the row that m's delete will take, or errAwaitsDelete for as long as a batch should wait for that.
func (w moveWaits) await(m move, fields []string, now time.Time) (row framed.OldRow, _ error) {
	if row, ok := w.rows.Get(m); ok {
		return row, nil
	}
	if gaveUp, ok := w.gaveUp.Get(m.table); ok && now.Sub(gaveUp) < moveRest {
		return row, nil
	}
	wait, waits := w.waits.Get(m)
	if !waits {
		size := moveWaitBytes
		for _, name := range fields {
			size += moveWaitBytes/8 + len(name)
		}
		w.waits.Add(m, &moveWait{tried: now, fields: fields}, int64(size))
	} else if wait.try(now, w.progress(m)) >= movePatience {
		w.gaveUp.Add(m.table, now, moveWaitBytes)
		return row, nil
	}
	return row, errAwaitsDelete
}

// progress returns when something last brought m's delete nearer, or the zero time.
func (w moveWaits) progress(m move) time.Time {
	handedAt, _ := w.handedAt.Get(m.table)
	if last, ok := w.rearmost.Get(m.table); ok && last.place <= m.place && last.at.After(handedAt) {
		return last.at
	}
	return handedAt
}

// pass notes a batch that waits for nothing. Its place may be empty.
func (w moveWaits) pass(name string, place table.Source, now time.Time) {
	last, ok := w.rearmost.Get(name)
	if isRearmost := !ok || place <= last.place || now.Sub(last.at) > moveStep; isRearmost && place != "" {
		w.rearmost.Add(name, passage{place, now}, moveWaitBytes)
	}
}

// awaited returns the fields that a batch waits for, if one does.
func (w moveWaits) awaited(m move) []string {
	if wait, waits := w.waits.Get(m); waits {
		return wait.fields
	}
	return nil
}

// handOver counts as progress only once for each wait, so rows that find no room can't keep a batch waiting for ever.
func (w moveWaits) handOver(m move, row framed.OldRow, now time.Time) {
	w.rows.Add(m, row, moveWaitBytes+row.Size())
	if wait, waits := w.waits.Get(m); waits && wait.handedOver.CompareAndSwap(false, true) {
		w.handedAt.Add(m.table, now, moveWaitBytes)
	}
}
