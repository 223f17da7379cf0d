package remove

import (
	"context"
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

const (
	// firstHold is for how long a removal first asks the holder to keep new rows back, should it be sent
	// back. The hold ends when the removal lands, so this is mostly what a node that dies then costs the table's writers.
	firstHold = time.Second
	// Writers wait for what a delete searches during a hold. So it first searches on without one, until a
	// round takes less than briefRound, or it is clear that the rounds do not get shorter.
	briefRound, maxRounds = 100 * time.Millisecond, 4
)

// holdFor returns the hold that an attempt asks for. It doubles, since the one before was too short.
func holdFor(attempt int) time.Duration { return min(firstHold<<max(attempt-2, 0), commit.MaxHold) }

// closeIn brings a delete's rows nearly up to date before its first attempt.
func (r *Remover) closeIn(ctx context.Context, tableName string, found scan.Found, where []string, t *tombstones, e *commit.Entry) (_ scan.Found, err error) {
	for range maxRounds {
		began := time.Now()
		if found, err = r.catchUp(ctx, tableName, found, where, t, e); err != nil || time.Since(began) < briefRound {
			break
		}
	}
	return found, err
}

// catchUp brings a removal's rows up to the newest version, and its tombstones with them.
func (r *Remover) catchUp(ctx context.Context, tableName string, old scan.Found, where []string, t *tombstones, e *commit.Entry) (scan.Found, error) {
	found, err := r.findSince(ctx, tableName, old, where, t)
	if err != nil || found.Watch.IsOver() {
		return found, err
	}
	return found, r.prepare(ctx, tableName, found, t, e, false)
}

// findSince returns the rows that a removal is to take now. With conditions, that includes the new rows which match them.
func (r *Remover) findSince(ctx context.Context, tableName string, old scan.Found, where []string, t *tombstones) (scan.Found, error) {
	switch {
	case old.Watch != nil:
		return r.Scanner.FindWrites(ctx, tableName, old)
	case where == nil && t != nil:
		t.Noted = nil // Its rows only become fewer from now on.
		return r.Scanner.FindUnwritten(ctx, tableName, old, t.ids)
	case where == nil:
		return r.Scanner.Refresh(ctx, tableName, old)
	}
	found, err := r.Scanner.FindNewer(ctx, tableName, old, where)
	if errors.Is(err, scan.ErrAltered) {
		return old, nil // The holder will refuse it, or else knows that an earlier attempt has landed.
	}
	if _, end := found.Rows.Bounds(); err == nil && end > old.NextRow {
		// This node may have been paused, and a delete that its client has given up must not take rows written since.
		if err = ctx.Err(); err != nil || table.StartOf(ctx).TooLongBefore(found.Epoch) {
			err = errors.Join(table.ErrTooLate, err)
		}
	}
	return found, err
}

// conflicts reports whether an engine's commit must be refused, now that only some of the rows that it asked to
// remove are left. An update needs them all. A delete does without those that were deleted or have expired. But an updated
// row lives on under a new id, and only the engine knows whether its statement means that one too.
func (r *Remover) conflicts(ctx context.Context, tableName string, kind table.Kind, asked table.RowSet, left scan.Found) (bool, error) {
	switch {
	case left.Watch.IsOver():
		return true, nil
	case left.Rows.Len() == asked.Len():
		return false, nil
	case kind == table.Delete:
		return r.Scanner.Replaced(ctx, left.Table, tableName, asked.Without(left.Rows))
	}
	return kind == table.Update, nil
}
