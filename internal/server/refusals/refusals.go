// Package refusals counts what a node's doors have lately refused or diverted, for the status page.
// A clean write never comes here.
//
// Clients choose the tables and the reasons, so there is room for only a few entries, and what finds
// none is counted more coarsely, until it is frequent enough to take another's place. An entry holds a client's data, and is forgotten soon after its last use.
package refusals

import (
	"cmp"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// maxOwn entries name their token, and maxPerToken of those the same one. Up to maxShared
	// name only a table and a reason. Beyond that there is one for each error code.
	maxOwn, maxPerToken, maxShared = 32, 8, 48
	// maxText bounds each text of an entry.
	maxText = 240
	// longestKept leaves an operator time to come and look, unless the room is needed.
	longestKept, givesWayAfter = 15 * time.Minute, time.Minute
	sweepEvery                 = time.Second
	// Others stands for the tokens or the tables that are not counted apart.
	Others = "*"
)

// Key is what is counted apart.
type Key struct {
	Token    string `json:"token"` // its name; empty if it is not valid
	Table    string `json:"table"`
	Reason   string `json:"reason"`
	Diverted bool   `json:"diverted"`
}

// Entry counts refused attempts at a write, or diverted rows. It has the newest as an example.
type Entry struct {
	Key
	Count  int64     `json:"count"`
	Last   time.Time `json:"last"`
	Error  string    `json:"error"`
	Record string    `json:"record,omitempty"` // the start of the bad row, if there is one
	// Recent is Count with less weight for what is older: see weight.go. A Log has it as of Last, and gives it out as of the present.
	Recent float64 `json:"recent"`

	coarseReason string
}

// Log is safe for concurrent use. A nil one counts nothing.
type Log struct {
	keep   time.Duration
	nameOf func(token string) string

	mu       sync.Mutex
	entries  map[Key]*Entry
	sweeping bool // a sweep is due
	waiting  contenders
}

// New returns a log that keeps no example for much more than half of eraseWithin. A row can only be
// deleted after it has come, so its example is gone well before the deadline. nameOf must not block.
func New(eraseWithin time.Duration, nameOf func(token string) string) *Log {
	return &Log{keep: min(longestKept, eraseWithin/2), nameOf: nameOf, entries: map[Key]*Entry{}}
}

// position is how an error about a row begins.
var position = regexp.MustCompile(`^(line|row|item|record) \d+: `)

// Refused counts an attempt that was answered with a door's error code.
func (l *Log) Refused(c limit.Client, code string, err error) {
	if l == nil {
		return
	}
	e := Entry{Count: 1, Error: err.Error()}
	switch {
	case errors.Is(err, table.ErrUnavailable): // That is the node's doing, and one restart would fill the log with it.
		e.Key = Key{Token: Others, Table: Others, Reason: code}
	case errors.Is(err, table.ErrInvalid):
		e.Key = l.keyOf(c, rows.Reason(e.Error[len(position.FindString(e.Error)):]))
	default:
		e.Key = l.keyOf(c, code)
	}
	if bad, ok := errors.AsType[*rows.BadRow](err); ok {
		e.Record = bad.Record
	}
	l.add(e, code)
}

// Diverted counts the rejects of a write that has landed.
func (l *Log) Diverted(c limit.Client, bad []rows.BadRows) {
	if l == nil {
		return
	}
	for _, b := range bad {
		e := Entry{Key: l.keyOf(c, b.Reason), Count: b.Count, Error: b.First.Error(), Record: b.First.Record}
		e.Diverted = true
		l.add(e, rows.OtherReasons)
	}
}

// keyOf counts all strangers as one token, and leaves out what is no table's name.
func (l *Log) keyOf(c limit.Client, reason string) Key {
	k := Key{Token: l.nameOf(c.Token), Reason: clip(reason)}
	if table.CheckName(c.Table) == nil {
		k.Table = strings.Clone(c.Table)
	}
	return k
}

func (l *Log) add(e Entry, coarseReason string) {
	e.Error, e.Record = clip(e.Error), clip(e.Record)
	l.mu.Lock()
	defer l.mu.Unlock()
	e.Last, e.Recent, e.coarseReason = time.Now(), float64(e.Count), coarseReason
	if l.entries[e.Key] == nil {
		l.makeRoom(e.Last)
		e.Key = l.place(&e)
	}
	l.count(e)
	if !l.sweeping {
		l.sweeping = true
		time.AfterFunc(sweepEvery, l.sweep)
	}
}

