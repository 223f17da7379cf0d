package maintain

import (
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A final file gets a filter in a lookup index, and small indexes are compacted into large ones, so
// that a lookup in an old table asks one object about a hundred files. Each step is a compaction
// in a lane of its own, and a checkpoint brings it in like any other.

const (
	lookupFolder = "lookup"
	// newFilterBytes is how much of the filters that are made from files go into one index. They are held in memory.
	newFilterBytes = 32 << 20
	// indexBatchBytes ends a batch, which must be committed before the epoch of its first index closes.
	indexBatchBytes = 256 << 20
	maxIndexBatch   = 16
)

// Indexer uploads one lookup index over some files. See scan.Scanner.Index.
type Indexer interface {
	Index(ctx context.Context, id table.ID, key func() string, files []table.DataFile) ([]table.FilterPlace, error)
}

// indexing is a compaction that gives some files' filters a new place.
type indexing struct {
	files  []table.DataFile
	places []table.FilterPlace // its result, once uploaded
}

// indexings returns the lookup indexes that m is due for. An index is written again without the
// filters of files that have gone once they are half of it, or at once if purge is set.
func (l *Limits) indexings(m *archive.Manifest, purge bool) (batch []*compaction) {
	finals := l.finalFiles(m.Files)
	if l.IndexFiles == 0 {
		return nil
	}
	var bytes int64
	add := func(positions []int, erases bool) {
		if len(batch) == maxIndexBatch || bytes >= indexBatchBytes {
			return
		}
		x := new(indexing)
		for _, i := range positions {
			x.files, bytes = append(x.files, m.Files[i]), bytes+rows.FilterSize(&m.Files[i])
		}
		batch = append(batch, &compaction{index: x, erases: erases})
	}

	// Indexes of a few files are compacted IndexInputs at a time, and the results until they have
	// IndexFiles. So a filter is written three times.
	var tiny, medium []archive.Indexed
	for _, x := range archive.LookupIndexes(m.Files) {
		switch n := len(x.Positions); {
		case x.Stale() && (purge || 2*n <= x.Files):
			add(x.Positions, purge)
		case n < l.IndexInputs:
			tiny = append(tiny, x)
		case n < l.IndexFiles*3/4:
			medium = append(medium, x)
		}
	}
	compact := func(inputs []archive.Indexed, enough func(inputs, files int) bool) {
		var positions []int
		taken := 0
		for _, x := range inputs {
			if positions, taken = append(positions, x.Positions...), taken+1; enough(taken, len(positions)) {
				add(positions, false)
				positions, taken = nil, 0
			}
		}
	}
	compact(medium, func(_, files int) bool { return files >= l.IndexFiles })
	compact(tiny, func(inputs, _ int) bool { return inputs >= l.IndexInputs })

	var fresh []int
	var size int64
	for i := 0; i < finals && finals >= l.IndexAfter; i++ {
		if f := &m.Files[i]; f.Filter.Index == nil {
			if size += rows.FilterSize(f); fresh != nil && (size > newFilterBytes || len(fresh) == l.IndexFiles) {
				add(fresh, false)
				fresh, size = nil, rows.FilterSize(f)
			}
			fresh = append(fresh, i)
		}
	}
	if fresh != nil {
		add(fresh, false)
	}
	return batch
}

// apply points x's files at their new filters, if they are all still in next as they were. An index
// with the filter of a file that has gone meanwhile could bring back the hashes of erased values.
func (x *indexing) apply(next *archive.Manifest) (ok bool) {
	at := make(map[string]int, len(next.Files))
	for i := range next.Files {
		at[next.Files[i].Object] = i
	}
	for _, f := range x.files {
		if i, ok := at[f.Object]; !ok || next.Files[i].Filter.Object() != f.Filter.Object() {
			return false
		}
	}
	for i, f := range x.files {
		next.SetFilter(at[f.Object], x.places[i])
	}
	return true
}

// startIndexing must be called with mu held.
func (m *Maintainer) startIndexing(ctx context.Context, t *tableState, done *outcome) {
	if m.Indexer == nil || t.indexes.state != idle || t.indexes.backoff.until.After(time.Now()) {
		return
	}
	purge := done.manifest.Removed.Erasing.Since != 0 && rewritten(done.manifest, &done.hidden[table.OfRows])
	if batch := m.Limits.indexings(done.manifest, purge); batch != nil {
		t.indexes.state = running
		m.start(func() { m.runLane(ctx, t, &t.indexes, &done.snap, batch, m.indexSlots) })
	}
}

// awaitsIndexes reports whether a round of erasure, whose files have all been written anew, should
// wait for stale indexes to be copied without the old files' filters. Once half its period is over
// it drops them instead, and lookups are slower until their other files have been indexed again.
func awaitsIndexes(manifest *archive.Manifest, periods archive.Periods, now table.Epoch) bool {
	return !periods.Due(manifest.Removed.Erasing.Since, now-min(now, periods.Length/2)) &&
		slices.ContainsFunc(archive.LookupIndexes(manifest.Files), archive.Indexed.Stale)
}
