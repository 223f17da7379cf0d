// Package upload makes writes durable in the store, before and outside any turn, as a pure
// state machine.
//
// The store charges for each request, and most of a write's worst-case wait is the store's
// slow tail. Packs answer both. A pack is one object with the rows of many writes, and a slow
// upload is hedged by sending its rows again in the packs that follow. A version names only the
// copy that was durable first, and the rest go when their epoch's packs are deleted.
//
// Hedging needs packs to follow each other closely, and each pack costs a request. So the
// cluster uses as few uploaders as its bytes need, which at a light load is one. Every node
// plays both parts: origin.go sends its own clients' writes to an uploader, and uploader.go
// puts whatever it is sent into packs. budget.go keeps the whole cluster within --put-budget,
// and without one purse.go keeps a light load cheap.
//
// Nothing here is needed for safety, except that a write is reported durable only once a pack
// that holds it is, and that no two convoys (lanes.go) get one number. Any node may upload any write, any number of times.
package upload

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// Never is a time that does not come.
const Never = time.Duration(math.MaxInt64)

const (
	// These suit S3 Standard.
	defaultGap, defaultCopies, defaultOwnPacks, defaultMinLate = 4 * time.Millisecond, 10, 4, 100 * time.Millisecond
	// DefaultLeastGap is for a store whose requests are free, as those of nearly any so quick are.
	DefaultLeastGap = time.Millisecond
	// recent is how long what was seen of the store, a peer or the load is taken to hold.
	recent = time.Second
	// lostAfter is how long a write waits behind others that are being stored, or for a store that throttles.
	lostAfter = 4 * time.Second
)

// Config is what a Machine starts from. Only Self is needed.
type Config struct {
	Self string // this node's peer address
	// Budget is how many PUT-priced requests a second the cluster may make, or 0 for any number.
	Budget float64
	// Sparing has the packs follow the load, on a store that seems to charge for them. It is for a cluster without a Budget.
	Sparing         bool
	RequestsPerPack int
	Groups          int           // of tables
	Gap             time.Duration // between packs, while the cluster has one uploader
	LeastGap        time.Duration // to which that shrinks on a store that answers within two gaps
	Copies          int           // the most packs that a write goes in; 1 turns hedging off
	OwnPacks        int           // how many of those it gets at once, even if no other write fills them
	MinLate         time.Duration // the least time that an uploader gets before the next is asked too
	Stages          *stage.Times  // counts what writes wait for until they are durable, unless it is nil
}

// Machine is one process's uploads.
type Machine struct {
	Config
	members []string // the fittest first
	rank    int      // ours among them, or -1
	able    int      // how many of them are not sidelined
	health  HealthChanged

	origin origin
	// shared takes the writes of any node. bulk takes this node's large ones, so that no small write
	// waits behind their bytes. It does not hedge, and leaves most of the link and the budget to shared.
	shared, bulk uploader
	stored       time.Duration // when either last stored a pack
	lastPack     uint64
	budget       budget
	refusals     refusals
	spread       spread
	described    map[string]described // by address
	lanes        [table.MaxGroups]lane

	now     time.Duration
	wall    int64
	effects []Effect
	results []Result
}

// New returns a machine that uploads everything itself, until it is told of other members.
func New(c Config) *Machine {
	c.RequestsPerPack, c.Copies = cmp.Or(c.RequestsPerPack, 1), cmp.Or(c.Copies, defaultCopies)
	c.Gap, c.LeastGap = cmp.Or(c.Gap, defaultGap), cmp.Or(c.LeastGap, c.Gap, DefaultLeastGap)
	c.OwnPacks, c.MinLate = cmp.Or(c.OwnPacks, defaultOwnPacks), cmp.Or(c.MinLate, defaultMinLate)
	c.Groups = cmp.Or(c.Groups, table.DefaultGroups)
	m := &Machine{Config: c, rank: -1, described: map[string]described{}}
	m.origin = origin{m: m, byID: map[uint64]*write{}, peers: peers{}, sweepAt: Never}
	m.shared = uploader{m: m, copies: c.Copies, maxFlying: math.MaxInt, sharers: 1, window: minPacks, spare: spare{bytes: copyRate}}
	m.bulk = uploader{m: m, copies: 1, maxFlying: batchBytes, sharers: maxStretch, window: minPacks}
	m.budget = budget{m: m, counts: map[string]count{c.Self: {}}}
	return m
}