// makeRoom keeps the trouble that is over from hiding the trouble that has just begun.
func (l *Log) makeRoom(now time.Time) {
	if len(l.entries) >= maxOwn {
		maps.DeleteFunc(l.entries, func(_ Key, e *Entry) bool { return now.Sub(e.Last) > givesWayAfter })
	}
}

// count adds e to the entry of its key, which keeps the newer example.
func (l *Log) count(e Entry) {
	if old := l.entries[e.Key]; old != nil {
		older := *old
		if e.Last.Before(older.Last) {
			e, older = older, e
		}
		e.Count, e.Recent = e.Count+older.Count, e.Recent+decayed(older.Recent, e.Last.Sub(older.Last))
	}
	l.entries[e.Key] = &e
}

func (e *Entry) coarsest() Key { return Key{Others, Others, e.coarseReason, e.Diverted} }

// place returns the finest key for which there is room, or for which e has won some.
func (l *Log) place(e *Entry) Key {
	k, held := e.Key, 0
	for other := range l.entries {
		if other.Token == k.Token {
			held++
		}
	}
	shared, hasShare := Key{Others, k.Table, k.Reason, k.Diverted}, held < maxPerToken
	switch {
	case k == e.coarsest():
		return k
	case hasShare && len(l.entries) < maxOwn:
		return k
	case l.displaces(e, k, func(rival Key) bool { return rival.Token == k.Token || hasShare && rival.Token != Others }):
		return k
	case hasShare && len(l.entries) < maxShared, l.entries[shared] != nil:
		return shared
	case hasShare && l.displaces(e, shared, func(Key) bool { return true }):
		return shared
	}
	return e.coarsest()
}

// displaces counts e towards a key that has no entry. If that now outweighs the lightest of its rivals, it moves that one's count to the coarsest entry.
func (l *Log) displaces(e *Entry, k Key, isRival func(Key) bool) bool {
	weight := l.waiting.add(k, e.Recent, e.Last)
	var lightest *Entry
	for _, rival := range l.entries {
		if !isRival(rival.Key) || rival.Key == rival.coarsest() {
			continue
		}
		if needed := displacingFactor * decayed(rival.Recent, e.Last.Sub(rival.Last)); needed < weight {
			lightest, weight = rival, needed
		}
	}
	if lightest == nil {
		return false
	}
	delete(l.entries, lightest.Key)
	lightest.Key, e.Recent = lightest.coarsest(), l.waiting.take(k)
	l.count(*lightest)
	return true
}

// sweep runs only while there are entries.
func (l *Log) sweep() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.entries, func(_ Key, e *Entry) bool { return time.Since(e.Last) >= l.keep })
	l.sweeping = len(l.entries) > 0
	if l.sweeping {
		time.AfterFunc(sweepEvery, l.sweep)
	}
}

// clip copies, so that an entry never holds on to a request's memory.
func clip(s string) string {
	if len(s) > maxText {
		s = s[:maxText] + "…"
	}
	return strings.Clone(strings.ToValidUTF8(s, "\uFFFD"))
}

// Entries returns them in no order.
func (l *Log) Entries() (all []Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, e := range l.entries {
		all = append(all, *e)
		all[len(all)-1].Recent = decayed(e.Recent, now.Sub(e.Last))
	}
	return all
}

// Merge adds up several nodes' entries, and returns them with those first that have lately been the most frequent.
func Merge(entries []Entry) []Entry {
	sums := map[Key]Entry{}
	for _, e := range entries {
		sum := sums[e.Key]
		count, recent := sum.Count+e.Count, sum.Recent+e.Recent
		if !e.Last.Before(sum.Last) {
			sum = e
		}
		sum.Count, sum.Recent = count, recent
		sums[e.Key] = sum
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(b.Recent, a.Recent), cmp.Compare(b.Count, a.Count),
			cmp.Compare(a.Table, b.Table), cmp.Compare(a.Token, b.Token), cmp.Compare(a.Reason, b.Reason))
	})
}
