package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// maxExamples bounds the violations of one kind that are kept.
const maxExamples = 5

// Findings collects violations. It is safe for concurrent use, and its zero value is ready.
type Findings struct {
	mu    sync.Mutex
	kept  []Violation
	count map[Broken]int
}

// Add notes violations. Past the first few of a kind they are dropped.
func (f *Findings) Add(violations ...Violation) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.count == nil {
		f.count = map[Broken]int{}
	}
	for _, v := range violations {
		if f.count[v.Broken]++; f.count[v.Broken] <= maxExamples {
			f.kept = append(f.kept, v)
		}
	}
}

// List returns the violations that were kept.
func (f *Findings) List() []Violation {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.kept)
}

// Checker holds a finished record against the tables as they are afterwards.
type Checker struct {
	record   *Record
	key      func(write int32) string
	findings *Findings
	attempts [][]int32 // by table
	reads    [][]Read  // by table
	landed   []bool    // by write
	deletes  bool      // the record has some
	owners   sync.Map  // incarnation → the name of its node
}

// NewChecker returns a checker that reports to findings. key gives a write's key in the history.
func NewChecker(r *Record, key func(write int32) string, findings *Findings) *Checker {
	c := &Checker{
		record: r, key: key, findings: findings,
		attempts: make([][]int32, len(r.Tables)), reads: make([][]Read, len(r.Tables)), landed: make([]bool, len(r.Writes)),
	}
	c.deletes = slices.ContainsFunc(r.Writes, func(w Write) bool { return w.Deletes != nil })
	for i, t := range r.Attempts {
		table := r.Writes[t.Write].Table
		c.attempts[table] = append(c.attempts[table], int32(i))
	}
	for _, read := range r.Reads {
		c.reads[read.Table] = append(c.reads[read.Table], read)
	}
	return c
}

// Check checks one table. base is its version before the run, chain its history from there,
// fetched after the last attempt ended, and readBack reads that together cover that chain.
// Different tables may be checked at the same time.
func (c *Checker) Check(table int, base uint64, chain []Version, readBack []Read) {
	t := c.newTableCheck(table, base, newLandings(c.key, c.record.Attempts, c.attempts[table]))
	if i := slices.IndexFunc(chain, Version.releasesName); i >= 0 {
		t.report(Unasked, "version %d is a %s, which no one sent", chain[i].Version, chain[i].Kind)
	}
	t.check(chain, slices.Concat(c.reads[table], readBack))
}

// Landed tells of each write whether a history that was checked has it.
func (c *Checker) Landed() []bool { return c.landed }

func (c *Checker) newTableCheck(table int, base uint64, writes *landings) *tableCheck {
	return &tableCheck{Checker: c, name: c.record.Tables[table], base: base, writes: writes}
}

func (t *tableCheck) check(chain []Version, reads []Read) {
	if !t.checkChain(chain) {
		return // versions cannot be told apart, so nothing else can be judged
	}
	steps := make([]step, 0, len(t.writes.all)+len(reads))
	var attempts []Attempt
	for i := range t.writes.all {
		l := &t.writes.all[i]
		attempts = t.writes.appendAttempts(attempts[:0], l)
		t.checkAnswers(l, attempts)
		if s, ok := l.step(attempts); ok {
			steps = append(steps, s)
		}
	}
	for _, read := range reads {
		t.checkRows(read)
		if !read.Pinned {
			steps = append(steps, step{begin: read.Sent, end: read.Answered, version: read.Version, read: true, node: read.Node})
		}
	}
	for later, earlier := range outOfOrder(steps) {
		broken := Reordered
		if later.read {
			broken = StaleRead
		}
		t.report(broken, "%s began at %v, after %s had ended at %v", t.describe(later), later.begin, t.describe(earlier), earlier.end)
	}
}

type tableCheck struct {
	*Checker
	name   string
	base   uint64
	writes *landings
	live   []liveWrite // in the order of the history, if the record has deletes
	totals []Tally     // totals[i] is the rows of the i versions after base
}

func (t *tableCheck) report(b Broken, format string, args ...any) {
	t.findings.Add(Violationf(b, "table %s: %s", t.name, fmt.Sprintf(format, args...)))
}

func (t *tableCheck) describe(s step) string {
	if s.read {
		return fmt.Sprintf("a read of version %d on %s", s.version, t.record.Nodes[s.node])
	}
	return fmt.Sprintf("write %s of version %d", t.key(s.write), s.version)
}

// checkChain walks the history, and finds each write's version and each version's rows.
func (t *tableCheck) checkChain(chain []Version) (gapless bool) {
	t.totals = make([]Tally, 1, len(chain)+1)
	var last [2]uint64
	for i, v := range chain {
		if parent := t.base + uint64(i); v.Version != parent+1 || v.Parent != parent {
			t.report(BrokenChain, "version %d, with parent %d, follows version %d", v.Version, v.Parent, parent)
			return false
		}
		ticket, ok := parseTicket(v.Ticket)
		if !ok || slices.Compare(ticket[:], last[:]) < 0 {
			t.report(BrokenChain, "version %d has ticket %q, after %d.%d", v.Version, v.Ticket, last[0], last[1])
		}
		last = ticket
		if owner, _ := t.owners.LoadOrStore(ticket[1], v.Node); owner != v.Node {
			t.report(BrokenChain, "incarnation %d belongs to both %s and %s", ticket[1], owner, v.Node)
		}
		total := t.totals[i]
		for _, e := range v.Writes {
			t.checkEntry(v, e, &total)
		}
		if v.Kind == "delete" || v.Kind == "update" { // It sends no update, so one has removed rows unasked.
			t.checkDelete(v, &total)
		}
		t.totals = append(t.totals, total)
	}
	return true
}

