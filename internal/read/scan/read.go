package scan

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// batchRows is the most rows in a batch, which keeps the caller's own buffers small.
// Wide rows and long lists make it fewer, so that only a single row can have more than batchValues values.
const batchRows, batchValues = 1024, 64 << 10

// errEnough unwinds a read whose caller wants no more.
var errEnough = errors.New("enough rows")

var errErased = fmt.Errorf("%w: rows of the version that was being read have been erased meanwhile", table.ErrUnavailable)

// Batches yields the rows in version order, and within a version in the order of its
// writes. No batch is empty, and each is valid until the next. Range over it only once.
//
// It never ends short without an error. If maintenance deletes files before the read has come to
// them, it carries on in the files that replaced them, unless rows that it should show have been
// erased from those.
func (r *Result) Batches(ctx context.Context) iter.Seq2[*rows.Batch, error] {
	return func(yield func(*rows.Batch, error) bool) {
		if r.altered {
			yield(nil, ErrAltered)
			return
		}
		if r.left == 0 || r.after >= r.Version {
			return
		}
		c := cursor{Result: r, yield: yield, version: r.after + 1, next: r.source.firstRowAfter(r.after)}
		if err := c.run(ctx); err != nil && !errors.Is(err, errEnough) {
			yield(nil, err)
		}
	}
}

// cursor is how far a read has come, in terms that no compaction changes.
type cursor struct {
	*Result
	yield func(*rows.Batch, error) bool

	version uint64        // all matching rows of earlier versions have been yielded
	next    table.RowID   // and all with a lower id, but no other
	skip    table.RowSets // the removed rows, and after a relocation those below next
	stuck   int           // relocations since the last part
	// noCopies says that a live copy may be lost or damaged, so that it reads the files themselves.
	noCopies   bool
	packsUntil time.Time // see archived.go
}

func (c *cursor) run(ctx context.Context) error {
	if c.newest != nil {
		return c.runNewest(ctx)
	}
	c.skip = c.removed
	err := c.readAndRelocate(ctx)
	if !archive.IsDamage(err) || !c.source.isKeyed() || !slices.ContainsFunc(c.source.manifest.Files, c.prefersLive) {
		return err
	}
	c.noCopies, c.stuck = true, 0
	c.skipYielded()
	if err := c.readAndRelocate(ctx); err != nil {
		return err
	}
	for _, f := range c.source.manifest.Files {
		if tell := c.scanner.OnLost; tell != nil && f.Live != nil && strings.Contains(err.Error(), f.Live.Object) { // Damage always names its object.
			tell(c.source.ID, f.Live.Object)
		}
	}
	return nil
}

func (c *cursor) readAndRelocate(ctx context.Context) error {
	for ; ; c.stuck++ {
		err := c.readPreferringFiles(ctx)
		if !errors.Is(err, store.ErrNotFound) || c.stuck == maxRelocations {
			return err
		}
		src, relocating := c.newerSource(ctx)
		if errors.Is(relocating, errNotReplaced) {
			return err // the file is lost
		} else if relocating != nil {
			return relocating
		}
		c.source = src
		c.skipYielded()
	}
}

var errNotReplaced = errors.New("the table still has the same files")

// newerSource returns where the rest of the rows are now.
func (c *cursor) newerSource(ctx context.Context) (source, error) {
	src, err := c.scanner.relocate(ctx, c.source.ID, c.source.Root.Name, c.version-1)
	if err != nil {
		return src, err
	}
	switch src = src.of(c.source.content); {
	case GenerationOf(&src.Snapshot) != c.Generation:
		return src, ErrAltered // The files that are left may lack a column that has been dropped.
	case src.Root.Manifest == c.source.Root.Manifest || src.Head.Version < c.Version:
		return src, errNotReplaced
	case c.found == nil && src.manifest.Removed.MayLack(&c.source.manifest.Removed, c.removedBy, c.next): // A search need not find what has been removed since.
		return src, errErased
	}
	return src, nil
}

func (c *cursor) skipYielded() { c.skip = append(slices.Clip(c.removed), c.next.Earlier()) }

func (c *cursor) read(ctx context.Context) error {
	p := plan{
		table: c.source.ID, files: c.withLiveCopies(), tail: c.source.Tail, previewed: c.source.previewed,
		after: c.version - 1, through: c.Version, selection: c.selection, window: c.window, large: c.scanner.fetched, cached: true,
		removed: c.skip, removedBy: c.removedBy, lookup: c.lookup, within: c.within,
	}
	if c.lookup == nil {
		p.packsUntil = new(c.packsUntil)
	}
	if c.within.End != 0 {
		p.tail = p.around(c.within).tail
	}
	reader := c.selection.Reader(p.after, p.through)
	if c.borrows {
		defer reader.BorrowMemory()()
	}
	reader.Removed, reader.Found = c.skip, c.found
	reader.Reserve = func(bytes int64) (func(), error) { return c.scanner.decoded.Take(ctx, bytes) }
	for part, err := range c.scanner.parts(ctx, p) {
		if err != nil {
			return err
		}
		limit.Yield(ctx)
		if err := part.decode(reader, func(b *rows.Batch) error { return c.pass(ctx, b) }); err != nil {
			return err
		}
		if version, next := part.end(); next > c.next {
			c.version, c.next, c.stuck = max(c.version, min(version, c.Version)), next, 0
		}
	}
	return nil
}

// end returns the version of the part's last row, and the id after it.
func (p *part) end() (version uint64, next table.RowID) {
	if p.group == nil && len(p.places) == 0 {
		return 0, 0 // the empty part that follows a large footer's groups
	}
	if p.group == nil {
		return p.places[len(p.places)-1].Version, p.next
	}
	return p.group.Last, p.group.EndRow
}

// decode gives the part's matching rows to each.
func (p *part) decode(reader *rows.Reader, each func(*rows.Batch) error) error {
	if p.group == nil {
		return reader.FromFiles(p.places, p.data, each)
	}
	reader.Among = p.among
	if err := reader.FromGroup(p.group, p.data, each); err != nil {
		return fmt.Errorf("%s: %w", p.file.Object, err)
	}
	return nil
}

// pass yields the rows of a rows.Reader's batch, up to the limit.
func (c *cursor) pass(ctx context.Context, b *rows.Batch) error {
	limit.Yield(ctx) // even if no row has matched
	for lo := 0; lo < b.Rows; limit.Yield(ctx) {
		hi := b.Fit(lo, min(lo+batchRows, b.Rows), batchValues)
		if c.left >= 0 {
			hi = lo + int(min(int64(hi-lo), c.left))
			c.left -= int64(hi - lo)
		}
		out := b.Slice(lo, hi)
		out.Schema, out.Columns = c.Schema, out.Columns[:len(c.Schema)]
		if c.narrows && out.Rows == 1 && out.HasOutgrown(0) {
			out = out.WithoutEmptyFields()
		}
		if lo = hi; !c.yield(out, nil) || c.left == 0 {
			return errEnough
		}
	}
	return nil
}
