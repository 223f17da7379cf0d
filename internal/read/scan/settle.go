package scan

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// Unsettled is one step in settling a keyed table.
type Unsettled struct {
	// Found has the dead rows.
	Found
	// Below and Through are those of the table.Settlement that the step leads to. Below is 0 if there is nothing to settle.
	// Through is less than Found.Version if another step must follow.
	Below   table.RowID
	Through uint64
	Graves  table.Graves
	// Keys counts the rows that are then settled, and the keys that have graves.
	Keys int64
}

// FindUnsettled works beside reads, and so takes only one core.
func (s *Scanner) FindUnsettled(ctx context.Context, id table.ID, name string) (Unsettled, error) {
	return again(func() (u Unsettled, _ error) {
		src, err := s.relocate(ctx, id, name, 0)
		if err != nil {
			return u, err
		}
		r, err := s.atHead(ctx, src)
		if err != nil {
			return u, err
		}
		c, err := r.newContest(ctx)
		if err != nil {
			return u, err
		}
		stored, removed, err := r.graveSecret(ctx)
		if err != nil {
			return Unsettled{}, err
		}
		stored, secret, err := s.nextSecret(ctx, stored)
		if err != nil {
			return Unsettled{}, err
		}
		if u.Found, c.secret = r.nothingFound(), &secret; !c.isOver() {
			if err := c.shorten(ctx); err != nil {
				return Unsettled{}, err
			}
			if err := c.decide(ctx); err != nil {
				return Unsettled{}, err
			}
			u.NextRow, u.Below, u.Through = src.Head.NextRow, c.end, c.last
		}
		u.Rows, u.Graves = c.dead.Finish(), stored.Run(c.dug)
		removed.Add(u.Graves)
		u.Keys = src.Head.Rows - int64(src.Head.NextRow-c.end) - u.Rows.Len() + removed.Keys()
		return u, nil
	})
}

func (src *source) hasNewestBy() bool {
	return slices.ContainsFunc(src.Root.Schema, func(column table.Column) bool { return column.NewestBy })
}

// shorten ends the contest at an earlier version if it has more rows than one share. Any of them may leave a grave,
// and a settlement's graves are always in memory together. The outcome is that of a settlement which
// began at that version and has been slow to land.
func (c *contest) shorten(ctx context.Context) error {
	most := table.RowID(c.scanner.shareBytes / usualRowBytes)
	if c.end-c.Below <= most || !c.source.hasNewestBy() {
		return nil
	}
	last, end := c.Through, c.Below
	err := c.scanner.eachRecord(ctx, &c.source, max(c.Through, c.source.manifest.Trimmed), c.Version, func(r *table.Record) (more bool, _ error) {
		next := r.Head().NextRow
		if more = end == c.Below || next == end || next-c.Below <= most; more {
			last, end = r.Version, next
		}
		return more, nil
	})
	if archive.IsDamage(err) { // The table can be settled without its history, if not in steps.
		return nil
	} else if err != nil {
		return err
	}
	c.last, c.end = last, end
	c.Truncations = slices.DeleteFunc(slices.Clone(c.Truncations), func(t table.Truncation) bool { return t.Row >= end })
	return nil
}

// graveSecret returns that of the newest run, or a new one. It also counts the removed keys.
func (r *Result) graveSecret(ctx context.Context) (secret table.GraveSecret, census table.GraveCensus, err error) {
	secret, newest := table.NewGraveSecret(), 0
	err = r.eachRunOfGraves(ctx, func(position int, run table.Graves) {
		if census.Add(run); position >= newest {
			secret, newest = run.Secret(), position
		}
	})
	return secret, census, err
}

// eachRunOfGraves is archive.Archive.EachRunOfGraves for the tail too.
func (r *Result) eachRunOfGraves(ctx context.Context, visit func(position int, run table.Graves)) error {
	m := r.source.manifest
	if err := r.scanner.archive.EachRunOfGraves(ctx, m, visit); err != nil {
		return unavailable(err)
	}
	for i := range r.source.Tail {
		if record := &r.source.Tail[i]; hasGraves(record) {
			if err := r.scanner.withGraves(ctx, record, func(run table.Graves) { visit(len(m.Removed.Graves)+i, run) }); err != nil {
				return unavailable(err)
			}
		}
	}
	return nil
}

func hasGraves(r *table.Record) bool {
	removes := r.Settles() || r.Removed() > 0 // A removal of rejects counts only in table.Record.Of those.
	return removes && r.Change.Removal.GravesSize > 0
}

// withGraves shows visit those that a record of the tail brings. If they must be fetched, they have room until it returns.
func (s *Scanner) withGraves(ctx context.Context, r *table.Record, visit func(table.Graves)) error {
	f := &r.Writes[0].File
	run, cached := s.graves.Get(keyOf(f))
	if !cached && f.Length > largeFetch {
		release, err := s.fetchedGraves.Await(ctx, f.Length)
		if err != nil {
			return err
		}
		defer release()
		run, cached = s.graves.Get(keyOf(f))
	}
	if !cached {
		data, err := s.fetcher.fetch(ctx, f.Object, []table.Extent{extentOf(f)}, false)
		if err != nil {
			return err
		}
		run = data[0][max(f.Length-r.Change.Removal.GravesSize, 0):]
		s.graves.Add(keyOf(f), run, f.Length)
	}
	visit(run)
	return nil
}
