package sim

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
)

const (
	rowsInAWrite = 20
	// patience is how long a client waits before it starts another attempt beside the first.
	patience = 3 * time.Second
	// retryEpochs is the 15 minutes for which a key may be sent again.
	retryEpochs = table.Epoch(15 * time.Minute / table.EpochLength)
)

// clients sends writes, and sends each again under its name until it is acknowledged.
type clients struct {
	*world
	loads     int // counts changes of load, so that the old one's timer knows to stop
	writes    []*write
	open      int // writes still being retried
	attempts  map[table.Attempt]*attempt
	producers []*producer
	waits     []time.Duration
	uploads   []time.Duration
	linger    time.Duration // the most that a request takes from its arrival until it is submitted
	exactly   bool          // each takes all of that
	repeats   float64       // the share of a plain load's writes that are sent twice
	size      int           // of each write's rows, or 0 for a few dozen bytes
}

// write is one name in one table.
type write struct {
	table    *history
	name     table.Name
	change   table.Change
	epoch    table.Epoch    // when it was first sent
	after    uint64         // the table's version then
	retried  bool           // it is sent until it is acknowledged, not just once
	pending  int            // attempts without an answer
	outcome  commit.Outcome // of the last that had one
	landed   *attempt
	before   *write // must land first
	landedAt time.Duration
	batch    *batch // of a Kafka producer
	parts    int    // of an edit
	doomed   bool   // it is an update, and a row that it removes has been seen to be gone
}

// attempt is one request to one node.
type attempt struct {
	write      *write
	process    *process
	digest     uint64
	generation uint64
	lastField  table.FieldID // 0 unless it has dropped unknown fields
	rows       []byte
	id         table.Attempt
	object     *object
	charge     *admission.Write // nil unless it was admitted
	began      time.Duration
	epoch      table.Epoch // that its node knew when it arrived
	outcome    commit.Outcome
	landedIn   uint64
	named      []*object
	committed  bool
	inLane     bool           // an uploader was sent its description
	removal    *table.Removal // of a delete or an update
	parts      []table.Write

	// These are of a Kafka producer's.
	inquiry       bool
	resumesBefore uint64
	done          func(commit.Result)
}

// load starts a stream of writes, with repeats and changes among them.
func (c *clients) load(perSecond int) {
	c.loads++
	if perSecond == 0 {
		return
	}
	load, mean := c.loads, float64(time.Second)/float64(perSecond)
	var next func()
	next = func() {
		if load == c.loads {
			c.after(time.Duration(c.rand.ExpFloat64()*mean), next)
			c.arrive()
		}
	}
	next()
}

func (c *clients) arrive() {
	t := c.catalog.tables[0] // the hot one
	if c.chance(0.5) {
		t = c.catalog.tables[c.rand.IntN(len(c.catalog.tables))]
	}
	p := c.anyProcess()
	if !c.stage.mixed {
		w := c.newWrite(t, table.ByKey)
		if c.persist(w, p); c.repeats > 0 && c.chance(c.repeats) {
			delay := []time.Duration{0, c.between(0, time.Second)}[c.rand.IntN(2)]
			c.after(delay, func() { c.send(w, c.anyProcess(), false) })
		}
		return
	}
	if c.stage.altered && c.chance(0.15) {
		c.alter(t, p)
	}
	switch dice := c.rand.IntN(100); {
	case dice < 12 && len(c.writes) > 0:
		if old := c.writes[c.rand.IntN(len(c.writes))]; old.name.Kind != table.ByNode && c.remembered(old) {
			c.send(old, p, dice < 2)
		}
	case dice < 18:
		c.checkpoint(t, p)
	case dice < 20:
		column := table.Column{Name: "c" + strconv.Itoa(c.rand.IntN(4)), Type: table.Type{Primitive: table.Int}}
		c.change(t, p, table.Change{Kind: table.AddColumn, Column: column, Generation: c.generationFor(t)})
	case dice < 30 || c.stage.unnamed:
		c.send(c.newWrite(t, table.ByNode), p, false)
	case dice < 36:
		// An ordered producer has several writes in flight, and they overtake each other.
		first, second := c.newOrdered(t), c.newOrdered(t)
		c.persist(second, p)
		c.after(c.between(0, 30*time.Millisecond), func() { c.persist(first, c.anyProcess()) })
	default:
		w := c.newWrite(t, table.ByKey+table.NameKind(dice%2))
		c.persist(w, p)
		if dice >= 90 {
			c.send(w, c.anyProcess(), false)
		}
	}
}

// anyProcess returns nil if none runs.
func (c *clients) anyProcess() *process {
	first := c.rand.IntN(len(c.hosts))
	for i := range c.hosts {
		if p := c.hosts[(first+i)%len(c.hosts)].process; p != nil {
			return p
		}
	}
	return nil
}

