package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// In a keyed table, a row that an engine's statement adds replaces whatever its key has by then. So a statement
// must not land after a write to one of its keys that it has not read. See journal/r5-statements-on-keyed-tables.md.

// Watch has the keys that one statement removes or adds, and how far the table has been searched for writes to them.
type Watch struct {
	// Version is the last that has been searched. It starts as the one that the statement read.
	Version uint64
	// Written means that such a write has been found, or can't be ruled out. Any later search finds so too.
	Written bool

	// digests are the same on all nodes, so that every try at a commit gets the same verdict. A collision only refuses a statement.
	digests []uint64
	sorted  int  // how many of them were there at the last sort
	tooMany bool // so every key counts as one of them
}

// maxWatched keys take 32 MB, and up to twice that while they are gathered.
const maxWatched = 4_000_000

// AddFile adds the keys of some new rows. key is the table's table.Schema.Key.
func (w *Watch) AddFile(key table.Schema, file []byte) error {
	batch, err := rows.Decode(key, file)
	if err == nil {
		w.add(&rows.KeyRows{Rows: batch.Rows, Key: batch.Columns})
	}
	return err
}

func (w *Watch) add(k *rows.KeyRows) (more bool) {
	var key []byte
	for row := 0; row < k.Rows && !w.tooMany; row++ {
		key = rows.AppendKey(key[:0], k.Key, row)
		if w.digests = append(w.digests, table.Digest(key)); len(w.digests) >= 2*maxWatched {
			w.sort()
		}
	}
	return !w.tooMany
}

func (w *Watch) sort() {
	if w.sorted == len(w.digests) {
		return
	}
	slices.Sort(w.digests)
	if w.digests = slices.Compact(w.digests); len(w.digests) > maxWatched {
		w.digests, w.tooMany = nil, true
	}
	w.sorted = len(w.digests)
}

// missesAll reports whether some changes leave all of w's keys alone. w must be sorted.
func (w *Watch) missesAll(k *rows.KeyRows) bool {
	var key []byte
	for row := range k.Rows {
		if k.Lacks(row) == table.LacksAll {
			continue
		}
		key = rows.AppendKey(key[:0], k.Key, row)
		_, watched := slices.BinarySearch(w.digests, table.Digest(key))
		if truncates := k.Lacks(row) == table.LacksKey; watched || truncates || w.tooMany {
			return false
		}
	}
	return true
}

// WatchRows adds the keys of the rows found to found.Watch.
func (s *Scanner) WatchRows(ctx context.Context, name string, found Found) error {
	if found.Rows.IsEmpty() {
		return nil
	}
	seen, err := again(func() (seen int64, _ error) {
		r, err := s.keysAfter(ctx, found.Table, name, 0)
		if err != nil {
			return 0, err
		}
		err = r.only(found.Rows, found.Version).eachKey(ctx, func(k *rows.KeyRows) bool {
			seen += int64(k.Rows)
			return found.Watch.add(k)
		})
		return seen, err
	})
	if errors.Is(err, errEnough) {
		return nil
	} else if err == nil && seen < found.Rows.Len() { // Some have been erased meanwhile.
		found.Watch.Written = true
	}
	return err
}

// FindWrites is Refresh for rows that have a Watch, which it takes up to the newest version.
func (s *Scanner) FindWrites(ctx context.Context, name string, old Found) (Found, error) {
	found, err := s.Refresh(ctx, name, old)
	if err != nil {
		return found, err
	}
	w := found.Watch
	w.sort()
	return again(func() (Found, error) {
		r, err := s.keysAfter(ctx, found.Table, name, w.Version)
		if err != nil {
			return found, err
		}
		if err = r.withSuperseded(ctx, false); err == nil {
			err = r.eachKey(ctx, w.missesAll)
		}
		if errors.Is(err, errEnough) || errors.Is(err, table.ErrExpired) {
			w.Written, err = true, nil
		}
		if err == nil {
			w.Version, found.NextRow = r.Version, r.source.Head.NextRow
		}
		return found, err
	})
}

// keysAfter returns a read of the keys that have landed after a version, dead or not.
func (s *Scanner) keysAfter(ctx context.Context, id table.ID, name string, after uint64) (*Result, error) {
	src, err := s.relocate(ctx, id, name, after)
	if err != nil {
		return nil, err
	}
	r, err := s.atHead(ctx, src)
	if err != nil {
		return nil, err
	}
	r.after = after
	return r.reading(r.selection.Keys(false, false)), nil
}
