package upload

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// The writes that arrive between two packs form a block. A block goes into the next pack, and
// then, until it is durable, into some of the packs after that: at once while there are bytes
// to spare, and in any case once it is late. If no other writes come to fill those packs, it gets a few of its own.

const (
	// Uploaders share the cluster's packs, so that its PUTs do not grow with its load. But neither
	// that nor a debt stretches the gap between one's packs more than maxStretch times.
	maxStretch = 8
	// burst packs may go without a gap between them, so that at a light load no write waits.
	burst        = 2
	maxPackBytes = 4 << 20
	// A PUT takes longer the more bytes it has. So a busy uploader sends a pack for each busyRows of new rows, with only busyCopies of each write.
	busyRows, busyCopies = 160 << 10, 3
	// The packs in flight are bounded, so a store that cannot keep up gets fewer and fuller ones.
	// With many more, they would queue in it until every one timed out. As in TCP, the bound
	// starts low, grows with each pack that is stored, and halves with each that fails.
	minPacks, maxPacks = 4, 24
	// maxWaitingBytes bounds the rows that are not yet durable. Beyond it other nodes' are refused.
	maxWaitingBytes = 48 << 20
	// A block whose packs fail is uploaded at most maxAttempts times.
	maxAttempts = 12
)

// uploader is rows that are on their way to the store.
type uploader struct {
	m         *Machine
	copies    int // of a block, at most
	maxFlying int // bytes, at which no further block goes
	sharers   int // among how many uploaders the packs and the copies are shared

	blocks                    []*block      // those that are not settled, oldest first
	packs                     []pack        // in flight
	waitingBytes, flyingBytes int           // in each of those
	window                    float64       // how many packs may be in flight
	paced, free               time.Duration // when the next would go if they were evenly spaced, and when it may
	latency                   median        // of the store

	spare       spare
	purse       purse
	lastBlock   int // how many writes the last one to go had
	counted     time.Duration
	load, taken int64 // bytes a second before counted, and bytes since
}

type block struct {
	writes  []request
	convoys []table.Convoy // once it has been in a pack
	encoded [][]byte       // each of those, for its packs' indexes
	bytes   int
	// It has been put in copies packs, of which flying are in flight, and is to go in early
	// more without waiting to be late.
	copies, flying, early int
	perhaps               int           // how many of them the store may have
	began, sent           time.Duration // when its first write came, and it was last put in a pack
	firstSent             time.Duration // when it was first put in one
	settled               bool          // its origins have been told that it is durable, or has failed
	unhurried             bool          // it is only a request for a stamp that no one waits for
}

// A write above smallRows is a block of its own, and is copied only when it is late. So is an unhurried stamp, since
// each pack with a stamp ends in the version log's newest part. At a high load that has more bytes than the pack's rows.
func (b *block) small() bool { return !b.unhurried && len(b.writes[0].rows) <= smallRows }
func (b *block) open() bool  { return b.copies == 0 && b.bytes < batchBytes && b.small() }

type request struct {
	origin string
	id     uint64
	rows   []byte
	came   time.Duration
	// It rides in a convoy of its table if it has a description, may ride, and finds a lane.
	table           table.ID
	description     []byte
	mayRide, riding bool
	first           bool // see isFirst
}

type pack struct {
	id     uint64
	blocks []*block
	bytes  int // of rows
	index  int // the bytes before those
	sent   time.Duration
}

