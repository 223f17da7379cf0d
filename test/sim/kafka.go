package sim

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/server/kafka/order"
	"github.com/turntable-db/turntable/internal/table"
	service "github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// This file is what `producer N` adds: idempotent Kafka producers that behave as librdkafka does, and
// their connections, which run the shipped package order. Neither knows anything that it has not been told.

const (
	maxInFlight    = 5
	requestTimeout = 3 * time.Second
)

// epochSteps is how far a producer's epoch may move between two of a partition's batches.
var epochSteps = []int32{1, 1, 2, 9001, 20001}

// producer sends batches to one partition of a topic.
type producer struct {
	*world
	stream, topic string
	issued        table.Epoch

	next    table.Place // of its next new batch
	waiting []*batch    // that it has no final answer to, oldest first
	conn    *connection
	// sent is how many of those it has sent since it last began again from the oldest. After an error it
	// is draining: it sends nothing until all its requests are answered. Then it may have to renumber.
	sent, inFlight     int
	draining, renumber bool

	batches      int
	landed       map[*history][]*batch // as each table has them now
	acknowledged []*batch
	writes       map[placeIn]*write
}

type placeIn struct {
	table *history
	first table.Place
}

// batch is some records, under whichever numbers they are sent.
type batch struct {
	producer *producer
	serial   int
	first    table.Place
	tooLarge bool
	landedIn []*history // all but the last have been erased
}

// connection is what a node keeps for one of a producer's.
type connection struct {
	*producer
	process *process
	order.Stream
	// socket keeps batches in order, as TCP does, although a process that wakes takes its steps in any.
	socket []*arrival
	// The first of unread is being prepared. The first of untold is waited for.
	unread, untold []*arrival
}

type arrival struct {
	order.Batch
	of    *batch
	first table.Place
	came  time.Duration
	// deadline is when it is to be told. It is 0 until those before it have been.
	deadline time.Duration
}

func (c *clients) startProducer(perSecond int) {
	p := &producer{
		world: c.world, stream: "kafka" + strconv.Itoa(len(c.producers)), topic: c.catalog.tables[0].name, issued: c.catalog.epoch,
		landed: map[*history][]*batch{}, writes: map[placeIn]*write{},
	}
	if c.stage.altered {
		p.topic = c.sharedName()
	}
	c.producers = append(c.producers, p)
	var tick func()
	tick = func() {
		c.after(time.Duration(c.rand.ExpFloat64()*float64(time.Second)/float64(perSecond)), tick)
		if !c.stage.over && len(p.waiting) < 2*maxInFlight {
			p.batches++
			p.waiting = append(p.waiting, &batch{producer: p, serial: p.batches, first: p.next, tooLarge: c.chance(0.05)})
			p.next = p.next.Plus(rowsInAWrite)
		}
		p.pump()
	}
	tick()
}

// busy reports whether the producer is still owed an acknowledgment.
func (p *producer) busy() bool { return len(p.waiting) > 0 && p.catalog.named(p.topic) != nil }

func (p *producer) pump() {
	if p.conn == nil || p.conn.process == nil || p.conn.process.dead {
		p.conn, p.inFlight, p.draining = &connection{producer: p, process: p.clients.anyProcess()}, 0, true
	}
	if p.draining && p.inFlight == 0 {
		p.draining, p.sent = false, 0
		if p.renumber {
			p.renumber, p.next = false, table.PlaceOf(p.next.Generation()+epochSteps[p.rand.IntN(len(epochSteps))], 0)
			for _, b := range p.waiting {
				b.first, p.next = p.next, p.next.Plus(rowsInAWrite)
			}
		}
	}
	for c := p.conn; c.process != nil && !p.draining && p.inFlight < maxInFlight && p.sent < len(p.waiting); {
		a := &arrival{of: p.waiting[p.sent], first: p.waiting[p.sent].first, came: p.now}
		p.sent, p.inFlight = p.sent+1, p.inFlight+1
		c.socket = append(c.socket, a)
		c.process.do(func() {
			c.unread, c.socket = append(c.unread, c.socket[0]), c.socket[1:]
			if len(c.unread) == 1 {
				p.after(0, func() { c.process.do(c.read) })
			}
		})
		p.after(requestTimeout+time.Second, func() {
			if p.conn == c && c.process.paused {
				p.conn = nil
			}
		})
	}
}

