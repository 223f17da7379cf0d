package consume

import (
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// startLife is how long fetches use a start if no expiry comes. It can also rise when a record before expired ones is deleted or erased.
const startLife = 10 * time.Second

// start has the position at which each partition of a log begins, once rows have expired. expired.go has the rule.
type start struct {
	expiredAt uint64
	asOf      uint64 // It is of this version or a later one.
	done      chan struct{}

	// The rest is set when done is closed.
	made      time.Time
	positions [table.MaxPartitions]int64
	// skipTo is a position below which the table has no record.
	skipTo int64
	err    error
}

// offset is below any jump that follows the partition's last expired record. Spark would take a start beyond its position for a loss.
//
// arrived is as in a Table. While a partition has lost only records from before its table had the name or the topic, it starts at 0.
// So a consumer that comes from the former table is not out of range.
func (s *start) offset(jumps table.Jumps, partition int32, arrived int64) int64 {
	if s.positions[partition] == 0 {
		return 0
	} else if offset := jumps.Offset(s.positions[partition]-1) + 1; offset > max(arrived, jumps.Arrived()) {
		return offset
	}
	return 0
}

// knownStart begins to work the start out, unless it is known as of the view's last expiry and of a version, or that work is under way.
func (l *log) knownStart(client limit.Client, version uint64) *start {
	if s := l.start; s != nil {
		age := time.Since(s.made)
		lapsed := age > startLife || s.err != nil && age > failureLife
		current := s.expiredAt >= l.view.expiredAt && s.asOf >= version && !lapsed
		if s.made.IsZero() || current {
			return s
		}
	}
	s := &start{expiredAt: l.view.expiredAt, asOf: l.view.Head.Version, done: make(chan struct{})}
	l.start = s
	go func(found start) {
		ctx, cancel := context.WithTimeout(limit.WithRequest(l.ctx, client, nil), buildWait)
		defer cancel()
		found.err = l.read(ctx, func(src *source) error { return src.findStart(ctx, &found) })
		l.mu.Lock()
		defer l.mu.Unlock()
		s.expiredAt, s.positions, s.skipTo, s.err, s.made = found.expiredAt, found.positions, found.skipTo, found.err, time.Now()
		close(s.done)
		l.wake(table.AllPartitions)
	}(*s)
	return s
}

// awaitStart returns a start that is at least as new as a view, and the view to which it belongs.
func (l *log) awaitStart(ctx context.Context, client limit.Client, v *view) (*start, *view, error) {
	for {
		l.mu.Lock()
		needed := min(v.thinnedAt, l.view.Head.Version) // Another node may have told a client the start that follows from that.
		s, now := l.knownStart(client, needed), l.view
		l.mu.Unlock()
		select {
		case <-s.done:
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
		l.mu.Lock()
		sameTable := l.view.ID == now.ID
		l.mu.Unlock()
		current := s.expiredAt >= v.expiredAt && s.asOf >= needed
		if isNew := current || now.ID != v.ID; sameTable && isNew {
			return s, now, s.err
		}
	}
}

func (s *source) findStart(ctx context.Context, found *start) error {
	e, err := s.expired(ctx, table.RowSet{})
	found.expiredAt, found.positions = max(found.expiredAt, viewOf(&s.Snapshot, s.manifest).expiredAt), e.Starts
	if err != nil || s.Head.Version == 0 {
		return err
	}
	records := s.Archive.History(ctx, s.Snapshot, s.manifest.Trimmed)
	if e.Below > 0 {
		records = s.fromRow(ctx, e.Below-1)
	}
	r, err := first(records)
	found.skipTo = r.Position()
	return err
}
