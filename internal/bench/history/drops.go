package history

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// Life is one of the tables that had a name in turn, each until it was dropped or renamed.
type Life struct {
	// It may have had the name from when its creation was sent until its drop was acknowledged. It
	// surely did from when the first was acknowledged until the second was sent.
	From, Created, Leaving, Until time.Duration
	// Chain is all its history, and ReadBack reads that together cover that.
	Chain    []Version
	ReadBack []Read
}

func (v Version) releasesName() bool { return v.Kind == "drop_table" || v.Kind == "rename_table" }

// reachedBy reports whether a node can have taken an attempt while l had the name. One whose
// client gave up may have been taken at any later time.
func (l *Life) reachedBy(a Attempt) bool {
	return a.Sent <= l.Until && (a.Answered >= l.From || a.Status == 0 && a.Outcome == Unknown)
}

// lists reports whether a version of l has a write.
func (l *Life) lists(key string, version uint64) bool {
	return version > 0 && version <= uint64(len(l.Chain)) && slices.ContainsFunc(l.Chain[version-1].Writes, func(e Entry) bool { return e.Key == key })
}

// CheckLives is Check for a name that has passed from table to table. A table's write names go with
// it, so a write that was sent again may be in several. Each is held against the attempts that can have reached it.
func (c *Checker) CheckLives(table int, lives []Life) {
	name := c.newTableCheck(table, 0, newLandings(c.key, c.record.Attempts, c.attempts[table]))
	checks := make([]*tableCheck, len(lives))
	for i := range lives {
		checks[i] = c.newTableCheck(table, 0, newLandings(c.key, nil, nil))
		checks[i].name += fmt.Sprint(" number ", i+1)
	}
	for _, i := range c.attempts[table] {
		name.deal(c.record.Attempts[i], lives, checks)
	}
	landings := map[string]int{}
	for i, life := range lives {
		t, released := checks[i], false
		for _, v := range life.Chain {
			released = released || v.releasesName()
			for _, e := range v.Writes {
				landings[e.Key]++
				if l := name.writes.find(e.Key); l != nil && (released || t.writes.find(e.Key) == nil) {
					t.report(WrongTable, "write %s is in version %d, after these attempts: %+v", e.Key, v.Version, name.writes.appendAttempts(nil, l))
				}
			}
		}
		if !released {
			t.report(Lost, "its drop was acknowledged at %v, but is not in its history", life.Until)
		}
		t.check(life.Chain, life.ReadBack)
	}
	for _, l := range name.writes.all {
		key, attempts := c.key(l.write), name.writes.appendAttempts(nil, &l)
		if landings[key] > max(len(slices.DeleteFunc(attempts, func(a Attempt) bool { return !a.Outcome.MayLand() })), 1) {
			name.report(Doubled, "write %s is in %d tables, which is more often than it was sent", key, landings[key])
		}
	}
}

// deal gives an attempt to the check of each life that it can have reached.
func (t *tableCheck) deal(a Attempt, lives []Life, checks []*tableCheck) {
	var reached []*tableCheck
	for i := range lives {
		life := &lives[i]
		if a.Status == http.StatusNotFound && a.Sent > life.Created && a.Answered < life.Leaving {
			checks[i].report(WrongAnswer, "write %s got a 404 while the table had the name: %+v", t.key(a.Write), a)
		}
		if life.reachedBy(a) && (!a.Outcome.Acknowledged() || life.lists(t.key(a.Write), a.Version)) {
			reached = append(reached, checks[i])
		}
	}
	if a.Outcome.Acknowledged() && len(reached) == 0 {
		t.report(Lost, "write %s is in no table that had the name then: %+v", t.key(a.Write), a)
	}
	if a.Outcome.Acknowledged() && len(reached) > 1 {
		a.Outcome, a.Answered = Unknown, never // The answer does not say which of them it came from.
	}
	for _, check := range reached {
		check.writes.add(a)
	}
}
