package scan

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A read of a keyed table is a plain read that leaves out more rows: the dead ones, which are superseded or remove their keys.
// The table's settlements have removed most of those. The rest are found first, from the keys alone (contest.go).
// Conditions therefore apply after the choice of a key's row.

// chooseRows makes r, which start has made for a keyed table, show one row for each key, or else every change.
func (r *Result) chooseRows(ctx context.Context, q *Query) error {
	if q.Changes || q.After > 0 {
		return r.showChanges(ctx, q)
	} else if r.left == 0 {
		return nil
	}
	if r.lookup != nil && r.selection.NamesKeys() {
		c, err := r.newContest(ctx)
		if err != nil || c.isOver() {
			return err
		} else if err := c.lookUp(ctx, q.Where); !errors.Is(err, errEnough) {
			return err
		}
	}
	dead, err := r.dead(ctx)
	r.leaveOut(dead)
	return err
}

func (r *Result) leaveOut(ids table.RowSet) {
	if !ids.IsEmpty() {
		r.removed = append(slices.Clip(r.removed), ids)
	}
}

func (src *source) isKeyed() bool { return src.Root.Keyed && src.content == table.OfRows }

// dead returns the dead rows that no removal has taken by r's version. It may leave out any that r's conditions rule out.
func (r *Result) dead(ctx context.Context) (table.RowSet, error) {
	c, err := r.newContest(ctx)
	if err != nil || c.isOver() {
		return table.RowSet{}, err
	}
	if r.lookup != nil && !c.keys.NamesKeys() {
		// Few rows match a lookup in another column, and only their keys need be asked about.
		var few rows.FewKeys
		switch err := r.reading(r.selection.Keys(true, false)).eachKey(ctx, few.Add); {
		case err == nil && few.IsEmpty():
			return table.RowSet{}, nil
		case err == nil:
			few.Narrow(c.keys)
		case !errors.Is(err, errEnough):
			return table.RowSet{}, err
		}
	}
	decide := func(ctx context.Context) (table.RowSet, error) {
		err := c.decide(ctx)
		return c.dead.Finish(), err
	}
	if c.keys.IsFiltered() {
		return decide(ctx)
	}
	return r.scanner.unions.Load(ctx, r.nameOf("dead", r.Version), decide)
}

// nameOf names a set that belongs to a version. After a restore, a version's number alone may mean another.
func (r *Result) nameOf(set string, version uint64) string {
	return fmt.Sprintln(set, r.Generation, r.source.Head.Ticket.Incarnation.RestoredIn(), r.source.manifest.Removed.Erased, version)
}

// reading returns a read of the same version with another selection, and no limit.
func (r *Result) reading(selection *rows.Selection) *Result {
	other := *r
	other.selection, other.Schema, other.left, other.window = selection, selection.Schema(), -1, readWindow
	other.source.previewed, other.lookup = nil, nil
	if sought := selection.Sought(); r.lookup != nil && len(sought) > 0 {
		other.lookup = &lookup{key: r.lookup.key, filled: r.lookup.filled, sought: sought}
	}
	return &other
}

// only makes r a read of some rows that may have been removed after a version.
func (r *Result) only(ids table.RowSet, shownAt uint64) *Result {
	r.removed, r.removedBy = table.RowSets{r.source.Head.NextRow.Earlier().Without(ids)}, shownAt
	r.within.First, r.within.End = ids.Bounds()
	return r
}

// eachKey is for a read of rows.Selection.Keys. It returns errEnough if f has wanted no more.
func (r *Result) eachKey(ctx context.Context, f func(*rows.KeyRows) (more bool)) error {
	for b, err := range r.Batches(ctx) {
		if err != nil {
			return err
		} else if !f(rows.KeyRowsOf(b)) {
			return errEnough
		}
	}
	return nil
}

// Settlement returns that of r's version. r must not have been opened with an After.
func (r *Result) Settlement(ctx context.Context) (table.Settlement, error) {
	src := &r.source
	if r.Version < src.Root.Through {
		return r.archivedSettlement(ctx)
	}
	s := src.manifest.Removed.Settlement
	for i := 0; i < len(src.Tail) && src.Tail[i].Version <= r.Version; i++ {
		s.Advance(&src.Tail[i])
	}
	return s, nil
}

// archivedSettlement goes ever further back in the history, until it has all the versions since a settled one.
func (r *Result) archivedSettlement(ctx context.Context) (s table.Settlement, _ error) {
	m := r.source.manifest
	for back := uint64(256); ; back *= 4 {
		after := max(r.Version-min(back, r.Version), m.Trimmed)
		if s = (table.Settlement{}); after >= r.Version {
			return s, nil
		}
		err := r.scanner.eachRecord(ctx, &r.source, after, r.Version, func(record *table.Record) (bool, error) {
			s.Advance(record)
			return true, nil
		})
		if err != nil {
			return s, err
		} else if s.Through >= after || after == m.Trimmed {
			break
		}
	}
	if r.lacksRemoval(&s) && !r.lenient {
		return s, r.errWinnersErased()
	}
	last, err := r.scanner.recordAfter(ctx, &r.source, r.Version-1)
	s.Truncations = append(s.Truncations, m.Removed.Settlement.Truncations...)
	s.Truncations = slices.DeleteFunc(s.Truncations, func(t table.Truncation) bool { return t.Row >= last.Head().NextRow })
	return s, err
}