func (c *clients) newWrite(t *history, kind table.NameKind) *write {
	w := &write{table: t, epoch: c.catalog.epoch, after: t.head.Version}
	w.name = table.Name{Kind: kind, Key: "w" + strconv.Itoa(len(c.writes))}
	if kind == table.ByProducer {
		w.name.Key, w.name.Sequence = "depot", uint64(len(c.writes)+1)
	}
	c.writes = append(c.writes, w)
	return w
}

// newOrdered returns the next write of a table's ordered producer.
func (c *clients) newOrdered(t *history) *write {
	w := c.newWrite(t, table.ByStream)
	if w.name.Key = "ordered"; t.ordered != nil {
		w.follow(t.ordered)
	}
	t.ordered = w
	return w
}

func (w *write) landedIn(version uint64) bool { return w.landed != nil && w.landed.landedIn == version }

// follow puts a write into another's stream, right behind it.
func (w *write) follow(before *write) {
	w.before, w.name = before, table.StreamName(before.name.Key, before.name.Place().Plus(rowsInAWrite))
}

// maintain stands in for the owners of tables whose tails are bounded. It is slack, so that
// tails do fill, until the script is over: recovery must be judged by the cluster's pace, not by its.
func (c *clients) maintain() {
	every := 300 * time.Millisecond
	if c.hurried() {
		every = 30 * time.Millisecond
	}
	c.after(c.around(every), c.maintain)
	for _, t := range c.catalog.tables {
		if reaches(t.tail(), c.maxTail, 2) && (!c.hurried() || t.changing == nil || t.changing.pending == 0) {
			c.checkpoint(t, c.anyProcess())
		}
	}
}

func (c *clients) hurried() bool { return c.stage.over && !c.Slack }

func (c *clients) checkpoint(t *history, p *process) {
	if change, ok := c.store.checkpoint(t); ok && !t.noCheckpoints {
		c.change(t, p, change)
	}
}

func (c *clients) change(t *history, p *process, change table.Change) {
	w := c.newWrite(t, table.ByNode)
	w.change, t.changing = change, w
	c.send(w, p, false)
}

func (c *clients) remembered(w *write) bool {
	return !w.name.Kind.Expires() || c.catalog.epoch < w.epoch+retryEpochs
}

func (c *clients) persist(w *write, first *process) {
	w.retried = true
	c.open++
	c.send(w, first, false)
	c.retryAfter(w, 200*time.Millisecond)
}

// retryAfter backs off, and doesn't wait for ever on an attempt that hangs.
func (c *clients) retryAfter(w *write, pause time.Duration) {
	c.after(c.around(pause), func() {
		if !c.remembered(w) {
			c.settle(w)
		}
		if !w.retried {
			return
		}
		if w.pending == 0 || pause == patience && w.pending < 3 {
			c.send(w, c.anyProcess(), false)
		}
		c.retryAfter(w, min(2*pause, patience))
	})
}

func (c *clients) retryIfIdle(w *write) {
	if w.retried && w.pending == 0 {
		c.send(w, c.anyProcess(), false)
	}
}

func (c *clients) settle(w *write) {
	if w.retried {
		w.retried = false
		c.open--
	}
}

// send starts an attempt, with the write's own body or with another.
func (c *clients) send(w *write, p *process, otherBody bool) *attempt {
	t := c.prepare(w, p, otherBody)
	if p != nil {
		c.start(t)
	}
	return t
}

func (c *clients) prepare(w *write, p *process, otherBody bool) *attempt {
	t := &attempt{write: w, process: p, began: c.now, digest: uint64(table.Checksum([]byte(w.name.String())))}
	if t.generation = c.generationFor(w.table); w.table.root.Erased {
		c.settle(w)
	}
	if c.stage.mixed && t.digest%8 == 0 && w.parts == 0 {
		t.lastField = w.table.root.LastField
	}
	t.removal, t.inquiry = w.change.Removal, w.doomed
	if otherBody {
		t.digest++
	}
	if p != nil && w.change.Kind == 0 {
		t.rows = c.newRows()
	}
	return t
}

func (c *clients) start(t *attempt) {
	p := t.process
	c.counts[Attempts]++
	t.write.pending++
	p.attempts = append(p.attempts, t)
	t.epoch = max(p.epoch, 1)
	if c.linger == 0 {
		p.do(func() { p.take(t) })
		return
	}
	// Its body has to come and be parsed. A node that was paused only starts on that when it wakes.
	wait := c.linger
	if !c.exactly {
		wait = c.between(0, wait)
	}
	p.do(func() { c.after(wait, func() { p.do(func() { p.take(t) }) }) })
}

// newRows returns bytes that no other attempt has. A few are too many to hedge, or to send to a peer.
func (c *clients) newRows() []byte {
	size := c.size
	switch {
	case size != 0:
	case c.stage.mixed && c.chance(0.001):
		size = 1100 << 10
	case c.stage.mixed && c.chance(0.01):
		size = 40 << 10
	default:
		size = 16 + c.rand.IntN(48)
	}
	rows := make([]byte, size)
	binary.BigEndian.PutUint64(rows, c.rand.Uint64())
	binary.BigEndian.PutUint64(rows[size-8:], c.rand.Uint64())
	return rows
}