func (p *producer) onAnswer(c *connection, b *batch, err error) {
	if p.conn != c {
		return
	}
	p.tracef("%s hears from %s of batch %d at %v: %v", p.stream, c.process.host.name, b.serial, b.first, err)
	if p.chance(0.02) {
		p.conn = nil // The connection breaks, and this answer is lost with it.
		return
	}
	p.inFlight--
	switch {
	case err == nil && len(b.landedIn) == 0:
		p.violate(ExactlyOnce, "batch %d of %s is acknowledged, and has not landed", b.serial, p.stream)
	case err == nil:
		p.acknowledged = append(p.acknowledged, b)
	case order.Fails(err) && (len(b.landedIn) > 0 || !b.tooLarge):
		p.violate(TrueAnswers, "batch %d of %s fails with %q", b.serial, p.stream, err)
	case order.Fails(err):
		p.draining, p.renumber = true, true
		p.counts[Renumberings]++
	default:
		p.draining = true
		if errors.Is(err, table.ErrUnavailable) {
			p.conn = nil // It is sent to another node.
		}
		return
	}
	if i := slices.Index(p.waiting, b); i >= 0 {
		p.waiting, p.sent = slices.Delete(p.waiting, i, i+1), p.sent-1
	}
	p.pump()
}

// onLanding counts no landing in a table that has since been erased: those versions are gone, and the batch is in none.
func (b *batch) onLanding(in *history) {
	p := b.producer
	if slices.ContainsFunc(b.landedIn, func(t *history) bool { return !t.root.Erased }) {
		p.violate(ExactlyOnce, "batch %d of %s lands twice", b.serial, p.stream)
	}
	for _, t := range p.catalog.tables {
		if all := p.landed[t]; len(all) > 0 && b.serial < all[len(all)-1].serial && !t.root.Erased {
			p.violate(InOrder, "batch %d of %s lands after batch %d", b.serial, p.stream, all[len(all)-1].serial)
		}
	}
	p.tracef("batch %d of %s lands", b.serial, p.stream)
	b.landedIn, p.landed[in] = append(b.landedIn, in), append(p.landed[in], b)
	p.counts[Batches]++
}

// onForgotten takes back a landing that the catalog has forgotten. A replay or the producer's repeat may then land the batch.
func (b *batch) onForgotten(in *history) {
	p := b.producer
	b.landedIn = slices.DeleteFunc(b.landedIn, func(t *history) bool { return t == in })
	p.landed[in] = slices.DeleteFunc(p.landed[in], func(other *batch) bool { return other == b })
	p.counts[ForgottenBatches]++
}

// checkAcknowledged follows a rollback and its replay.
func (p *producer) checkAcknowledged() {
	for _, b := range p.acknowledged {
		if len(b.landedIn) == 0 {
			p.violate(Outlives, "batch %d of %s was acknowledged, and is in no table after a replay", b.serial, p.stream)
		}
	}
}

