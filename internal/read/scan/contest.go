package scan

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// contest finds the dead rows of a keyed table at one version. It puts the keys of the unsettled rows into a map, streams
// the settled rows' keys past that, and then plays the changes of each key in the map in the order of their landing.
// So its memory goes by the unsettled rows, and its time by all keys. See journal/r5-keyed-tables.md.
type contest struct {
	*Result
	table.Settlement
	keys *rows.Selection
	// takenBy has the rows of each of Removals, and taken those of all.
	takenBy []table.RowSet
	taken   table.RowSet
	// secret is set only if the contest is to settle the table. It then digs graves.
	secret *table.GraveSecret
	dug    []table.Grave

	mu   sync.Mutex // guards dead, and the changes of the share at hand
	dead table.RowSetBuilder
}

const (
	// A contest holds about shareBytes at most. If the keys need more, it divides them into shares and reads the table for each.
	shareBytes = 128 << 20
	// A change takes about changeBytes, and a key keyBytes besides its text.
	changeBytes, keyBytes = 48, 64
	usualRowBytes         = changeBytes + keyBytes + 16
	// The settled rows are read in slices of about sliceRows, of which a read takes so many at once.
	sliceRows, maxSlicesAtOnce = 1 << 20, 8
)

// never is the id of a row that no table gets to.
const never = table.RowID(math.MaxInt64)

func (r *Result) newContest(ctx context.Context) (*contest, error) {
	s, err := r.Settlement(ctx)
	return &contest{Result: r, Settlement: s, keys: r.selection.Keys(false, len(s.Truncations) > 0)}, err
}

// isOver reports whether all rows are settled.
func (c *contest) isOver() bool { return c.Below >= c.source.Head.NextRow }

func (c *contest) decide(ctx context.Context) error {
	if err := c.readRemovals(ctx); err != nil {
		return err
	}
	return c.inShares(ctx, int64(c.source.Head.NextRow-c.Below), (*share).findDead)
}

func (c *contest) readRemovals(ctx context.Context) error {
	var all table.RowSetBuilder
	for _, at := range c.Removals {
		ids, err := c.removedAt(ctx, at.Version)
		if err != nil {
			return err
		}
		c.takenBy = append(c.takenBy, ids)
		all.AddSet(ids)
	}
	c.taken = all.Finish()
	return nil
}

// takenRows returns a read of them.
func (c *contest) takenRows() *Result {
	r := c.reading(c.keys)
	if c.taken.IsEmpty() {
		r.left = 0
		return r
	}
	return r.only(c.taken, c.Removals[0].Version-1)
}

// goneAt returns the id of the first row that landed after a user or a truncation had removed this one.
func (c *contest) goneAt(k *rows.KeyRows, row int) table.RowID {
	id, at := k.ID(row), never
	if c.taken.Has(id) {
		at = c.Removals[slices.IndexFunc(c.takenBy, func(ids table.RowSet) bool { return ids.Has(id) })].NextRow
	}
	for i := range c.Truncations {
		if t := &c.Truncations[i]; t.Covers(id, k.Source(row)) {
			at = min(at, t.Row)
		}
	}
	return at
}

// share is a contest among the keys whose hashes leave the remainder number when they are divided by of.
type share struct {
	*contest
	number, of uint64
	room       int // how many more bytes it may take
	slots      map[string]int32
	changes    []change
	standings  []standing // by slot, once it has been played
	from       outcome    // zero unless it goes on from an earlier one
}

// change is a row, as far as a contest cares.
type change struct {
	id, goneAt        table.RowID
	rank              table.Rank
	slot              int32
	removes, unranked bool
}

var shareSeed = maphash.MakeSeed()

