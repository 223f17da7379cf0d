package verify

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// rowLedger follows which rows, or which rejects, a table has, by their ids, from the history and from the files.
type rowLedger struct {
	head     table.Head
	manifest *archive.Manifest
	// erased says that the files may lack some rows of their versions.
	erased bool
	// trimmed is the last version that the history lacks. It cannot account for a file that has rows of one.
	trimmed uint64
	// inFile is how many rows the history has for each file, and file is how far it has got.
	inFile []int64
	file   int

	// hasIDs is false if the ids of the stored or the removed rows could not be read.
	hasIDs bool
	// stored is the rows in the data files and the tail, and live those of them that reads show.
	stored, live table.RowSet
	// removed is the rows that the history names. That leaves out large removals that are archived.
	removed table.RowSetBuilder
	named   int64
	// exact says that the history names every row that was ever removed.
	exact bool
}

// openLedger reads the ids of the stored and the removed rows.
func (c *checker) openLedger(ctx context.Context, whole *archive.Manifest, content table.Content) *rowLedger {
	snap, m := c.snap.Of(content), whole.Of(content)
	l := &rowLedger{
		head: snap.Head, manifest: m, erased: m.Removed.Erased > 0 || m.Removed.ExpiredAt > 0,
		inFile: make([]int64, len(m.Files)), exact: whole.Trimmed == 0, trimmed: whole.Trimmed,
	}
	scanner := scan.New(scan.Config{Store: c.store, Archive: c.archive})
	var stored table.RowSetBuilder
	var end table.RowID
	for i := range m.Files {
		f := &m.Files[i]
		ids, err := scanner.RowIDs(ctx, f)
		if err != nil {
			c.unreadable(err)
			return l
		}
		if f.FirstRow < end {
			c.problemf("%s: starts at row id %d, but the file before it ends at %d", f.Object, f.FirstRow, end-1)
		}
		stored.AddSet(ids)
		end = f.EndRow()
	}
	stored.AddRange(m.Head.NextRow, snap.Head.NextRow)
	l.stored = stored.Finish()

	sets, err := scanner.Removed(ctx, &snap, m, snap.Head.Version)
	if err != nil {
		// checkTail has told a lost pack from one that was archived and deleted meanwhile.
		if _, archived := c.archive.RemovedAt(ctx, m, whole.Through); archived != nil || !errors.Is(err, store.ErrNotFound) {
			c.unreadable(err)
		}
		return l
	}
	l.live, l.hasIDs = l.stored, true
	for _, removed := range sets {
		if n := removed.Without(l.live).Len(); n > 0 {
			c.problemf("%d rows are listed as removed twice, or are in no file", n)
		}
		l.live = l.live.Without(removed)
	}
	if l.live.Len() != snap.Head.Rows {
		c.problemf("the head counts %d rows, but reads would show %d", snap.Head.Rows, l.live.Len())
	}
	for i := range m.Files {
		if f := &m.Files[i]; f.Live != nil {
			c.checkLiveCopy(ctx, scanner, l, f)
		}
	}
	return l
}

// checkLiveCopy checks that a file's copy lacks only removed rows, and has no row that the file lacks.
func (c *checker) checkLiveCopy(ctx context.Context, scanner *scan.Scanner, l *rowLedger, f *table.DataFile) {
	ids, err := scanner.RowIDs(ctx, f.Live)
	if err != nil {
		c.unreadable(err)
	} else if !l.live.Within(f.FirstRow, f.EndRow()).Without(ids).Or(ids.Without(l.stored.Within(f.FirstRow, f.EndRow()))).IsEmpty() {
		c.problemf("%s: does not have the live rows of %s", f.Live.Object, f.Object)
	}
}

// checkRemoval checks that the rows which a version removed are out of sight.
func (c *checker) checkRemoval(l *rowLedger, r *table.Record) {
	d := r.Change.Removal
	if !l.hasIDs || d == nil || d.Content != table.OfRows {
		return
	}
	if n := d.Rows.And(l.live).Len(); n > 0 {
		c.problemf("version %d: reads would show %d of the rows that it removed", r.Version, n)
	}
	l.removed.AddSet(d.Rows)
	l.named, l.exact = l.named+d.Rows.Len(), l.exact && !d.Large
}

// closeLedger checks that each row was removed once, and that none is missing without cause.
func (c *checker) closeLedger(l *rowLedger) {
	for i, f := range l.manifest.Files {
		if f.Rows != l.inFile[i] && f.First > l.trimmed && (!l.erased || l.hasIDs) {
			c.problemf("%s: is listed with %d rows, but versions %d to %d have %d", f.Object, f.Rows, f.First, f.Last, l.inFile[i])
		}
	}
	if !l.hasIDs {
		return
	}
	removed := l.removed.Finish()
	if removed.Len() != l.named {
		c.problemf("%d rows were removed by more than one version", l.named-removed.Len())
	}
	if lost := l.head.NextRow.Earlier().Without(l.live).Without(removed); l.exact && !lost.IsEmpty() {
		c.problemf("%d rows, the first with id %d, are missing although no version removed them", lost.Len(), lost.At(0))
	}
}

// checkPlace checks that those of an archived version's rows that have not been erased are in the
// file that is listed for it, and counts them. It must be given the versions in order.
func (c *checker) checkPlace(l *rowLedger, r *table.Record) {
	files, first, end, count := l.manifest.Files, r.FirstRow, r.Head().NextRow, r.Rows()
	if count > 0 && l.erased {
		stored := l.stored.Within(first, end)
		first, end = stored.Bounds()
		count = stored.Len()
	}
	if count == 0 {
		return
	}
	for l.file < len(files) && files[l.file].Last < r.Version {
		l.file++
	}
	if l.file == len(files) || files[l.file].First > r.Version {
		c.problemf("version %d: no data file holds its rows", r.Version)
		return
	}
	switch f := &files[l.file]; {
	case !l.erased && l.inFile[l.file] == 0 && f.FirstRow != first && f.First > l.trimmed:
		c.problemf("%s: is listed as starting at row id %d, but version %d starts at %d", f.Object, f.FirstRow, r.Version, first)
	case l.erased && (first < f.FirstRow || end > f.EndRow()):
		c.problemf("version %d: its rows are not in the data file that is listed for it", r.Version)
	}
	l.inFile[l.file] += count
}
