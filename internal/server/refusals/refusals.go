// Package refusals counts what a node's doors have lately refused or diverted, for the status page.
// A clean write never comes here.
//
// Clients choose the tables and the reasons, so there is room for only a few entries, and what finds
// none is counted more coarsely. An entry holds a client's data, and is forgotten soon after its last use.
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
	// longestKept leaves an operator time to come and look.
	longestKept = 15 * time.Minute
	// Others stands for the tokens or the tables that found no room.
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
}

// Log is safe for concurrent use. A nil one counts nothing.
type Log struct {
	keep   time.Duration
	nameOf func(token string) string

	mu      sync.Mutex
	entries map[Key]*Entry
}

// New returns a log that keeps no example for more than half of eraseWithin. A row can only be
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
	e := Entry{Key: Key{Reason: code}, Count: 1, Error: err.Error()}
	if errors.Is(err, table.ErrInvalid) {
		e.Reason = rows.Reason(e.Error[len(position.FindString(e.Error)):])
	}
	if bad, ok := errors.AsType[*rows.BadRow](err); ok {
		e.Record = bad.Record
	}
	l.add(c, code, e)
}

// Diverted counts the rejects of a write that has landed.
func (l *Log) Diverted(c limit.Client, bad []rows.BadRows) {
	if l == nil {
		return
	}
	for _, b := range bad {
		l.add(c, rows.OtherReasons, Entry{Key: Key{Reason: b.Reason, Diverted: true}, Count: b.Count, Error: b.First.Error(), Record: b.First.Record})
	}
}

func (l *Log) add(c limit.Client, coarseReason string, e Entry) {
	// Strangers all count as one token, whatever tables they name.
	e.Token = l.nameOf(c.Token)
	if table.CheckName(c.Table) == nil {
		e.Table = strings.Clone(c.Table)
	}
	e.Reason, e.Error, e.Record = clip(e.Reason), clip(e.Error), clip(e.Record)

	l.mu.Lock()
	defer l.mu.Unlock()
	e.Key, e.Last = l.place(e.Key, coarseReason), time.Now()
	if old := l.entries[e.Key]; old != nil {
		e.Count += old.Count
	} else {
		time.AfterFunc(l.keep, l.forgetter(e.Key))
	}
	l.entries[e.Key] = &e
}

// place returns the finest key for which there is room.
func (l *Log) place(k Key, coarseReason string) Key {
	if l.entries[k] != nil {
		return k
	}
	held := 0
	for other := range l.entries {
		if other.Token == k.Token {
			held++
		}
	}
	shared := Key{Others, k.Table, k.Reason, k.Diverted}
	switch {
	case held < maxPerToken && len(l.entries) < maxOwn:
		return k
	case held < maxPerToken && len(l.entries) < maxShared, l.entries[shared] != nil:
		return shared
	}
	return Key{Others, Others, coarseReason, k.Diverted}
}

func (l *Log) forgetter(k Key) func() {
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if left := l.keep - time.Since(l.entries[k].Last); left > 0 {
			time.AfterFunc(left, l.forgetter(k))
		} else {
			delete(l.entries, k)
		}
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
	for _, e := range l.entries {
		all = append(all, *e)
	}
	return all
}

// Merge adds up several nodes' entries, and returns them with the highest count first.
func Merge(entries []Entry) []Entry {
	sums := map[Key]Entry{}
	for _, e := range entries {
		sum := sums[e.Key]
		count := sum.Count + e.Count
		if !e.Last.Before(sum.Last) {
			sum = e
		}
		sum.Count = count
		sums[e.Key] = sum
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Table, b.Table), cmp.Compare(a.Token, b.Token), cmp.Compare(a.Reason, b.Reason))
	})
}