// removedAt returns the rows that one version has removed, unless they have been erased.
func (r *Result) removedAt(ctx context.Context, version uint64) (table.RowSet, error) {
	s, src := r.scanner, &r.source
	if version > src.Root.Through {
		at := version - src.Tail[0].Version
		removals, err := s.removedRows(ctx, src.ID, src.Tail[at:at+1])
		return archive.UnionOf(removals), err
	}
	return s.removals.Load(ctx, r.nameOf("removed", version), func(ctx context.Context) (table.RowSet, error) {
		ids, err := s.archive.RemovedBy(ctx, src.manifest, version)
		return ids, unavailable(err)
	})
}

// showChanges makes r show the superseded rows too. That fails if any has been erased.
func (r *Result) showChanges(ctx context.Context, q *Query) error {
	r.selection = r.selection.OfChanges()
	if r.Schema = r.selection.Schema(); q.WithVersion && !slices.Contains(q.Columns, table.VersionColumn) {
		r.Schema = rows.WithVersion(r.Schema)
	}
	if err := r.withSuperseded(ctx, q.Partial); err != nil || r.left == 0 || r.after >= r.Version {
		return err
	}
	r.partial = q.Partial
	return r.leaveOutDeleted(ctx, !q.Confined.IsZero())
}

// withSuperseded makes r read every row that has landed after r.after. Unless partial, it fails with table.ErrExpired if any has been erased.
func (r *Result) withSuperseded(ctx context.Context, partial bool) (err error) {
	s, src := r.scanner, &r.source
	if r.removedBy = r.after; r.after >= r.Version {
		return nil
	}
	if r.removed, err = s.Removed(ctx, &src.Snapshot, src.manifest, 0); err == nil && !partial {
		err = s.checkNoGapUpTo(ctx, src, r.after, r.Version, r.removed)
	}
	return err
}

// withLiveCopies returns the files that c should read. Most of a keyed table's stored rows may be dead.
func (c *cursor) withLiveCopies() []table.DataFile {
	files := c.source.manifest.Files
	if !c.source.isKeyed() || c.removedBy < c.source.Root.Through || !slices.ContainsFunc(files, c.prefersLive) {
		return files
	}
	files = slices.Clone(files)
	for i, f := range files {
		if c.prefersLive(f) {
			files[i] = *f.Live
		}
	}
	return files
}

func (c *cursor) prefersLive(f table.DataFile) bool {
	return f.Live != nil && !c.noCopies && (c.lookup == nil || f.Holes > 0 || 4*f.Live.Rows < f.Rows)
}

// atHead returns a read of all of a keyed table's newest version, from which the dead rows are not yet left out.
func (s *Scanner) atHead(ctx context.Context, src source) (r *Result, err error) {
	head := src.Head.Version
	r = &Result{Version: head, Generation: GenerationOf(&src.Snapshot), scanner: s, source: src, removedBy: head}
	if r.selection, err = rows.NewSelection(src.Root.Schema, nil, nil); err == nil {
		r.removed, err = s.Removed(ctx, &src.Snapshot, src.manifest, head)
	}
	return r, err
}

// Dead returns the rows that a keyed table's head does not show, although Removed lacks them. snap must have its whole tail.
func (s *Scanner) Dead(ctx context.Context, snap *table.Snapshot, m *archive.Manifest) (table.RowSet, error) {
	r, err := s.atHead(ctx, source{Snapshot: *snap, manifest: m})
	if err != nil {
		return table.RowSet{}, err
	}
	return r.dead(ctx)
}

// Rows returns how many rows the table shows. It is for a read of all of its newest version.
func (r *Result) Rows(ctx context.Context) (int64, error) {
	if !r.source.isKeyed() {
		return r.source.Head.Rows, nil
	}
	dead, err := r.scanner.Dead(ctx, &r.source.Snapshot, r.source.manifest)
	return r.source.Head.Rows - dead.Len(), err
}

// withoutDead returns those of the rows found that their version shows. Writers may be waiting, so it asks only about their keys if those are few.
func (s *Scanner) withoutDead(ctx context.Context, name string, found Found) (table.RowSet, error) {
	r, err := s.start(ctx, name, Query{
		Version: &found.Version, Partial: true, Limit: -1, Generation: Generation{found.Table, found.Generation}.String(), searching: true,
	})
	if err != nil {
		return table.RowSet{}, err
	}
	c, err := r.newContest(ctx)
	if err != nil {
		return table.RowSet{}, err
	}
	var few rows.FewKeys
	if err = r.reading(c.keys).only(found.Rows, r.Version).eachKey(ctx, few.Add); err == nil {
		few.Narrow(c.keys)
	} else if !errors.Is(err, errEnough) {
		return table.RowSet{}, err
	}
	err = c.decide(ctx)
	return found.Rows.Without(c.dead.Finish()), err
}

// Shown is Refresh for rows that an engine has read. Of a keyed table it also leaves out those that have been superseded since.
func (s *Scanner) Shown(ctx context.Context, name string, old Found) (Found, error) {
	return s.refresh(ctx, name, old, true)
}
