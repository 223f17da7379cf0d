package verify

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A check of a large table outlasts garbage collection's grace, so some of the objects that it set out to read are gone by their turn.

var errReplaced = errors.New("maintenance has replaced it")

// replacements is a store that adds errReplaced to the error of such an object.
type replacements struct {
	watched
	catalog Catalog
	table   table.ID
	archive *archive.Archive // for the newest manifest
	listed  map[string]bool  // by the manifest that is being checked
	asked   sync.Map         // the keys that the check has asked for
}

func newReplacements(s watched, catalog Catalog, id table.ID) *replacements {
	return &replacements{watched: s, catalog: catalog, table: id, archive: archive.New(s)}
}

func objectsOf(root table.Root, m *archive.Manifest) map[string]bool {
	objects := map[string]bool{root.Manifest: true}
	for object := range m.Objects() {
		objects[object] = true
	}
	return objects
}

func (r *replacements) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	r.asked.Store(key, true)
	b, err := r.watched.Get(ctx, key, offset, length)
	if errors.Is(err, store.ErrNotFound) && r.isReplaced(ctx, key) {
		return nil, fmt.Errorf("%w: %w", err, errReplaced)
	}
	return b, err
}

// List is how a reader finds the size of an object of which it has only the key.
func (r *replacements) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		empty := true
		for o, err := range r.watched.List(ctx, prefix, after) {
			if empty = false; err != nil {
				r.giveUp(err)
			}
			if !yield(o, err) {
				return
			}
		}
		if empty && r.isReplaced(ctx, prefix) {
			yield(store.Object{}, fmt.Errorf("%s: %w", prefix, errReplaced))
		}
	}
}

// isReplaced reports whether the table has given up one of the listed objects since the check began.
func (r *replacements) isReplaced(ctx context.Context, object string) bool {
	if !r.listed[object] {
		return false
	}
	now, err := r.catalog.ReadID(ctx, r.table, math.MaxUint64)
	if err != nil {
		r.giveUp(err)
		return false
	}
	m, err := r.archive.Manifest(ctx, now.Root)
	return err == nil && !objectsOf(now.Root, m)[object]
}

// history yields the versions after one, up to the head that is being checked. Where a segment has been replaced, it goes on in the newest ones.
// It ends with errReplaced if those no longer have the next version.
func (c *checker) history(ctx context.Context, after uint64) iter.Seq2[table.Record, error] {
	return func(yield func(table.Record, error) bool) {
		for snap := c.snap; ; {
			var failure error
			for r, err := range c.archive.History(ctx, snap, after) {
				if failure = err; err != nil {
					break
				}
				if !yield(r, nil) || r.Version == c.snap.Head.Version {
					return
				}
				after = r.Version
			}
			if failure == nil {
				return
			}
			if errors.Is(failure, errReplaced) {
				snap, failure = c.newestWith(ctx, after+1)
			}
			if failure != nil {
				yield(table.Record{}, failure)
				return
			}
		}
	}
}

// newestWith returns the table as it is now, if its history still has a version.
func (c *checker) newestWith(ctx context.Context, version uint64) (table.Snapshot, error) {
	snap, err := c.catalog.ReadID(ctx, c.snap.ID, 0)
	if err != nil {
		c.store.giveUp(err)
		return snap, err
	}
	m, err := c.archive.Manifest(ctx, snap.Root)
	if err == nil && m.Trimmed >= version {
		err = errReplaced
	}
	return snap, err
}
