package consume

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// start says where a log begins, once rows have expired. All rows before position have gone. Each partition starts where its own
// records before that end, so a consumer that had read them all is not told that it has missed some.
type start struct {
	position int64
	ends     table.Ends

	expiredAt uint64
	made      time.Time // zero while it is being worked out
	err       error
}

// offset is below any jump that follows the partition's last expired record. Spark would take a start beyond its position for a loss.
func (s *start) offset(jumps table.Jumps, partition int32) int64 {
	if end := s.ends.Positions[partition]; end > 0 {
		return jumps.Offset(end-1) + 1
	}
	return 0
}

// knownStart begins to work the start out, unless it is known as of the view's last expiry.
func (l *log) knownStart(client limit.Client) *start {
	if s := l.start; s != nil {
		lapsed := s.err != nil && time.Since(s.made) > failureLife
		if s.made.IsZero() || s.expiredAt >= l.view.expiredAt && !lapsed {
			return s
		}
	}
	s := &start{expiredAt: l.view.expiredAt}
	l.start = s
	go func(found start) {
		ctx, cancel := context.WithTimeout(limit.WithRequest(l.ctx, client, nil), buildWait)
		defer cancel()
		found.err = l.read(ctx, func(src *source) error { return src.findStart(ctx, &found) })
		found.made = time.Now()
		l.mu.Lock()
		defer l.mu.Unlock()
		*s = found
		l.wake(table.AllPartitions)
	}(*s)
	return s
}

func (s *source) findStart(ctx context.Context, found *start) error {
	v := viewOf(&s.Snapshot, s.manifest)
	if *found = (start{expiredAt: max(found.expiredAt, v.expiredAt)}); v.expiredBelow == 0 {
		return nil
	}
	live, err := s.firstRowLeft(ctx, v.expiredAt)
	if err != nil {
		return err
	}
	r, err := first(s.fromRow(ctx, live-1))
	if err != nil {
		return err
	}
	found.position = r.Position()
	if found.ends, err = s.endsBefore(ctx, &r, &v.ends); err != nil {
		return err
	}
	for w := range r.Placed() {
		gone := int64(live - w.FirstRow)
		if gone <= 0 {
			break
		} else if found.position = w.EndPosition(); gone < w.Rows {
			found.position = w.Position + max(gone-w.ExtraLines, 0)
		}
		for partition := range w.Partitions(s.Root.Keyed).All {
			found.ends.Positions[partition] = found.position
		}
	}
	return nil
}

// first takes records of which there is at least one.
func first(records func(yield func(table.Record, error) bool)) (table.Record, error) {
	for r, err := range records {
		return r, err
	}
	return table.Record{}, table.ErrMalformed
}

// firstRowLeft returns the id of the first row that an expiry left, or else the one after the last that has expired.
// The rows beyond that may all be deleted or superseded, which puts no consumer out of range.
func (s *source) firstRowLeft(ctx context.Context, expiry uint64) (table.RowID, error) {
	if expiry <= s.manifest.Trimmed {
		return 0, nil // The log starts where the history does.
	}
	expiries := slices.DeleteFunc(slices.Clone(s.Tail), func(r table.Record) bool { return r.Kind != table.Expire })
	recent, err := s.Scanner.Removals(ctx, s.ID, expiries)
	if err != nil {
		return 0, err
	}
	most := s.manifest.ExpiredEnd(recent)
	removed, err := s.Scanner.Removed(ctx, &s.Snapshot, s.manifest, expiry)
	for i := 0; i <= len(s.manifest.Files) && err == nil; i++ {
		stored := table.RowRange(s.manifest.Head.NextRow, s.Head.NextRow)
		if i < len(s.manifest.Files) {
			stored, err = s.Scanner.RowIDs(ctx, &s.manifest.Files[i])
		}
		if left := stored.Without(removed.Within(stored.Bounds())); !left.IsEmpty() {
			return min(left.At(0), most), err
		}
	}
	return most, err
}

// endsBefore returns the ends of the versions before r, given those at the head. It reads back until it has met every partition
// that has gone on since, and at most to the start of r's segment.
func (s *source) endsBefore(ctx context.Context, r *table.Record, newest *table.Ends) (table.Ends, error) {
	floor, earlier, later := s.manifest.EndsAround(r.Version)
	ends, position := *cmp.Or(later, newest), r.Position()
	var missing table.PartitionSet
	for partition, end := range ends.Positions {
		if end > position {
			missing |= 1 << partition
		}
	}
	through := r.Version - 1
	for step := uint64(64); missing != 0 && through > floor; step *= 2 {
		after := through - min(step, through-floor)
		part := table.Ends{Through: after}
		for r, err := range s.Archive.History(ctx, s.Snapshot, after) {
			if limit.Yield(ctx); err != nil {
				return ends, err
			}
			position = min(position, r.Position())
			if part.Add(&r, s.Root.Keyed); r.Version == through {
				break
			}
		}
		for partition := range missing.All {
			if end := part.Positions[partition]; end > 0 {
				ends.Positions[partition], missing = end, missing&^(1<<partition)
			}
		}
		through = after
	}
	if earlier == nil {
		earlier = new(table.Ends)
		earlier.Skip(through, position)
	}
	for partition := range missing.All {
		ends.Positions[partition] = earlier.Positions[partition]
	}
	return ends, nil
}
