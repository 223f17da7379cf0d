package scan

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// An engine knows nothing of a table's key. It expects to find every row that it adds, beside all those that it has not removed.
// A forecast says where the rule of keyed tables would make something else of its commit.

// Proposal is a commit to a keyed table that has not landed.
type Proposal struct {
	// Read is the version that the engine read. Later rows are left out of account, since a Watch finds those.
	Read   uint64
	Remove table.RowSet
	// Add yields the new rows, which have the columns of Schema. It may be read several times.
	Add    iter.Seq2[rows.File, error]
	Schema table.Schema
}

// Forecast is what a Proposal would do besides what it says.
type Forecast struct {
	// Doubles means that it adds several rows of one key.
	Doubles bool
	// Loses means that all its rows of some key would be dead at once, because of a removal or another row with a greater newest_by.
	Loses bool
	// Meets has the shown rows that it does not remove, although it adds their keys.
	Meets table.RowSet
}

var errTooManyToForecast = table.Invalidf("this kind of commit to a keyed table may add %d million rows: use several statements", maxWatched/1_000_000)

// proposedRow goes by its key's digest, as a Watch does.
type proposedRow struct {
	digest uint64
	rank   table.Rank
	// buried: its key's grave has a greater rank. outranked: one of its key's rows so far has.
	buried, outranked bool
}

// Forecast reads all the table's keys.
func (s *Scanner) Forecast(ctx context.Context, id table.ID, name string, p Proposal) (Forecast, error) {
	return again(func() (f Forecast, _ error) {
		src, err := s.relocate(ctx, id, name, 0)
		if err != nil {
			return f, err
		}
		r, err := s.atHead(ctx, src)
		if err != nil {
			return f, err
		}
		all, err := r.proposed(ctx, &p)
		if err != nil || len(all) == 0 {
			return f, err
		}
		best := slices.CompactFunc(all, func(a, b proposedRow) bool { return a.digest == b.digest })
		f, err = r.meet(ctx, &p, best)
		f.Doubles, f.Loses = len(best) < len(all), f.Loses || slices.ContainsFunc(best, func(row proposedRow) bool { return row.buried })
		return f, err
	})
}

// proposed returns p's new rows by their digests, and those of one key from the greatest rank down.
func (r *Result) proposed(ctx context.Context, p *Proposal) (all []proposedRow, _ error) {
	columns := slices.Clone(p.Schema.Key())
	parts := len(columns)
	if i := slices.IndexFunc(p.Schema, func(c table.Column) bool { return c.NewestBy }); i >= 0 {
		columns = append(columns, p.Schema[i])
	}
	var key []byte
	for file, err := range p.Add {
		if err != nil {
			return nil, err
		}
		batch, err := rows.Decode(columns, file.Bytes)
		if err != nil {
			return nil, err
		} else if len(all)+batch.Rows > maxWatched {
			return nil, errTooManyToForecast
		}
		first, keyOf := len(all), func(row int) []byte {
			key = rows.AppendKey(key[:0], batch.Columns[:parts], row)
			return key
		}
		for row := range batch.Rows {
			all = append(all, proposedRow{digest: table.Digest(keyOf(row))})
			if len(columns) > parts {
				all[first+row].rank = batch.Columns[parts].Rank(row)
			}
		}
		if err := r.eachFloor(ctx, batch.Rows, keyOf, func(row int, floor table.Rank) {
			next := &all[first+row]
			next.buried = next.buried || next.rank < floor
		}); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b proposedRow) int {
		return cmp.Or(cmp.Compare(a.digest, b.digest), cmp.Compare(b.rank, a.rank))
	})
	return all, nil
}

// meet streams the table's keys past the proposed rows, of which each key has one.
func (r *Result) meet(ctx context.Context, p *Proposal, proposed []proposedRow) (f Forecast, _ error) {
	dead, err := r.dead(ctx)
	if err != nil {
		return f, err
	}
	var met table.RowSetBuilder
	keys := r.reading(r.selection.Keys(false, false))
	keys.Version = min(p.Read, r.Version)
	var key []byte
	err = keys.eachKey(ctx, func(k *rows.KeyRows) bool {
		for row := range k.Rows {
			key = rows.AppendKey(key[:0], k.Key, row)
			i, found := slices.BinarySearchFunc(proposed, table.Digest(key), func(a proposedRow, digest uint64) int { return cmp.Compare(a.digest, digest) })
			if !found || k.Lacks(row) >= table.LacksKey {
				continue
			}
			next, id := &proposed[i], k.ID(row)
			isNewer := k.Rank(row) > next.rank
			if k.Lacks(row) == table.LacksNewestBy { // It has the greatest of its key so far.
				isNewer = next.outranked
			}
			stays := !dead.Has(id) && !p.Remove.Has(id)
			if stays {
				met.Add(id)
			}
			if isNewer {
				next.outranked, f.Loses = true, f.Loses || stays || k.Removes(row)
			}
		}
		return true
	})
	f.Meets = met.Finish()
	return f, err
}