// take accepts or refuses a request. Admission control bounds this node's own rows, so for
// them there is nearly always room.
func (u *uploader) take(origin string, msg *Message, first, mayRide bool) {
	m := u.m
	if origin != m.Self && (!m.health.Fit || u.waitingBytes >= maxWaitingBytes) || u.waitingBytes >= 4*maxWaitingBytes {
		m.send(origin, &Message{Ids: msg.Ids, Refused: true, Load: m.shared.load, LeftOut: slices.Repeat([]bool{first}, len(msg.Descriptions))})
		return
	}
	u.purse.refill(m.now)
	if u.taken += msg.Load; msg.Awaited {
		u.purse.earnForStamp()
	}
	for i, id := range msg.Ids {
		size := len(msg.Rows[i])
		b := u.blockFor(size, id == msg.Unhurried && size == 0)
		r := request{origin: origin, id: id, rows: msg.Rows[i], came: m.now}
		if len(msg.Tables) > 0 {
			r.table, r.description = table.ID(msg.Tables[i]), msg.Descriptions[i]
			m.spread.bytes[r.table.Group(m.Groups)] += int64(size)
		}
		r.first, r.mayRide = first, mayRide
		b.writes, b.bytes = append(b.writes, r), b.bytes+size
		u.waitingBytes += size
		u.spare.earn(size)
		u.purse.count(size)
	}
}

// blockFor returns the block that a request is to join.
func (u *uploader) blockFor(size int, unhurried bool) *block {
	at := len(u.blocks)
	switch isOpen := at > 0 && u.blocks[at-1].open(); {
	case isOpen && unhurried:
		at-- // That one stays open, or its tables would have two convoys.
	case isOpen && size <= smallRows:
		return u.blocks[at-1]
	}
	b := &block{began: u.m.now, unhurried: unhurried}
	if !unhurried && size <= smallRows {
		b.writes = make([]request, 0, u.lastBlock*9/8)
	}
	u.blocks = slices.Insert(u.blocks, at, b)
	return b
}

// lateAfter is how long a pack may take. A store that answers within a few gaps has no tail worth a request.
func (u *uploader) lateAfter() time.Duration { return max(u.latency.value*3/2, burst*u.m.Gap) }

// isQuick reports whether the store is such a one.
func (u *uploader) isQuick() bool { return u.latency.value > 0 && u.lateAfter() == burst*u.m.Gap }

// isBusy reports whether it carries a load for which smaller nodes would split.
func (u *uploader) isBusy() bool { return u.m.spread.room > 1 && u.load > splitAbove }

// gap returns the time between packs. A quick store gets two in the time that it takes for one.
// However slow the store, they are spread over its latency and don't go in one bunch.
func (u *uploader) gap() time.Duration {
	forSpeed := u.latency.value / 2
	if u.m.RequestsPerPack > 1 { // Pack stores gain more from a third request for each pack than from more packs.
		forSpeed += forSpeed / 2
	}
	alone := min(u.m.Gap, max(forSpeed, u.m.LeastGap))
	shared := alone * time.Duration(min(u.sharers, maxStretch))
	if u.isBusy() {
		shared = min(shared, max(alone, busyRows*time.Second/time.Duration(u.load)))
	}
	return max(shared, u.lateAfter()/maxPacks, u.m.gap(u.m.budget.balance, u.sharers))
}

// earlyCopies returns in how many more packs a block goes without waiting to be late. The fewer bytes there are to spare, the fewer, down to none.
func (u *uploader) earlyCopies() int {
	n := int(max(u.spare.bytes, 0) / copyRate * float64(u.copies))
	if u.crowded() {
		return min(n, 1)
	}
	if u.isBusy() {
		return min(n, busyCopies-1)
	}
	return n
}

// crowded reports whether bulk writes are queueing, which shows that the link has no bytes to spare.
func (u *uploader) crowded() bool { return len(u.m.bulk.blocks) > minPacks }

// ownPacks returns how many packs a block may get without being late. An uploader that only steps in for another adds none,
// since the store is then likely to be slow for all. Nor does one that is short of requests.
func (u *uploader) ownPacks() int {
	if u.m.rank >= u.sharers || u.m.origin.thrift() > 1 {
		return 1
	}
	return u.m.OwnPacks
}

