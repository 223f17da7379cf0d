package maintain

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// Outside engines take about ten times as long over a file of which they must leave out a tenth. But deleted
// rows have to stay until they are erased, so that a mistake can be mended from an earlier version. So such a
// file gets a live copy without them: see table.DataFile.Live. The copy has no value that its file lacks, and
// leaves the manifest with it, so erasure need know nothing of copies.

// worthRewriting reports whether so many removed rows are too many for a file of so many rows.
func worthRewriting(removed, rows int64) bool { return 10*removed >= rows }

// liveCopies returns the copies that a checkpoint's manifest is due for. That looks at every file's deleted rows,
// so it is worth it only if the checkpoint has brought in removals or compactions.
func (m *Maintainer) liveCopies(ctx context.Context, manifest *archive.Manifest) (batch []*compaction, _ error) {
	if len(manifest.Removed.Deleted) == 0 || manifest.Removed.Rows() < m.Limits.LiveCopyRows {
		return nil, nil
	}
	deleted, err := m.Archive.Deleted(ctx, manifest)
	if err != nil {
		return nil, err
	}
	var bytes, older int64 // older counts the live rows of the files so far
	for i := 0; i < len(manifest.Files) && len(batch) < maxRewrites && bytes < 2*m.Limits.FileBytes; i++ {
		f := &manifest.Files[i]
		shown, live := f.Rows, f.Rows-deleted.CountWithin(f.FirstRow, f.EndRow())
		if f.Live != nil {
			shown = f.Live.Rows
		}
		// Rows mostly come in order of time, so retention is about to take the rest of the oldest file. If that
		// is a small part of the table, a new copy after every expiry would cost more than it saves.
		expiresSoon := !manifest.Retention.IsZero() && older == 0 && shown < manifest.Head.Rows/8
		older += live
		// Engines are not shown a file without a live row.
		if live > 0 && !expiresSoon && shown-live >= m.Limits.LiveCopyRows && worthRewriting(shown-live, shown) {
			c := &compaction{base: manifest, window: window{from: i, to: i + 1}, ofFiles: true, live: true}
			batch, bytes = append(batch, c), bytes+f.Size
		}
	}
	return batch, nil
}

// deletedFrom returns the rows that a live copy leaves out. They may take megabytes, so a copy that waits does not hold them.
func (m *Maintainer) deletedFrom(ctx context.Context, c *compaction) (table.RowSet, error) {
	deleted, err := m.Archive.Deleted(ctx, c.base)
	return deleted.Within(c.files()[0].FirstRow, c.files()[0].EndRow()), err
}

// applyLive gives m's input its live copy, if it is still in next.
func (m *compaction) applyLive(next *archive.Manifest, chunked int) (ok bool) {
	i := slices.IndexFunc(next.Files, func(f table.DataFile) bool { return f.Object == m.files()[0].Object })
	if i < 0 {
		return false
	}
	next.Files[i].Live, next.Files[i].Sorted = new(m.file), nil
	if i < chunked {
		next.Unchunk()
	}
	return true
}
