// Package rowindex keeps an index in a node's memory, from the hash of a value to the ids of the rows that may have it.
//
// Without it, a lookup asks the store about every part of a table, even if its row is in the row cache. The index of one
// column is a list of runs, each for a span of row ids. No compaction or alteration changes an id, and rows only ever leave,
// so a run stays true for as long as its table.RowSpace lasts. The index only rules rows out: readers test those that are left.
//
// Package scan makes the runs, and says when. See journal/r7-an-index-in-memory.md.
package rowindex

import (
	"slices"
	"sort"
	"sync"
	"time"
	"weak"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// IdleLife is how long the runs of a column stay after its last lookup. That is how a dropped table or column leaves.
	IdleLife = 10 * time.Minute
	// A column that has had no lookup for yieldAfter gives up its memory to any other.
	yieldAfter     = time.Minute
	sweepEvery     = IdleLife / 8
	columnOverhead = 256
)

// Key names one column.
type Key struct {
	table.RowSpace
	Field table.FieldID
}

// Index is safe for concurrent use.
type Index struct {
	limit int64

	mu         sync.Mutex
	bytes      int64
	columns    map[Key]*column
	sweepIsDue bool
}

type column struct {
	runs  Runs // A list is replaced, and never changed.
	bytes int64
	used  time.Time
	tending
}

// Runs is in order, without overlaps.
type Runs []*Run

// New returns an index of at most so many bytes.
func New(bytes int64) *Index { return &Index{limit: bytes, columns: map[Key]*column{}} }

// Bytes returns about how much memory it takes.
func (x *Index) Bytes() int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.bytes
}

// Runs returns those of a column.
func (x *Index) Runs(key Key) Runs {
	x.mu.Lock()
	defer x.mu.Unlock()
	if c := x.columns[key]; c != nil {
		return c.runs
	}
	return nil
}

// Overlapping returns those that have any id of s.
func (runs Runs) Overlapping(s table.RowSpan) Runs {
	if s.Len() == 0 {
		return nil
	}
	runs = runs[:sort.Search(len(runs), func(i int) bool { return runs[i].First >= s.End })]
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].End > s.First }):]
}

// Spans returns the ids that they cover.
func (runs Runs) Spans() (spans table.RowSpans) {
	for _, r := range runs {
		spans = spans.Append(r.RowSpan)
	}
	return spans
}

// Find returns the rows of s that may have one of some keys, and those among them about which the runs know nothing.
// The reader must leave out all rows that had been removed by the version removedBy. It calls yield now and then.
func (runs Runs) Find(s table.RowSpan, keys []uint64, removedBy uint64, yield func()) (places, unknown table.RowSpans) {
	runs = runs.Overlapping(s)
	if tooNew := func(r *Run) bool { return r.Through > removedBy && !r.IsWhole() }; slices.ContainsFunc(runs, tooNew) {
		runs = slices.DeleteFunc(slices.Clone(runs), tooNew)
	}
	all := table.SpansOf(s)
	unknown = all.Without(runs.Spans())
	places = slices.Clone(unknown)
	for i, key := range keys {
		if i > 0 {
			yield()
		}
		places = table.SpansOf(appendPlaces(places, runs, key)...)
	}
	return places.And(all), unknown
}

// Add puts a run in the place of any that it overlaps, unless there is no room for it or its column has gone.
func (x *Index) Add(key Key, run *Run) (added bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	c := x.columns[key]
	if c == nil {
		return false
	}
	victims, ok := x.room(c, run.RowSpan, run.Bytes())
	if !ok {
		return false
	}
	for other, n := range victims {
		x.set(other, other.runs[n:])
	}
	before := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].End > run.First })
	x.set(c, slices.Concat(c.runs[:before], Runs{run}, c.runs[before+len(c.runs.Overlapping(run.RowSpan)):]))
	return true
}

// Drop takes out those of a column's runs for which gone is true.
func (x *Index) Drop(key Key, gone func(*Run) bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if c := x.columns[key]; c != nil {
		x.set(c, slices.DeleteFunc(slices.Clone(c.runs), gone))
	}
}

// HasRoom reports whether Add would take a run of so many bytes.
func (x *Index) HasRoom(key Key, s table.RowSpan, bytes int64) (ok bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if c := x.columns[key]; c != nil {
		_, ok = x.room(c, s, bytes)
	}
	return ok
}

// room returns how many of their oldest runs some columns must give up, so that c can have a run for s.
// Idle columns go first. The others share the memory evenly, and each keeps its newest rows.
func (x *Index) room(c *column, s table.RowSpan, bytes int64) (victims map[*column]int, ok bool) {
	for _, replaced := range c.runs.Overlapping(s) {
		bytes -= replaced.Bytes()
	}
	victims, freed, idleSince := map[*column]int{}, map[*column]int64{}, time.Now().Add(-yieldAfter)
	for over := x.bytes + bytes - x.limit; over > 0; {
		var victim *column
		most := int64(-1)
		for _, other := range x.columns {
			if victims[other] == len(other.runs) {
				continue
			}
			oldest, claim := other.runs[victims[other]], other.bytes-freed[other]
			var gives bool
			switch {
			case other == c:
				gives = oldest.End <= s.First
			case other.used.Before(idleSince):
				gives, claim = true, claim+x.limit
			default: // It must stay the larger, or the two would take turns.
				gives = claim-oldest.Bytes() >= c.bytes+bytes-freed[c]
			}
			if gives && claim > most {
				victim, most = other, claim
			}
		}
		if victim == nil {
			return nil, false
		}
		size := victim.runs[victims[victim]].Bytes()
		victims[victim], freed[victim], over = victims[victim]+1, freed[victim]+size, over-size
	}
	return victims, true
}

func (x *Index) set(c *column, runs Runs) {
	x.bytes -= c.bytes
	c.runs, c.bytes = slices.Clone(runs), columnOverhead // The copy lets go of the runs before these.
	for _, r := range runs {
		c.bytes += r.Bytes()
	}
	x.bytes += c.bytes
}

func (x *Index) sweepLater() {
	if x.sweepIsDue || len(x.columns) == 0 {
		return
	}
	x.sweepIsDue = true
	index := weak.Make(x) // The timer must not keep an index that has been given up.
	time.AfterFunc(sweepEvery, func() {
		if x := index.Value(); x != nil {
			x.sweep()
		}
	})
}

func (x *Index) sweep() {
	x.mu.Lock()
	defer x.mu.Unlock()
	for key, c := range x.columns {
		if time.Since(c.used) >= IdleLife {
			x.bytes -= c.bytes
			delete(x.columns, key)
		}
	}
	x.sweepIsDue = false
	x.sweepLater()
}
