package upload

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// A node sends its writes to the member whose rank is its own rank modulo 2^splits, so with no
// splits everyone uses the fittest. Each answer says how busy that uploader is. If it is too busy
// its users split once more, which moves half of them to a new uploader; if it is nearly idle they
// undo a split. No one coordinates this. With lanes they go by the group instead of their rank, and must agree: see spread.go.
//
// An uploader can die, hang or lose the store. A write that is late is therefore sent to the
// next member as well, and then to the one after that. If all three are late, the trouble is
// probably the store's, which every node uploading for itself would make worse, so that is a
// last resort. Whoever answers first counts.

const (
	// An uploader's users split above this many bytes a second, and join below a quarter of it.
	splitAbove = 16 << 20
	// sendGap is the least time between two requests to an uploader. A busy node so sends
	// many writes with each system call, and a quiet one waits for nothing. On a quick store it is shorter.
	sendGap = 2 * time.Millisecond
	// batchBytes fills a request or a block. A write above smallRows goes in bulk if it
	// would give its node more than that in progress of such writes.
	batchBytes, smallRows = 256 << 10, 32 << 10
	// A write is late once it has waited lateFactor times as long as usual.
	lateFactor = 3
	// A write is sent to at most maxAsks uploaders, this node among them. With all the others at work
	// on it, it waits lastResort longer before the last is asked.
	maxAsks, lastResort = 4, 700 * time.Millisecond
	// certaintyWait is longer than an uploader goes on with a store that turns every pack down.
	certaintyWait = 3 * time.Second
)

// origin is this node's own writes that are not yet durable.
type origin struct {
	m        *Machine
	byID     map[uint64]*write
	all      []*write // oldest first, with those that have finished since the last sweep
	sweepAt  time.Duration
	unsent   []*write
	nextSend time.Duration
	weight   int // of all

	splits  int
	settled time.Duration // when splits may change again
	wait    median        // from sending a write until it is durable
	peers   peers
	stored  time.Duration // when a write last became durable
}

type writeState uint8

const (
	unsent   writeState = iota // it is in the origin's unsent list, once, and is never due
	asking                     // it waits for an answer, and is late at due
	finished                   // it has had its result, and this is final
)

type write struct {
	id              uint64
	rows            []byte
	bulk, unhurried bool
	frees, awaited  bool
	weight          int // what it takes of the room for writes that are not small
	state           writeState
	came, due       time.Duration
	asked           []ask
	place           [maxAsks]ask // where asked lies

	table       table.ID
	description []byte // or nil
	described   bool   // to the first uploader that it asked
}

type ask struct {
	uploader string
	at       time.Duration
	failed   bool // it has refused or left
}

func (w *write) find(uploader string) int {
	return slices.IndexFunc(w.asked, func(a ask) bool { return a.uploader == uploader })
}

// atWork returns how many uploaders may yet answer.
func (w *write) atWork() (n int) {
	for _, a := range w.asked {
		if !a.failed {
			n++
		}
	}
	return n
}

func (o *origin) submit(e Submit) {
	assert(o.byID[e.ID] == nil, "an id is used once")
	w := &write{id: e.ID, came: o.m.now - e.Queued, rows: e.Rows, bulk: e.Here || e.Frees, frees: e.Frees, awaited: e.Awaited, unhurried: e.Unhurried, table: e.Table, description: e.Description}
	if size, room := len(e.Rows), batchBytes*o.thrift(); size > smallRows {
		w.bulk = e.Frees || o.weight+size > room
		w.weight = min(size, room/2)
		o.weight += w.weight
	}
	o.m.spread.inUse = o.m.spread.inUse || e.Description != nil
	w.asked, o.byID[e.ID], o.all = w.place[:0], w, append(o.all, w)
	o.queue(w)
}

// frees reports whether a request of this node's own is for a write with Submit.Frees.
func (o *origin) frees(r *request) bool {
	w := o.byID[r.id]
	return w != nil && w.frees
}

func (o *origin) queue(w *write) { w.state, w.due, o.unsent = unsent, Never, append(o.unsent, w) }

// choose returns the next uploader to ask for a write, or "" if there is none left.
func (o *origin) choose(w *write) string {
	m, last := o.m, o.m.Self
	left := maxAsks - 1 - len(w.asked) // for others
	if w.find(m.Self) >= 0 {
		last, left = "", left+1
	}
	if w.bulk || left == 0 || m.rank < 0 {
		return last
	}
	first := o.first(m.rank)
	if w.description != nil { // All of a group's writes must meet in its lane.
		first = o.first(int(w.table.Group(m.Groups)))
	}
	// After a stall of the store it may be avoiding all the able members, itself included. That is no reason to begin with a sidelined one.
	ratherHere := len(w.asked) == 0 && first <= m.rank && m.rank < m.able
	for i := range m.members {
		rank := (first + i) % len(m.members)
		if ratherHere && rank >= m.able {
			break
		}
		if candidate := m.members[rank]; o.peers[candidate].usable(m.now) && w.find(candidate) < 0 {
			return candidate
		}
	}
	return last
}

