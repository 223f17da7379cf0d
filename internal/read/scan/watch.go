package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// In a keyed table, a row that an engine's statement adds replaces whatever its key has by then. So a statement
// must not land after a write to one of its keys that it has not read. See journal/r5-statements-on-keyed-tables.md.

// Watch has the changes after which one statement must not land, and how far the table has been searched for them.
type Watch struct {
	// Keys says that those include the writes to the keys that the statement removes or adds.
	// Version is the last that has been searched for them. It starts as the one that the statement read.
	Keys    bool
	Version uint64
	// Guards have the other changes.
	Guards []Guard
	// Written means that a write to one of the keys has been found, or can't be ruled out. Any later search finds so too.
	Written bool
	// Refusal is that of the guard whose change has been found, if any. That too never passes.
	Refusal error

	// digests are the same on all nodes, so that every try at a commit gets the same verdict. A collision only refuses a statement.
	digests []uint64
	sorted  int  // how many of them were there at the last sort
	tooMany bool // so every key counts as one of them

	// ranks has the newest_by of the rows that the statement removes, by their keys. While all of those are there,
	// a new row with a lower one loses, and so leaves the table as the statement has read it.
	ranks     map[string]table.Rank
	rankBytes int
	removing  int64
}

// Guard refuses a statement if a version above After has a write that Conflicts. After rises as the history is searched.
type Guard struct {
	After     uint64
	Conflicts func(*table.Record, *table.Write) bool
	Refusal   error
}

// IsOver reports whether the statement must be refused. w may be nil.
func (w *Watch) IsOver() bool { return w != nil && (w.Written || w.Refusal != nil) }

// maxWatched keys take 32 MB, and up to twice that while they are gathered.
const maxWatched = 4_000_000

// Each of Watch.ranks takes about rankBytes besides its key. The keys beyond maxRankBytes get none, so any write to them counts.
const rankBytes, maxRankBytes = 64, 16 << 20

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

func (w *Watch) addRanks(k *rows.KeyRows) {
	for row := 0; row < k.Rows && w.rankBytes < maxRankBytes; row++ {
		if rank := k.Rank(row); rank != 0 {
			key := rows.AppendKey(nil, k.Key, row)
			w.ranks[string(key)], w.rankBytes = rank, w.rankBytes+len(key)+rankBytes
		}
	}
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
		if !k.Removes(row) && k.Rank(row) < w.ranks[string(key)] {
			continue
		}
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
		found.Watch.ranks, found.Watch.rankBytes, found.Watch.removing = map[string]table.Rank{}, 0, found.Rows.Len()
		err = r.only(found.Rows, found.Version).eachKey(ctx, func(k *rows.KeyRows) bool {
			seen += int64(k.Rows)
			found.Watch.addRanks(k)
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
	if found.NextRow = never; len(w.Guards) > 0 {
		found.NextRow, err = s.CheckGuards(ctx, found.Table, name, w)
	}
	if err != nil || !w.Keys || w.IsOver() {
		return found, err
	}
	if w.sort(); found.Rows.Len() < w.removing {
		w.ranks = nil
	}
	return again(func() (Found, error) {
		r, err := s.keysAfter(ctx, found.Table, name, w.Version)
		if err != nil {
			return found, err
		}
		if err = r.withSuperseded(ctx, false); err == nil {
			err = r.eachKeyButTombstones(ctx, w.missesAll)
		}
		if errors.Is(err, errEnough) || errors.Is(err, table.ErrExpired) {
			w.Written, err = true, nil
		}
		if err == nil {
			w.Version, found.NextRow = r.Version, min(found.NextRow, r.source.Head.NextRow)
		}
		return found, err
	})
}

// CheckGuards takes w's guards up to the newest version, and returns the id of the next row after that.
func (s *Scanner) CheckGuards(ctx context.Context, id table.ID, name string, w *Watch) (table.RowID, error) {
	return again(func() (table.RowID, error) {
		src, err := s.relocate(ctx, id, name, slices.MinFunc(w.Guards, func(a, b Guard) int { return cmp.Compare(a.After, b.After) }).After)
		for i := 0; i < len(w.Guards) && err == nil && w.Refusal == nil; i++ {
			var found bool
			if found, err = s.hasConflict(ctx, &src, &w.Guards[i]); found {
				w.Refusal = w.Guards[i].Refusal
			}
		}
		return src.Head.NextRow, err
	})
}

// hasConflict reports whether src has a change that g refuses, or may have.
func (s *Scanner) hasConflict(ctx context.Context, src *source, g *Guard) (found bool, _ error) {
	if g.After >= src.Head.Version {
		return false, nil
	}
	err := s.eachRecord(ctx, src, g.After, src.Head.Version, func(r *table.Record) (bool, error) {
		found = slices.ContainsFunc(r.Writes, func(w table.Write) bool { return !w.HasTombstones() && g.Conflicts(r, &w) })
		return !found, nil
	})
	if errors.Is(err, table.ErrExpired) {
		return true, nil
	} else if err == nil {
		g.After = src.Head.Version
	}
	return found, err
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