// Step applies one event at a monotonic time. The effects are valid until the next call.
func (m *Machine) Step(now time.Duration, event Event) []Effect {
	clear(m.effects)
	m.now, m.effects, m.results = now, m.effects[:0], m.results[:0]
	switch e := event.(type) {
	case Submit:
		if m.origin.submit(e); e.Followed {
			return nil
		}
	case Received:
		m.receive(e)
	case Stored:
		assert(m.shared.onStored(e) || m.bulk.onStored(e), "only a pack in flight ends")
	case MembersChanged:
		m.members, m.rank, m.able = e.Addresses, slices.Index(e.Addresses, m.Self), len(e.Addresses)-e.Sidelined
		maps.DeleteFunc(m.budget.counts, func(address string, _ count) bool { return m.gone(address) })
		m.origin.onMembers()
	case HealthChanged:
		m.health = e
	case Abandon:
		m.origin.abandon()
	case SlowDown:
		m.refusals.onSlowDown(now)
	case Tick:
		if m.refusals.onTick(now, e.Requests); m.Budget > 0 {
			m.budget.onTick(e.Requests)
		}
	}
	m.origin.advance()
	m.shared.advance()
	m.bulk.advance()
	if len(m.results) > 0 {
		m.emit(Done{m.results})
	}
	return m.effects
}

// Next returns when the machine needs a Wake, unless another event comes first.
func (m *Machine) Next() time.Duration { return min(m.origin.next(), m.shared.next(), m.bulk.next()) }

// Gathers reports whether some writes wait for the next request to an uploader, which a further one would join.
func (m *Machine) Gathers() bool { return len(m.origin.unsent) > 0 }

// Busy reports whether the node has rows, its own or others', that are not yet durable.
func (m *Machine) Busy() bool { return len(m.origin.byID)+len(m.shared.blocks)+len(m.bulk.blocks) > 0 }

func (m *Machine) gone(address string) bool {
	return address != m.Self && !slices.Contains(m.members, address)
}

func (m *Machine) receive(e Received) {
	m.hearSplits(e.Message)
	switch from, msg := e.From, e.Message; {
	case len(msg.Ids) == 0:
		m.budget.charge(from, msg.Requests)
	case len(msg.Rows) == 0:
		m.origin.onAnswer(from, msg)
	default:
		// A peer with another view may have split further than this one's has room for.
		m.shared.sharers = 1 << min(int(msg.Splits), m.origin.mostSplits())
		first := m.isFirst(from, msg) && e.ForSelf
		m.shared.take(from, msg, first, first && e.MayRide)
	}
}

func (m *Machine) send(to string, msg *Message) {
	if len(msg.Ids) > 0 && m.spread.round > 0 {
		msg.Round, msg.Splits = m.spread.round, uint32(m.origin.splits)
	}
	if to == m.Self {
		m.receive(Received{to, msg, true, true})
	} else {
		m.emit(Send{To: to, Message: msg})
	}
}

func (m *Machine) emit(e Effect) { m.effects = append(m.effects, e) }

func assert(holds bool, invariant string) {
	if !holds {
		panic("upload: broken invariant: " + invariant)
	}
}

// median estimates the middle of a stream of durations by moving a step toward each. The first
// steps are long.
type median struct {
	value time.Duration
	seen  int
}

// steadyAfter is from how many durations on the steps are short.
const steadyAfter = 64

func (m *median) observe(d time.Duration) {
	m.seen = min(m.seen+1, steadyAfter)
	step := m.value/time.Duration(max(m.seen, 2)) + time.Microsecond
	m.value = cmp.Or(m.value, d)
	m.value += step * time.Duration(cmp.Compare(d, m.value))
}