func parseTicket(s string) (ticket [2]uint64, ok bool) {
	counter, incarnation, _ := strings.Cut(s, ".")
	a, errA := strconv.ParseUint(counter, 10, 64)
	b, errB := strconv.ParseUint(incarnation, 10, 64)
	return [2]uint64{a, b}, errA == nil && errB == nil
}

func (t *tableCheck) checkEntry(v Version, e Entry, total *Tally) {
	l := t.writes.find(e.Key)
	if l == nil {
		total.Count += e.Rows // another client's
		return
	}
	if l.version != 0 {
		t.report(Doubled, "write %s is in versions %d and %d", e.Key, l.version, v.Version)
	}
	if after := t.record.Writes[l.write].After; after != 0 {
		if before := t.writes.find(t.key(after - 1)); before == nil || before.version == 0 {
			t.report(Overtaken, "write %s is in version %d, and %s is not before it", e.Key, v.Version, t.key(after-1))
		}
	}
	l.version, t.landed[l.write] = v.Version, true
	if t.deletes {
		t.live = append(t.live, liveWrite{l, map[int32]bool{}})
	}
	rows := t.record.Writes[l.write].Rows
	if e.Rows != int64(rows) || v.Kind != "append" {
		t.report(Partial, "write %s sent %d rows, but version %d (%s) lists %d", e.Key, rows, v.Version, v.Kind, e.Rows)
	}
	for row := range rows {
		total.Add(l.write, row)
	}
}

// checkAnswers holds what a write's attempts were told against where it is.
func (t *tableCheck) checkAnswers(l *landing, attempts []Attempt) {
	var first *Attempt // acknowledgment
	fresh := 0
	for i, attempt := range attempts {
		if !attempt.Outcome.Acknowledged() {
			continue
		}
		if first == nil || attempt.Answered < first.Answered {
			first = &attempts[i]
		}
		if attempt.Outcome == Landed {
			fresh++
		}
		switch node := t.record.Nodes[attempt.Node]; {
		case l.version == 0:
			t.report(Lost, "%s acknowledged write %s as version %d at %v", node, t.key(l.write), attempt.Version, attempt.Answered)
		case l.version != attempt.Version:
			t.report(Misplaced, "%s acknowledged write %s as version %d, but it is in %d", node, t.key(l.write), attempt.Version, l.version)
		}
	}
	// Only attempts sent before the first acknowledgment can have caused it.
	causes := 0
	for _, attempt := range attempts {
		if first != nil && attempt.Sent > first.Answered {
			if attempt.Outcome == Landed {
				fresh = max(fresh, 2)
			}
		} else if attempt.Outcome.MayLand() {
			causes++
		}
	}
	switch {
	case fresh > 1:
		t.report(Doubled, `a repeat of write %s was told "duplicate": false: %+v`, t.key(l.write), attempts)
	case l.version != 0 && causes == 0:
		t.report(RefusedLands, "write %s is in version %d, but every attempt was refused: %+v", t.key(l.write), l.version, attempts)
	case first != nil && first.Outcome == Duplicate && causes == 1:
		t.report(RefusedLands, "write %s was called a duplicate, but no other attempt could have landed: %+v", t.key(l.write), attempts)
	}
}

// step returns the time within which a write that is in the history must have landed.
func (l *landing) step(attempts []Attempt) (step, bool) {
	s := step{begin: never, end: never, version: l.version, write: l.write}
	for _, attempt := range attempts {
		if attempt.Outcome.MayLand() {
			s.begin = min(s.begin, attempt.Sent)
		}
		if attempt.Outcome.Acknowledged() {
			s.end = min(s.end, attempt.Answered)
		}
	}
	return s, l.version != 0 && s.begin != never
}

// checkRows holds the rows that a read returned against those of the versions it covers.
func (t *tableCheck) checkRows(r Read) {
	head := t.base + uint64(len(t.totals)-1)
	if r.Version > head {
		t.report(BrokenChain, "%s served version %d, but the history ends at %d", t.record.Nodes[r.Node], r.Version, head)
		return
	}
	if r.After < t.base || r.Version < r.After {
		return // stale, which the order of the steps shows
	}
	from, to := t.totals[r.After-t.base], t.totals[r.Version-t.base]
	want := Tally{Count: to.Count - from.Count, Sum: to.Sum - from.Sum}
	if r.Rows == want {
		return
	}
	broken := [...]Broken{Partial, Damaged, Doubled}[1+cmp.Compare(r.Rows.Count, want.Count)]
	t.report(broken, "at %v, %s returned %d rows for versions %d to %d, which are not the %d rows of their writes",
		r.Sent, t.record.Nodes[r.Node], r.Rows.Count, r.After+1, r.Version, want.Count)
}

// never is the end of a write that was not acknowledged.
const never = time.Duration(math.MaxInt64)
