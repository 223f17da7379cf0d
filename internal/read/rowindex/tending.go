package rowindex

import "time"

// Lookups pay for their column's index as they go, so that one which is seldom wanted is never made.
const (
	// To index rowsPerLookup rows costs about as many requests as one lookup in a large table does without them.
	rowsPerLookup = 256 << 10
	// The first lookups earn nothing, and no more than mostCredit is saved up.
	unpaidLookups = 8
	mostCredit    = 64 * BlockRows
	// restFor is the time between two looks at a column that has needed nothing.
	restFor = 250 * time.Millisecond
	// maxColumns bounds the columns that are counted.
	maxColumns = 1 << 15
)

// tending is what a column's lookups have earned, and whether someone is spending it.
type tending struct {
	credit   int64 // in rows
	underWay bool
	growing  bool // no look has found it complete, or out of room, since the last new run
	restTill time.Time
}

// Use counts so many lookups in a column. If it returns true, the caller must bring the column's runs
// up to date, by indexing at most so many rows, and then call Tended. One caller at a time does so.
func (x *Index) Use(key Key, lookups int64) (credit int64, mustTend bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	c := x.columns[key]
	if c == nil {
		if len(x.columns) == maxColumns || x.limit == 0 {
			return 0, false
		}
		c = &column{tending: tending{growing: true, credit: -unpaidLookups * rowsPerLookup}}
		x.columns[key] = c
		x.set(c, nil)
		x.sweepLater()
	}
	c.used, c.credit = time.Now(), min(c.credit+lookups*rowsPerLookup, mostCredit)
	if c.underWay || c.credit <= 0 || c.used.Before(c.restTill) {
		return 0, false
	}
	c.underWay = true
	return c.credit, true
}

// Tended takes how many rows have been indexed.
func (x *Index) Tended(key Key, rows int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if c := x.columns[key]; c != nil {
		if c.underWay, c.growing, c.credit = false, rows > 0, c.credit-rows; rows == 0 {
			c.restTill = time.Now().Add(restFor)
		}
	}
}

// IsBusy reports whether a column has had lookups enough to pay for all of its runs, and is getting them.
func (x *Index) IsBusy(key Key) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	c := x.columns[key]
	return c != nil && c.growing && c.credit > mostCredit/2
}
