package consume

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// This file finds the offset that a batch had when it landed, for a producer that repeats it.

// OffsetOf reads up to maxWritesToRename in search of a rename that has surely renumbered a write. Otherwise it reads only
// nearbyWrites, for one that was under way when the write landed, or that an earlier release has made.
const maxWritesToRename, nearbyWrites = 1_000_000, 10_000

// Read is the catalog's.
func (all *Logs) Read(ctx context.Context, name string, after uint64) (table.Snapshot, error) {
	return all.config.Catalog.Read(ctx, name, after)
}

// OffsetOf returns the first offset of the write that has a name in a version, under the name that its table had then.
// The snapshot's tail must reach back to that version. It returns Unknown if there is no such write, or the history can no longer tell.
func (all *Logs) OffsetOf(ctx context.Context, snap *table.Snapshot, version uint64, name table.Name) (int64, error) {
	jumps, position, read := snap.Root.Jumps, int64(Unknown), 0
	for r, err := range all.config.Archive.History(ctx, *snap, version-1) {
		if limit.Yield(ctx); errors.Is(err, table.ErrExpired) {
			return Unknown, nil
		} else if err != nil {
			return Unknown, err
		} else if r.Version == version {
			position = positionIn(&r, name)
		}
		renamed := r.Kind == table.RenameTable || r.Kind == table.UndropTable
		switch read += len(r.Writes); {
		case position == Unknown || read > maxWritesToRename:
			return Unknown, nil
		case renamed && r.Change.Renumbering != nil:
			return r.Change.Renumbering.Former.Offset(position), nil
		case jumps.Offset(0) == 0, read > nearbyWrites && jumps.Offset(position) >= jumps.Arrived():
			return jumps.Offset(position), nil
		}
	}
	if position == Unknown {
		return Unknown, nil
	}
	return jumps.Offset(position), nil
}

func positionIn(r *table.Record, name table.Name) int64 {
	for w := range r.Placed() {
		if w.Name == name {
			return w.Position
		}
	}
	return Unknown
}
