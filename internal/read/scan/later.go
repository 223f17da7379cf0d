package scan

import (
	"context"
	"fmt"
	"hash/maphash"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// This file tells a request that is sent again after a restore which of its table's rows are later than it. See table.FirstLanding.

// rankedRows are those from an id up to that of the next rankedRows. They share a table.Record.RankSince.
type rankedRows struct {
	first table.RowID
	rank  uint64
}

// ranksAfter returns those of the versions above after, in order.
func (s *Scanner) ranksAfter(ctx context.Context, src *source, after uint64, restore table.Epoch) (ranks []rankedRows, _ error) {
	err := s.eachRecord(ctx, src, max(after, src.manifest.Trimmed), src.Head.Version, func(r *table.Record) (bool, error) {
		next := r.FirstRow
		for i := range r.Writes {
			if rank := r.RankSince(restore, i); r.Writes[i].Rows > 0 && (ranks == nil || ranks[len(ranks)-1].rank != rank) {
				ranks = append(ranks, rankedRows{next, rank})
			}
			next += table.RowID(r.Writes[i].Rows)
		}
		return true, nil
	})
	return ranks, err
}

// lastBeforeNextRestore returns the last version that was made before the restore which came after this one. src must have its whole tail.
func (s *Scanner) lastBeforeNextRestore(ctx context.Context, src *source, restore table.Epoch) (_ uint64, failed error) {
	trimmed := src.manifest.Trimmed
	n := sort.Search(int(src.Head.Version-trimmed), func(i int) bool {
		next, err := s.recordAfter(ctx, src, trimmed+uint64(i))
		if err != nil {
			failed = err
		}
		return err != nil || next.Ticket.Incarnation.RestoredIn() > restore
	})
	return trimmed + uint64(n), failed
}

// WithoutLater leaves out of the rows found those that were written after a request had first landed. It looks only at the versions above after.
func (s *Scanner) WithoutLater(ctx context.Context, name string, found Found, first table.FirstLanding, after uint64) (Found, error) {
	return again(func() (Found, error) {
		src, err := s.relocate(ctx, found.Table, name, after)
		from := after
		if err == nil && after == 0 {
			from, err = s.lastBeforeNextRestore(ctx, &src, first.Restore)
			from = min(from, first.Version)
		}
		if err != nil {
			return found, err
		}
		ranks, err := s.ranksAfter(ctx, &src, from, first.Restore)
		var later table.RowSetBuilder
		for i, r := range ranks {
			end := src.Head.NextRow
			if i+1 < len(ranks) {
				end = ranks[i+1].first
			}
			if r.rank > first.Version {
				later.AddRange(r.first, end)
			}
		}
		left := found
		left.Rows = found.Rows.Without(later.Finish())
		return left, err
	})
}

// MaxLaterKeys are kept by one LaterKeys, at LaterKeyBytes each. The rows of later versions are then read for each write.
const MaxLaterKeys, LaterKeyBytes = 1 << 20, 36

// LaterKeys has the keys that have been written to a keyed table since a restore. Thousands of writes are sent again after one,
// and with it each reads only the rows that have landed since the one before. It is safe for concurrent use.
type LaterKeys struct {
	table   table.ID
	restore table.Epoch // the one before that, as in the writes' table.FirstLanding
	looks   atomic.Uint64
	size    atomic.Int64

	turn *semaphore.Weighted // guards the rest
	// look is the number of the last look at the table, and through the version up to which the keys are here.
	look, through uint64
	nextRow       table.RowID // the table's, at that look
	keyRanks
}

// keyRanks has the highest rank of each key's rows, by the key's digest. A collision only refuses a write.
type keyRanks struct {
	ofKey map[uint64]uint64
	ofAll uint64 // of a truncation
}

func (k *keyRanks) hasLater(keys map[uint64]uint64, than uint64) bool {
	for key := range keys {
		if k.ofKey[key] > than {
			return true
		}
	}
	return k.ofAll > than
}

// NewLaterKeys returns an empty one, for the writes whose table.FirstLanding has that restore.
func NewLaterKeys(id table.ID, restore table.Epoch) *LaterKeys {
	return &LaterKeys{table: id, restore: restore, turn: semaphore.NewWeighted(1), keyRanks: keyRanks{ofKey: map[uint64]uint64{}}}
}

// Later is what a search for a write's later rows has found. It has seen all those below SearchedBelow.
type Later struct {
	Found         bool
	SearchedBelow table.RowID
}

// Bytes returns about how much memory it holds.
func (l *LaterKeys) Bytes() int64 { return (1 + l.size.Load()) * LaterKeyBytes }

// KeysOf returns a digest of the key of each row in a write's file. key is the table's table.Schema.Key.
func KeysOf(key table.Schema, file []byte) ([]uint64, error) {
	batch, err := rows.Decode(key, file)
	if err != nil {
		return nil, err
	}
	digests := make([]uint64, batch.Rows)
	var text []byte
	for row := range digests {
		text = rows.AppendKey(text[:0], batch.Columns, row)
		digests[row] = maphash.Bytes(keyValuesSeed, text)
	}
	return digests, nil
}

// HasLaterRow reports whether any of the KeysOf a write has had a change since a restore that is later than the version in which
// the write had first landed. It sees all that was acknowledged before the call.
func (s *Scanner) HasLaterRow(ctx context.Context, name string, l *LaterKeys, keys []uint64, version uint64) (Later, error) {
	asked := l.looks.Load()
	own := keyRanks{ofKey: map[uint64]uint64{}}
	for _, digest := range keys {
		own.ofKey[digest] = 0
	}

	if err := l.turn.Acquire(ctx, 1); err != nil {
		return Later{}, fmt.Errorf("%w: %w", table.ErrBusy, err)
	}
	defer l.turn.Release(1)
	if isFull := len(l.ofKey) >= MaxLaterKeys; l.look <= asked || isFull { // Otherwise a look has begun since the call did.
		if _, err := again(func() (struct{}, error) { return struct{}{}, s.catchUpKeys(ctx, name, l, &own) }); err != nil {
			return Later{}, err
		}
	}
	return Later{l.hasLater(own.ofKey, version) || own.hasLater(own.ofKey, version), l.nextRow}, nil
}

// catchUpKeys reads the keys that have landed since l's last look. It gives own the ranks of its keys that l has no room for.
func (s *Scanner) catchUpKeys(ctx context.Context, name string, l *LaterKeys, own *keyRanks) error {
	look, after := l.looks.Add(1), l.through
	r, err := s.keysAfter(ctx, l.table, name, after)
	if err == nil && l.look == 0 {
		r.after, err = s.lastBeforeNextRestore(ctx, &r.source, l.restore)
	}
	if err != nil {
		return err
	}
	ranks, err := s.ranksAfter(ctx, &r.source, r.after, l.restore)
	if err == nil && len(ranks) > 0 {
		err = r.withSuperseded(ctx, true) // A row that has been erased has left a later one of its key, or a tombstone.
	}
	var text []byte
	if err == nil && len(ranks) > 0 {
		err = r.eachKey(ctx, func(k *rows.KeyRows) bool {
			for row := range k.Rows {
				if i := sort.Search(len(ranks), func(i int) bool { return ranks[i].first > k.ID(row) }); i > 0 {
					text = l.add(k, row, ranks[i-1].rank, own, text)
				}
			}
			return true
		})
	}
	if l.size.Store(int64(len(l.ofKey))); err != nil {
		return err
	}
	if l.look, l.through, l.nextRow = look, r.Version, r.source.Head.NextRow; len(l.ofKey) >= MaxLaterKeys {
		l.through = r.after
	}
	return nil
}

// add notes one row's rank. text is memory for its key.
func (l *LaterKeys) add(k *rows.KeyRows, row int, rank uint64, own *keyRanks, text []byte) []byte {
	if lacks := k.Lacks(row); lacks == table.LacksAll {
		return text
	} else if truncates := lacks == table.LacksKey; truncates {
		l.ofAll = max(l.ofAll, rank)
		return text
	}
	text = rows.AppendKey(text[:0], k.Key, row)
	digest := maphash.Bytes(keyValuesSeed, text)
	if len(l.ofKey) < MaxLaterKeys {
		l.ofKey[digest] = max(l.ofKey[digest], rank)
	} else if known, isOwn := own.ofKey[digest]; isOwn {
		own.ofKey[digest] = max(known, rank)
	}
	return text
}