// first returns the rank of the uploader that is asked first by the node of rank n, or for the group n.
func (o *origin) first(n int) int { return n % (1 << o.splits) % len(o.m.members) }

func (o *origin) next() time.Duration {
	if len(o.unsent) > 0 {
		return min(o.sweepAt, o.nextSend)
	}
	return o.sweepAt
}

func (o *origin) advance() {
	if o.m.now >= o.sweepAt {
		o.sweep()
	}
	for len(o.unsent) > 0 && o.m.now >= o.nextSend { // an answer from this node itself may queue more
		o.sendAll()
	}
	if len(o.byID) == 0 {
		o.sweep()
	}
}

// sweep queues the writes that are late. It reads them all, so it runs no more often than they can be sent.
func (o *origin) sweep() {
	now := o.m.now
	o.all, o.sweepAt = slices.DeleteFunc(o.all, func(w *write) bool { return w.state == finished }), Never
	assert(len(o.all) == len(o.byID) && (len(o.all) > 0 || o.weight == 0), "the origin accounts for just the writes without a result")
	for _, w := range o.all {
		if w.due <= now && o.inHand(w) {
			w.due = now + o.patience()
		} else if w.due <= now {
			w.due = o.excusedUntil(w)
		}
		if w.due <= now {
			o.queue(w)
		}
		o.sweepAt = min(o.sweepAt, max(w.due, now+sendGap))
	}
}

// inHand reports whether a late write that has a backup is only queued behind others, which are getting stored.
// They are not ahead of it at its first uploader, if that has stored nothing since it was asked.
func (o *origin) inHand(w *write) bool {
	mayHaveIt := func(a ask) bool {
		p := o.peers[a.uploader]
		return !a.failed && p.avoidFor == 0 && (a != w.asked[0] || p.won >= a.at)
	}
	return w.atWork() > 1 && o.m.now-w.asked[0].at < lostAfter && o.m.now-o.stored < o.patience() && slices.ContainsFunc(w.asked, mayHaveIt)
}

// excusedUntil returns how long a late write stays with its first uploader, if that has just been slow to store others.
// The uploader is then alive, and the store probably slow for all. Were a second one to win, the write's table would get an anchor.
func (o *origin) excusedUntil(w *write) time.Duration {
	first := w.asked[0]
	p := o.peers[first.uploader]
	if len(w.asked) > 1 || p.won < first.at || o.patience() >= recent {
		return 0
	}
	return min(first.at+2*p.slowest, p.won+o.patience())
}

// patience returns how long a write may take before it is late. A store that throttles is the same
// for every node, so another uploader would only spend its scarce bytes again.
func (o *origin) patience() time.Duration {
	least := o.m.MinLate
	if o.m.IsHeldBack() {
		least = lostAfter
	}
	return max(least, lateFactor*o.wait.value, 2*o.m.gap(0, 1<<o.splits))
}

// grace returns how long a healthy uploader may take, if it is short of requests.
func (o *origin) grace() time.Duration {
	return max(o.patience(), o.m.MinLate+o.m.gap(0, maxStretch<<o.splits))
}

func (o *origin) sendAll() {
	var requests outbox
	writes := o.unsent
	o.unsent = nil
	for _, w := range writes {
		if w.state != finished {
			o.ask(w, &requests)
		}
	}
	for _, r := range requests {
		if r.To != o.m.Self {
			o.nextSend = o.m.now + min(sendGap, cmp.Or(o.wait.value/8, sendGap))
		}
		o.m.send(r.To, r.Message)
	}
}

func (o *origin) ask(w *write, requests *outbox) {
	m, to := o.m, o.choose(w)
	w.state, w.due = asking, m.now+o.patience()
	if to == "" {
		// Its own upload always ends. Once that has failed, the others have had their time.
		if w.due = Never; w.asked[w.find(m.Self)].failed {
			o.giveUp(w)
		}
		return
	}
	if len(w.asked) == 0 && len(w.rows) > 0 {
		m.Stages.Add(stage.Queue, m.now-w.came, 1)
	}
	if len(w.asked) > 0 && m.Sparing && !m.IsSplit() {
		// The usual wait may include half a gap between packs, but an uploader that steps in has packs saved.
		w.due = max(w.due-lateFactor*time.Second/leastPacks/2, m.now+m.MinLate)
	}
	w.asked = append(w.asked, ask{uploader: to, at: m.now})
	if w.atWork() >= maxAsks-1 {
		w.due = m.now + o.grace() + lastResort
	}
	o.sweepAt = min(o.sweepAt, w.due)
	if w.bulk {
		m.bulk.take(to, &Message{Ids: []uint64{w.id}, Rows: [][]byte{w.rows}}, false, false)
		return
	}
	o.peers.asked(to, m.now)
	r := requests.to(to, len(w.rows))
	r.Ids, r.Rows, r.Splits = append(r.Ids, w.id), append(r.Rows, w.rows), uint32(o.splits)
	if w.unhurried {
		r.Unhurried = w.id
	}
	r.Awaited = r.Awaited || w.awaited
	describe := w.description != nil && len(w.asked) == 1
	if describe || len(r.Tables) > 0 {
		r.Tables, r.Descriptions = padded(r.Tables, len(r.Ids)), padded(r.Descriptions, len(r.Ids))
	}
	if describe {
		r.Tables[len(r.Ids)-1], r.Descriptions[len(r.Ids)-1], w.described = uint64(w.table), w.description, true
	}
	if w.atWork() == 1 {
		r.Load += int64(len(w.rows))
	}
}