// dueAt returns when a block is worth a pack for its own sake.
func (u *uploader) dueAt(b *block) time.Duration {
	if b.flying == 0 {
		return 0
	}
	if b.copies >= u.copies || !b.small() && u.crowded() || u.spare.bytes <= 0 || u.latency.value == 0 {
		return Never
	}
	if b.early > 0 && b.copies < u.ownPacks() && b.bytes > 0 {
		return min(max(b.sent, u.affordsAt(keptForNew+1)), b.sent+u.lateAfter())
	}
	return b.sent + u.lateAfter()
}

// next returns when the next pack should go. A full one does not wait.
func (u *uploader) next() time.Duration {
	if len(u.packs) >= int(u.window) || u.flyingBytes >= u.maxFlying {
		return Never
	}
	at, unsent := Never, 0
	for _, b := range u.blocks {
		at = min(at, u.dueAt(b))
		if b.flying == 0 {
			unsent += b.bytes
		}
	}
	if unsent >= maxPackBytes {
		return 0
	}
	return max(at, u.free, u.affordsAt(1))
}

func (u *uploader) advance() {
	now := u.m.now
	// Origins let recent pass after a split, so the load that they hear then is of a time after it.
	if elapsed := now - u.counted; elapsed >= recent/3 {
		u.load, u.taken, u.counted = int64(float64(u.taken)/elapsed.Seconds()), 0, now
		if u.spare.review(u.latency); u == &u.m.shared {
			u.m.chooseSplits(u.load)
		}
	}
	if u.spare.refill(now, u.sharers); u.m.health.Throttled {
		u.spare.bytes = min(u.spare.bytes, u.m.room()*copyRate)
	}
	u.purse.refill(now)
	for u.next() <= now {
		u.sendPack()
	}
}

func (u *uploader) sendPack() {
	now := u.m.now
	u.m.lastPack++
	p := pack{id: u.m.lastPack, sent: now}
	for _, b := range u.blocks {
		switch {
		case p.bytes >= min(maxPackBytes, u.maxFlying-u.flyingBytes):
			continue
		case b.flying == 0 && (!b.small() || u.isQuick()): // it goes, and gets no early copies
		case b.flying == 0:
			b.early = u.earlyCopies()
		case b.early > 0 && b.copies < u.copies || now >= u.dueAt(b):
			b.early, u.spare.bytes = b.early-1, u.spare.bytes-float64(b.bytes)
		default:
			continue
		}
		if b.copies == 0 {
			b.firstSent, u.lastBlock = now, len(b.writes)
			u.m.formConvoys(b)
		}
		b.copies, b.flying, b.perhaps, b.sent = b.copies+1, b.flying+1, b.perhaps+1, now
		p.blocks, p.bytes = append(p.blocks, b), p.bytes+b.bytes
	}
	put := u.fill(&p)
	gap := u.gap()
	u.paced = min(max(u.paced, now)+gap, now+burst*gap)
	u.free = u.paced - (burst-1)*gap
	u.packs, u.flyingBytes = append(u.packs, p), u.flyingBytes+p.bytes
	u.m.budget.spend()
	u.purse.spend()
	u.m.emit(put)
}

// fill returns the request that stores a pack's blocks, and notes the length of its index.
func (u *uploader) fill(p *pack) Put {
	convoys, writes := convoysOf(p.blocks, "", 0), 0
	encoded := make([][]byte, 0, len(convoys))
	for _, b := range p.blocks {
		encoded, writes = append(encoded, b.encoded...), writes+len(b.writes)
	}
	put := Put{Pack: p.id, Parts: make([][]byte, 0, 1+writes)}
	if put.Tag = table.ListTagOf(convoys); put.Tag == "" {
		put.Tag = table.TagOf(convoys)
	}
	if index := table.JoinIndex(convoys, encoded); index != nil {
		p.index, put.Parts = len(index), append(put.Parts, index)
	}
	for _, b := range p.blocks {
		for i := range b.writes {
			// An empty part asks for the version log. A pointer needs none, and takes it along only while it is small.
			if w := &b.writes[i]; len(w.rows) > 0 || !w.riding || !u.m.IsSplit() {
				put.Parts = append(put.Parts, w.rows)
			}
			if u == &u.m.bulk && u.m.origin.frees(&b.writes[i]) {
				put.Frees = true
			}
		}
	}
	assert(len(put.Parts) > 0, "a pack that is due is not empty")
	return put
}