// inShares has find go through all keys, of at most so many rows. If a share has too many, find returns errEnough.
func (c *contest) inShares(ctx context.Context, count int64, find func(*share, context.Context) error) error {
	// Most contests are small, and must not wait behind the large ones.
	if c.keys.IsFiltered() || count*usualRowBytes <= largeFetch || c.Version < c.source.Head.Version {
		if err := find(&share{contest: c, of: 1, room: largeFetch}, ctx); !errors.Is(err, errEnough) {
			return err
		}
	}
	room := c.scanner.contests.Take
	if c.secret != nil {
		room = c.scanner.settling.Await
	}
	release, err := room(ctx, min(count*usualRowBytes, shareBytes))
	if err != nil {
		return err
	}
	defer release()
	var divide func(number, of, into uint64) error
	divide = func(number, of, into uint64) (err error) {
		for i := uint64(0); i < into && err == nil; i++ {
			if err = find(&share{contest: c, number: number + i*of, of: of * into, room: c.scanner.shareBytes}, ctx); errors.Is(err, errEnough) {
				err = divide(number+i*of, of*into, 4)
			}
		}
		return err
	}
	if c.keys.IsFiltered() || c.Version < c.source.Root.Through {
		count = 0 // It may be far too high.
	}
	return divide(0, 1, uint64(1+count*usualRowBytes/shareBytes))
}

func (s *share) has(key []byte) bool {
	return s.of == 1 || maphash.Bytes(shareSeed, key)%s.of == s.number
}

// enter puts the keys of a read's rows into the map, and notes their changes. One key can't be divided, so that never has too many.
func (s *share) enter(ctx context.Context, r *Result) error {
	var key []byte
	return r.eachKey(ctx, func(k *rows.KeyRows) bool {
		if s.slots == nil {
			s.slots = map[string]int32{}
		}
		for row := range k.Rows {
			if key = rows.AppendKey(key[:0], k.Key, row); !s.has(key) {
				continue
			} else if k.Lacks(row) >= table.LacksKey {
				s.dead.Add(k.ID(row))
				continue
			}
			slot, known := s.slots[string(key)]
			if !known {
				slot, s.room = int32(len(s.slots)), s.room-keyBytes-len(key)
				s.slots[string(key)] = slot
			}
			s.changes, s.room = append(s.changes, s.changeOf(k, row, slot)), s.room-changeBytes
		}
		return s.room > 0 || len(s.slots) <= 1
	})
}

func (s *share) changeOf(k *rows.KeyRows, row int, slot int32) change {
	return change{
		id: k.ID(row), goneAt: s.goneAt(k, row), rank: k.Rank(row), slot: slot,
		removes: k.Removes(row), unranked: k.Lacks(row) == table.LacksNewestBy,
	}
}

