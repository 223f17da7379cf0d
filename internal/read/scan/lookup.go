package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// Asking the lookup indexes is one more wait for the store, which is not worth it to rule out
	// fewer files than this.
	minFilesForIndex = 8
	// maxIndexesAtOnce is enough for a month of a busy table in one wave. A stripe has some 25 KB.
	maxIndexesAtOnce = 96
	maxStripesAtOnce = 4 * maxIndexesAtOnce
)

func indexesAtOnce(keys int) int { return min(max(maxStripesAtOnce/keys, 1), maxIndexesAtOnce) }

// wanted is a file that a read must open.
type wanted struct {
	*table.DataFile
	early  func() (*opened, error) // set if that has begun
	cached *part                   // set if there is no need to
}

// wantedFiles returns the files that neither the index in memory, the row cache, their bounds nor a lookup index rule out.
func (s *Scanner) wantedFiles(ctx context.Context, p *plan) ([]wanted, error) {
	var files []wanted
	byIndex, indexed, keys := map[string][]int{}, 0, p.selection.LookupKeys()
	for i := range p.files {
		f := &p.files[i]
		if !p.overlaps(f.First, f.Last) || p.allRemoved(f.FirstRow, f.EndRow()) {
			continue
		}
		cached, known := p.cachedPart(&p.inFiles, f.FirstRow, f.EndRow(), f.Rows)
		if cached != nil {
			files = append(files, wanted{DataFile: f, cached: cached})
		}
		if known || !p.selection.NeedsFile(f) {
			continue
		}
		if keys > 0 && rows.HasFilter(f) && !p.isLocatedIn(f) {
			byIndex[f.Filter.Object()], indexed = append(byIndex[f.Filter.Object()], len(files)), indexed+1
		}
		files = append(files, wanted{DataFile: f})
	}
	// The lookups of a column that has runs are many, so that their requests matter more than one wait.
	if savesRequests := indexed > 2*len(byIndex); indexed < minFilesForIndex && (!p.places.hasRuns || !savesRequests) {
		return files, nil
	}
	if len(byIndex) > 1 && p.lookup != nil && s.indexer.index.IsBusy(p.lookup.keyOf(&p.lookup.sought[0])) {
		release, err := s.indexer.asking.Take(ctx, int64(min(len(byIndex), maxAsking/4)))
		if err != nil {
			return nil, err
		}
		defer release()
	}
	s.openEarly(ctx, p, files)
	group, ctx := contain.WithContext(ctx)
	group.SetLimit(indexesAtOnce(keys))
	for object, positions := range byIndex {
		group.Go(func() error {
			index := files[positions[0]].Filter.Index
			extents := p.selection.LookupStripes(index)
			stripes, ok := p.previewed.take(object, extents)
			var err error
			if !ok {
				stripes, err = s.fetcher.fetch(ctx, object, extents, false)
			}
			if err = cmp.Or(err, checkStripes(index, stripes)); s.lostIndex(p.table, object, err) {
				return nil // Its files have all that it had.
			} else if err != nil {
				return err
			}
			for _, i := range positions {
				if !p.selection.MayBeIn(files[i].DataFile, stripes) {
					files[i] = wanted{}
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(files, func(f wanted) bool { return f.DataFile == nil }), nil
}

// openEarly begins to open the newest files, which are in no index yet, while the indexes are being
// asked. The next wait is then for the slowest of two or three requests, and not of thirty.
func (s *Scanner) openEarly(ctx context.Context, p *plan, files []wanted) {
	var bytes int64
	for i := len(files) - 1; i >= 0 && !rows.HasFilter(files[i].DataFile); i-- {
		f := files[i].DataFile
		if files[i].cached != nil {
			continue
		}
		extents := append(p.stripes(f), f.Footer)
		if bytes += max(length(extents), requestWeight/2); bytes > ownBytes || parsedSize(f) > 0 {
			return
		}
		open := sync.OnceValues(func() (*opened, error) { return s.openFile(ctx, f, extents, p.cached) })
		files[i].early = open
		contain.Go(func() { _, _ = open() })
	}
}

func checkStripes(index *table.LookupIndex, stripes [][]byte) error {
	if !rows.AreStripesOf(index, stripes) {
		return fmt.Errorf("%s has the stripes of another index: %w", index.Object, store.ErrDamaged)
	}
	return nil
}

// lostIndex reports whether err means that a lookup index is missing or damaged, and if so tells maintenance.
func (s *Scanner) lostIndex(id table.ID, object string, err error) bool {
	lost := errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged)
	if lost && s.OnLost != nil {
		s.OnLost(id, object)
	}
	return lost
}