// read starts on the connection's next batch, as the door's reading goroutine does.
func (c *connection) read() {
	a, t := c.unread[0], c.catalog.named(c.topic)
	c.untold = append(c.untold, a)
	c.tracef("%s reads batch %d of %s at %v", c.process.host.name, a.of.serial, c.stream, a.first)
	err := c.Join(&a.Batch, a.first, rowsInAWrite)
	switch {
	case err != nil:
	case !c.process.ready() || t == nil:
		err = table.ErrUnavailable
	case a.of.tooLarge:
		err = order.ErrTooLarge
	}
	if c.Bug == HastyFailure && errors.Is(err, order.ErrTooLarge) {
		c.after(c.around(time.Millisecond), func() { c.onAnswer(c, a.of, err) })
	}
	if err != nil {
		a.Refuse(err)
		c.readNext()
		return
	}
	generation := t.root.Generation
	if !a.Route(t.id, generation) {
		c.begin(a, t, generation)
		return
	}
	former := slices.DeleteFunc(slices.Clone(c.catalog.former[c.topic]), func(f *history) bool { return f == t || c.Bug == NoFormerTables })
	found := order.Search{Age: c.catalog.epoch - c.issued, Formers: len(former)}
	resume := func(found order.Search) {
		found.Follows = slices.ContainsFunc(former, func(f *history) bool {
			ends := f.ends[table.StreamName(c.stream, 0).End()]
			return !f.root.Erased && len(ends) > 0 && ends[len(ends)-1].End() == a.first
		})
		if a.Resume(found) {
			c.begin(a, t, generation)
		} else {
			c.readNext()
		}
	}
	if len(former) == 0 {
		resume(found)
		return
	}
	former = append(former, t)
	c.process.readHead(t, func(head uint64, err error) {
		if found.Head, found.Err = head, err; err != nil {
			resume(found)
		} else {
			c.search(a, former, found, resume)
		}
	})
}

// search asks each table's holder about a batch.
func (c *connection) search(a *arrival, tables []*history, found order.Search, done func(order.Search)) {
	if len(tables) == 0 {
		done(found)
		return
	}
	if tables[0].root.Erased {
		c.search(a, tables[1:], found, done)
		return
	}
	c.counts[Inquiries]++
	c.submit(a, tables[0], &attempt{generation: tables[0].root.Generation, inquiry: true}, func(r table.Receipt, err error) {
		switch {
		case errors.Is(err, table.ErrStale):
		case errors.Is(err, table.ErrNameReused), errors.Is(err, table.ErrSuperseded):
			found.Err = err
		default:
			found.Version, found.Err, tables = r.Version, err, tables[:1]
		}
		c.search(a, tables[1:], found, done)
	})
}

func (c *connection) begin(a *arrival, t *history, generation uint64) {
	a.Begin()
	c.submit(a, t, &attempt{generation: generation, resumesBefore: a.ResumesBefore, rows: c.clients.newRows()}, func(r table.Receipt, err error) {
		a.End(r, err)
		c.tell()
	})
	c.readNext()
}

func (c *connection) submit(a *arrival, in *history, t *attempt, done func(table.Receipt, error)) {
	w := c.writes[placeIn{in, a.first}]
	if w == nil {
		w = &write{table: in, name: table.StreamName(c.stream, a.first), batch: a.of}
		c.writes[placeIn{in, a.first}] = w
	}
	t.write, t.process, t.digest, t.began = w, c.process, uint64(a.of.serial), c.now
	t.done = func(r commit.Result) {
		c.after(0, func() { c.process.do(func() { done(service.Receipt(r)) }) })
	}
	c.clients.start(t)
}

func (c *connection) readNext() {
	c.unread = c.unread[1:]
	if len(c.unread) > 0 {
		c.after(0, func() { c.process.do(c.read) })
	}
	c.tell()
}

// tell answers the batches in order, as the door's other goroutine does.
func (c *connection) tell() {
	for len(c.untold) > 0 && (len(c.unread) == 0 || c.untold[0] != c.unread[0]) {
		a := c.untold[0]
		if wait := a.came + a.Patience(requestTimeout) - c.now; wait > 0 {
			if a.deadline == 0 {
				a.deadline = c.now + wait
				c.after(wait, func() { c.process.do(c.tell) })
			}
			return
		}
		c.untold = c.untold[1:]
		_, err := a.Tell()
		c.after(time.Millisecond, func() { c.onAnswer(c, a.of, err) })
	}
}