func (s *share) findDead(ctx context.Context) error {
	for _, unsettled := range []*Result{s.reading(s.keys), s.takenRows()} {
		unsettled.after = max(s.Through, s.from.version)
		if err := s.enter(ctx, unsettled); err != nil {
			return err
		}
	}
	truncated := slices.ContainsFunc(s.Truncations, func(t table.Truncation) bool { return t.Row >= s.Below })
	if len(s.slots) == 0 && !truncated {
		return nil
	} else if len(s.slots) == len(s.from.slots) && s.from.version > 0 {
		return s.play(ctx)
	}
	group, failed := errgroup.WithContext(ctx)
	if group.SetLimit(min(tuning.Cores, maxSlicesAtOnce)); s.secret != nil {
		group.SetLimit(1)
	}
	for _, settled := range append(s.slices(), s.takenRows()) {
		settled.Version = s.Through
		group.Go(func() error { return s.meet(failed, settled, truncated) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.play(ctx)
}

// slices returns reads that together have all settled rows which are left.
func (s *share) slices() (reads []*Result) {
	var first table.RowID
	cut := func(end table.RowID) {
		r := s.reading(s.keys)
		r.leaveOut(first.Earlier().Or(table.RowRange(end, s.source.Head.NextRow)))
		reads, first = append(reads, r), end
	}
	var count int64
	for i := 0; i < len(s.source.manifest.Files) && !s.keys.NamesKeys(); i++ {
		f := cmp.Or(s.source.manifest.Files[i].Live, &s.source.manifest.Files[i])
		for count += f.Rows; count >= sliceRows; {
			count -= sliceRows
			if end := f.EndRow() - table.RowID(float64(count)/float64(f.Rows)*float64(f.Rows+f.Holes)); end < s.Below {
				cut(end)
			}
		}
	}
	cut(s.Below)
	return reads
}

// meet notes those of some settled rows whose keys are in the map. Whole keys are compared, and not just their hashes.
func (s *share) meet(ctx context.Context, settled *Result, truncated bool) error {
	var key []byte
	var met []change
	var covered table.RowSetBuilder
	err := settled.eachKey(ctx, func(k *rows.KeyRows) bool {
		for row := range k.Rows {
			key = rows.AppendKey(key[:0], k.Key, row)
			if slot, known := s.slots[string(key)]; known && int(slot) >= len(s.from.keys) {
				met = append(met, s.changeOf(k, row, slot))
			} else if truncated && s.goneAt(k, row) != never && !s.taken.Has(k.ID(row)) {
				covered.Add(k.ID(row))
			}
		}
		return true
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changes = append(s.changes, met...)
	s.dead.AddSet(covered.Finish())
	return err
}

// standing is what the changes so far have made of a key.
type standing struct {
	row   *change    // nil if it has none
	floor table.Rank // that of its highest removal
	dug   table.Rank // the floor that has a grave
}

// apply is the rule of keyed tables.
func (k *standing) apply(next *change) {
	if k.row != nil && k.row.goneAt <= next.id {
		k.row = nil
	}
	highest := k.floor
	if k.row != nil {
		highest = k.row.rank
	}
	if next.unranked {
		next.rank = highest
	}
	switch {
	case next.goneAt <= next.id: // A truncation has overtaken it.
	case next.removes && next.rank >= highest:
		k.row, k.floor = nil, next.rank
	case next.removes:
		k.floor = max(k.floor, next.rank)
	case next.rank >= highest:
		k.row = next
	}
}

func (s *share) play(ctx context.Context) error {
	runs, err := s.graves(ctx)
	if err != nil {
		return err
	}
	keys := s.recalled()
	if s.standings = keys; len(runs) > 0 {
		for key, slot := range s.slots {
			floor := table.Floor(runs, key, s.Version)
			keys[slot] = standing{floor: max(floor, keys[slot].floor), dug: floor}
		}
	}
	slices.SortFunc(s.changes, func(a, b change) int { return cmp.Compare(a.id, b.id) })
	for i := range s.changes {
		keys[s.changes[i].slot].apply(&s.changes[i])
	}
	for i := range s.changes {
		next := &s.changes[i]
		if shown := keys[next.slot].row == next && next.goneAt == never; !shown && !s.taken.Has(next.id) {
			s.dead.Add(next.id)
		}
	}
	if s.secret != nil {
		for key, slot := range s.slots {
			if k := &keys[slot]; k.floor > k.dug {
				s.dug = append(s.dug, s.secret.Grave(key, k.floor, s.Version))
			}
		}
	}
	return nil
}

// findDeleted is for leaveOutDeleted. It keeps the removals, which say of a key only that it has gone.
func (s *share) findDeleted(ctx context.Context) error {
	if err := s.enter(ctx, s.takenRows()); err != nil || len(s.slots) == 0 {
		return err
	}
	deletedAt := make([]table.RowID, len(s.slots))
	for _, deleted := range s.changes {
		deletedAt[deleted.slot] = max(deletedAt[deleted.slot], deleted.goneAt)
	}
	var key []byte
	return s.reading(s.keys).eachKey(ctx, func(k *rows.KeyRows) bool {
		for row := range k.Rows {
			key = rows.AppendKey(key[:0], k.Key, row)
			if slot, known := s.slots[string(key)]; known && k.ID(row) < deletedAt[slot] && !k.Removes(row) {
				s.dead.Add(k.ID(row))
			}
		}
		return true
	})
}