// onStored reports whether the pack was this uploader's.
func (u *uploader) onStored(e Stored) bool {
	i := slices.IndexFunc(u.packs, func(p pack) bool { return p.id == e.Pack })
	if i < 0 {
		return false
	}
	p := u.packs[i]
	u.packs, u.flyingBytes = slices.Delete(u.packs, i, i+1), u.flyingBytes-p.bytes
	for _, b := range p.blocks {
		if b.flying--; e.Never {
			b.perhaps--
		}
	}
	// A slow bulk pack has filled the link. More bytes would only hold up the small writes, and time out.
	if u == &u.m.bulk && u.m.now-p.sent > 2*u.m.origin.patience() {
		u.maxFlying = max(u.maxFlying/2, batchBytes)
	} else if u == &u.m.bulk {
		u.maxFlying = min(u.maxFlying+p.bytes, 2*maxPackBytes)
	}
	if e.Object != "" {
		u.m.stored, u.window = u.m.now, min(u.window+0.25, maxPacks)
		u.latency.observe(u.m.now - p.sent)
		u.spare.stored(u.m.now - p.sent)
		convoys := convoysOf(p.blocks, e.Object, int64(p.index))
		u.settle(p.blocks, e.Object, int64(p.index))
		if len(convoys) > 0 {
			u.m.emit(Durable{convoys, u.lateAfter()})
		}
		return true
	}
	u.window = max(u.window/2, minPacks)
	if slices.ContainsFunc(p.blocks, u.hopeless) {
		// Whatever were sent from now on would only fail later, a timeout at a time.
		for _, b := range u.blocks {
			b.copies = maxAttempts
		}
		u.settle(slices.DeleteFunc(slices.Clone(u.blocks), func(b *block) bool { return b.flying > 0 }), "", 0)
	}
	return true
}

// hopeless reports whether to give up after a block's pack has failed. It goes again while the store
// is taking other packs, and for longer if the store has only asked for patience.
func (u *uploader) hopeless(b *block) bool {
	if u.m.health.Throttled {
		return !b.settled && u.m.now-max(u.m.stored, b.began) > lostAfter
	}
	return !b.settled && (u.m.now-u.m.stored > recent || b.flying == 0 && b.copies >= maxAttempts)
}

// settle tells the origins that blocks lie side by side in an object from an offset on, or with "" that they failed.
func (u *uploader) settle(blocks []*block, object string, start int64) {
	var answers outbox
	for _, b := range blocks {
		offset := start
		for _, w := range b.writes { // a block that is settled already has none
			a := answers.to(w.origin, 0)
			a.Object, a.Refused, a.Load = object, object == "", u.m.shared.load
			a.Ids, a.Offsets = append(a.Ids, w.id), append(a.Offsets, offset)
			noteFate(a, &w, b)
			if object != "" && len(w.rows) > 0 {
				u.m.Stages.Add(stage.Pack, b.firstSent-w.came, 1)
				u.m.Stages.Add(stage.Put, u.m.now-b.firstSent, 1)
			}
			offset, u.waitingBytes = offset+int64(len(w.rows)), u.waitingBytes-len(w.rows)
		}
		b.settled, b.writes, b.convoys, b.encoded, start = true, nil, nil, nil, start+int64(b.bytes)
	}
	u.blocks = slices.DeleteFunc(u.blocks, func(b *block) bool { return b.settled })
	assert(len(u.blocks) > 0 || u.waitingBytes == 0, "only blocks wait")
	for _, a := range answers {
		u.m.send(a.To, a.Message)
	}
}
