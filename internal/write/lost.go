package write

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A former table that is erased or forgotten can't be asked whether it had a stream's write. That write may land elsewhere only on proof that it is new:
//
//   - The erased table has left its streams' ends behind, and this stream had not passed the write there.
//   - Or the stream has gone on in another table since the loss. The write is not in that table, so it is newer still.
//   - Or the stream began after the present table had got the name (kept_name.go).
//
// No clock is asked, since a record's timestamp may be anything (journal/r7-erased-streams-ends.md).

// errLost is final, since no later try could tell more.
var errLost = table.Invalidf("the batch may have landed in an earlier table of this name, which has been erased or forgotten since: " +
	"if it has not, send its records with a new producer")

// CheckNotLost is for a stream's write that Landing has not found. The stream began no earlier than the epoch since.
func (s *Service) CheckNotLost(ctx context.Context, w *Write, since table.Epoch) error {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	all, err := s.tenures(ctx, w)
	if err != nil {
		return err
	}
	lost, err := s.lastLoss(ctx, w, all, since)
	goneOn := lost == 0
	if err == nil && !goneOn {
		goneOn, err = s.hasGoneOn(ctx, w, all, lost)
	}
	if err == nil && !goneOn {
		goneOn, err = s.knowsOnlyItsTable(ctx, w, since)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // whatever it was, it is no fault of the write
	case goneOn:
		return nil
	}
	return errLost
}

// lastLoss returns the epoch in which the last table that may have had w, and can't be asked, gave up its name or topic. It is 0 if there is none.
func (s *Service) lastLoss(ctx context.Context, w *Write, all catalog.Tenures, since table.Epoch) (lost table.Epoch, _ error) {
	if f := all.Forgotten; !f.At.IsZero() && !f.Epoch.ClosedAt(since) {
		lost = f.Epoch
	}
	for id, released := range all.Tables {
		if id == 0 || id == w.Table || released.ClosedAt(since) {
			continue
		}
		if _, err := s.readID(ctx, id, catalog.NoTail); err == nil {
			continue
		} else if !errors.Is(err, ErrErased) {
			return 0, err
		}
		switch end, found, err := s.endOf(ctx, id, w.Name); {
		case errors.Is(err, archive.ErrEndUnknown), found && w.Name.Place().Before(end):
			lost = max(lost, released)
		case err != nil:
			return 0, err
		}
	}
	return lost, nil
}

// hasGoneOn reports whether w's stream has an end in some table that is certain to be from after the epoch lost.
func (s *Service) hasGoneOn(ctx context.Context, w *Write, all catalog.Tenures, lost table.Epoch) (bool, error) {
	// A restore's mark has the restore's own epoch, so under it every end must count.
	onlyRestored := lost == all.Forgotten.Epoch && !all.Evicted && w.Former.Forgotten.At.IsZero() && !all.Has(w.Table)
	// The notes have only the last time that a table gave up the name or the topic. So any but a newcomer may have had it before the loss too.
	isNewcomer := !all.Has(w.Table) && all.Forgotten.At.IsZero()
	later := []table.ID{w.Table}
	for id, released := range all.Tables {
		if id != w.Table && released > lost {
			later = append(later, id)
		}
	}
	for _, id := range later {
		t, err := s.readID(ctx, id, 0)
		if errors.Is(err, ErrErased) {
			continue
		} else if err != nil {
			return false, err
		}
		end, err := s.endIn(ctx, &t, w.Name)
		if err != nil {
			return false, err
		} else if end.Version == 0 {
			continue
		}
		// A table that a name or a topic leaves gets a new generation.
		if neverLeft := t.Root.Generation == 0; neverLeft || onlyRestored || isNewcomer && id == w.Table {
			return true, nil
		}
		if after, err := s.landedAfter(ctx, &t, end.Version, lost); after || err != nil {
			return after, err
		}
	}
	return false, nil
}

// knowsOnlyItsTable reports whether w's table has had its name ever since the stream began, or last wrote. It leaves topics that have moved to hasGoneOn.
func (s *Service) knowsOnlyItsTable(ctx context.Context, w *Write, since table.Epoch) (bool, error) {
	if len(w.Former.Tables) > 0 || !w.Former.Forgotten.At.IsZero() {
		return false, nil
	}
	t, err := s.readID(ctx, w.Table, 0)
	if err != nil {
		return false, err
	}
	if kept, err := s.hasKeptName(ctx, &t); !kept {
		return false, err
	}
	if end, err := s.endIn(ctx, &t, w.Name); err != nil || end.Version != 0 {
		return err == nil, err
	}
	return s.namedBefore(ctx, &t, since)
}

// landedAfter reports whether a version is known to have landed once an epoch had closed.
func (s *Service) landedAfter(ctx context.Context, t *table.Snapshot, version uint64, epoch table.Epoch) (bool, error) {
	for record, err := range s.config.Archive.History(ctx, *t, version-1) {
		if errors.Is(err, table.ErrExpired) || archive.IsDamage(err) {
			return false, nil
		}
		return err == nil && epoch.ClosedAt(record.Epoch), err
	}
	return false, nil
}

// endOf returns where a stream ends in a table, erased or not, unless it has never written to it. The error may be archive.ErrEndUnknown.
func (s *Service) endOf(ctx context.Context, id table.ID, stream table.Name) (end table.Place, found bool, _ error) {
	t, err := s.config.Catalog.ReadID(ctx, id, 0)
	gone := errors.Is(err, table.ErrNotFound)
	if err != nil && !gone {
		return 0, false, err
	}
	if gone || t.Root.Erased {
		// While the catalog has the table, its erasure may not have got as far as saving the ends. Then it has deleted nothing either.
		if end, found, err = s.config.Archive.ErasedEnd(ctx, id, stream); gone || !errors.Is(err, archive.ErrEndUnknown) {
			return end, found, err
		}
	}
	landing, err := s.endIn(ctx, &t, stream)
	return landing.End(), landing.Version != 0, err
}