// giveUp first waits a little for the uploader that has the write's description. Only its answer can make the refusal certain.
func (o *origin) giveUp(w *write) {
	first := w.asked[0]
	if until := first.at + certaintyWait; w.described && !first.failed && o.m.now < until {
		w.due, o.sweepAt = until, min(o.sweepAt, until)
		return
	}
	o.finish(w, Result{})
}

// padded returns s with as many zero values as make it n long.
func padded[T any](s []T, n int) []T { return append(s, make([]T, n-len(s))...) }

func (o *origin) onAnswer(from string, msg *Message) {
	now := o.m.now
	if p := o.peers[from]; !msg.Refused && now < p.tried+o.grace() {
		o.peers[from] = peer{won: p.won, slowest: p.slowest}
	}
	for i, id := range msg.Ids {
		w := o.byID[id]
		if w != nil && len(msg.LeftOut) > 0 && msg.LeftOut[i] && w.find(from) == 0 {
			w.described = false
		}
		switch {
		case w == nil || w.find(from) < 0:
		case msg.Refused:
			o.fail(w, from)
		default:
			if !w.bulk {
				// The writes of one answer all waited for the same pack, so they make one sample.
				o.learn(w, from, i == len(msg.Ids)/2)
			}
			o.finish(w, Result{Object: msg.Object, Offset: msg.Offsets[i], Relayed: len(msg.Relayed) > 0 && msg.Relayed[i]})
		}
	}
	if !o.m.spread.inUse && now >= o.settled && from == o.choose(&write{}) {
		o.adjust(msg.Load)
	}
}

// learn notes who was the first to make a write durable, and whom that overtook.
func (o *origin) learn(w *write, winner string, sample bool) {
	at, p := w.find(winner), o.peers[winner]
	for _, a := range w.asked[:at] {
		if o.peers[a.uploader].won < a.at {
			o.peers.avoid(a.uploader, a.at)
		}
	}
	p.slowest = max(o.m.now-w.asked[at].at, p.slowest-(o.m.now-p.won)/2)
	p.won, o.stored = o.m.now, o.m.now
	o.peers[winner] = p
	if sample {
		o.wait.observe(o.m.now - w.asked[at].at)
	}
}

// adjust splits or joins, given the load on the uploader that this node uses.
func (o *origin) adjust(load int64) {
	load /= int64(o.thrift())
	splits := o.splits
	if load > splitAbove {
		splits = min(splits+bits.Len64(uint64(load/splitAbove)), o.mostSplits())
	} else if load < splitAbove/4 {
		splits = max(splits-1, 0)
	}
	if splits != o.splits {
		o.splits, o.settled = splits, o.m.now+recent
	}
}

// thrift is how many times more bytes the shared packs should take. When requests are short, each
// split or bulk pack lengthens the wait for a pack, which pays only once the bytes take as long.
func (o *origin) thrift() int {
	if o.m.gap(0, 1) > o.m.Gap {
		return 4
	}
	return 1
}

func (o *origin) mostSplits() int { return bits.Len(uint(max(len(o.m.members), 1) - 1)) }

// fail notes that an uploader will not answer for a write. Unless a later one may still be on time, the write goes on at once.
func (o *origin) fail(w *write, uploader string) {
	at := w.find(uploader)
	if !w.bulk {
		o.peers.avoid(uploader, o.m.now)
	}
	w.asked[at].failed = true
	awaited := at == len(w.asked)-1 || w.due == Never || w.due == w.asked[0].at+certaintyWait
	if w.state == asking && awaited {
		o.queue(w)
	}
}

func (o *origin) finish(w *write, r Result) {
	assert(w.state != finished, "a write gets one result")
	r.ID, r.Described, w.rows, w.state, o.weight = w.id, w.described, nil, finished, o.weight-w.weight
	r.Bulk = w.bulk
	delete(o.byID, w.id)
	o.m.results = append(o.m.results, r)
}

func (o *origin) onMembers() {
	for _, w := range o.all {
		if w.state == asking && o.m.gone(w.asked[len(w.asked)-1].uploader) {
			o.fail(w, w.asked[len(w.asked)-1].uploader)
		}
	}
	maps.DeleteFunc(o.peers, func(address string, _ peer) bool { return o.m.gone(address) })
}

func (o *origin) abandon() {
	for _, w := range o.all {
		if w.state != finished {
			o.finish(w, Result{})
		}
	}
}