// entry returns what there is to commit, but for where its objects are.
func (t *attempt) entry() commit.Entry {
	w := t.write
	e := commit.Entry{Table: w.table.id, Write: table.Write{Name: w.name, Digest: t.digest}, Change: w.change}
	if w.change.Kind == 0 {
		e.Change.Kind, e.Write.Rows, e.Write.File = table.Append, rowsInAWrite, table.File{Length: int64(len(t.rows)), Checksum: table.Checksum(t.rows)}
		e.Generation, e.LastField, e.Fields = t.generation, t.lastField, t.lastField
	}
	if w.parts > 0 {
		e.Generation, e.Parts = t.generation, t.parts
	}
	if w.doomed && t.inquiry {
		e.Change = table.Change{Kind: table.Append}
	} else if t.removal != nil {
		if e.Change.Removal, e.Change.Generation = t.removal, t.generation; t.removal.Large {
			e.Write.File.Length = 1
		}
	}
	e.Inquiry, e.ResumesBefore, e.Began = t.inquiry, t.resumesBefore, t.epoch
	return e
}

// waited leaves out the time for which an ordered write had to wait for the one before it.
func (t *attempt) waited(now time.Duration) time.Duration {
	switch before := t.write.before; {
	case before == nil:
		return now - t.began
	case before.landed == nil:
		return 0
	default:
		return now - max(t.began, before.landedAt)
	}
}

func (t *attempt) noteStall(now time.Duration) {
	h, table := t.process.host, t.write.table
	h.stall, table.stall = max(h.stall, t.waited(now)), max(table.stall, t.waited(now))
}

func (c *clients) onNumbered(a *machine.Attempt) {
	t := a.Caller.(*attempt)
	if t.id == a.Write.Attempt {
		return
	}
	if c.attempts[t.id] == t { // It has been uploaded again, so its earlier entry must never land.
		c.watch.onAnswer(t, commit.Result{Outcome: commit.NotWritten})
		earlier := *t
		earlier.outcome, c.attempts[t.id] = commit.NotWritten, &earlier
	}
	t.id, c.attempts[a.Write.Attempt] = a.Write.Attempt, t
}

func (c *clients) onCommitting(a *machine.Attempt) {
	t := a.Caller.(*attempt)
	if c.onNumbered(a); t.rows != nil && t.landedIn == 0 {
		t.object = c.store.objects[a.Write.File.Object]
	}
	if t.committed {
		c.counts[UploadedAgain]++
	}
	if t.committed = true; !t.inquiry {
		t.name(t.object)
	}
}

func (c *clients) answer(t *attempt, r commit.Result) {
	p, w := t.process, t.write
	if t.outcome != 0 {
		c.violate(Protocol, "an answer to attempt %v, which awaits none", t.id)
	}
	r = c.Bug.onAnswer(r)
	c.watch.onAnswer(t, r)
	t.outcome, w.outcome = r.Outcome, r.Outcome
	w.pending--
	p.release(t, r.Outcome == commit.Landed || r.Outcome == commit.Duplicate)
	at := slices.Index(p.attempts, t)
	p.attempts = slices.Delete(p.attempts, at, at+1)
	t.noteStall(c.now)
	if t.done != nil {
		t.done(r)
	}
	switch r.Outcome {
	case commit.Landed:
		c.counts[Acknowledged]++
		if c.waits = append(c.waits, c.now-t.began); c.now-t.began > 250*time.Millisecond {
			c.counts[SlowWrites]++
		}
	case commit.Duplicate:
		c.counts[Duplicates]++
	case commit.NameReused:
		c.counts[NamesReused]++
	case commit.Superseded:
		c.counts[Superseded]++
	case commit.NotWritten:
		c.counts[NotWritten]++
		return
	case commit.Backlogged:
		c.counts[Backlogged]++
		if c.hurried() && w.retried {
			// Or one refusal would hold up an ordered producer's later writes for all of its back-off.
			c.after(c.around(100*time.Millisecond), func() { c.retryIfIdle(w) })
		}
		return
	case commit.Stale:
		c.counts[Stale]++
		if !w.doomed || !t.inquiry {
			return
		}
		c.watch.onConflict(w)
	case commit.Unknown:
		if c.counts[Unknown]++; !t.inLane && !w.landedIn(r.Version) {
			c.counts[InDoubt]++
		}
		return
	case commit.Forgotten:
		c.counts[TooLate]++
		return
	case commit.Outdated:
		c.counts[Outdated]++
		if w.refresh(); c.remembered(w) {
			c.after(c.around(10*time.Millisecond), func() { c.retryIfIdle(w) })
		}
		return
	case commit.ColumnExists, commit.Invalid:
	case commit.Blocked:
		c.violate(Protocol, "attempt %v ends without an outcome", t.id)
	}
	c.settle(w)
}
