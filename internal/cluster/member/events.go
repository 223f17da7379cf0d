package member

import (
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// Event is something that happened to the node.
type Event interface{ event() }

type (
	// Tick comes every TickInterval, with what package commit has to report.
	Tick struct {
		// Busy says that the process has lately used a whole core or more.
		Busy bool
		// FillsCores says that it has lately had nearly all the time of the cores that it runs on.
		FillsCores bool
		// Unread is how long the writes since the last tick had waited to be read, on average. Writes is how many came a second.
		Unread time.Duration
		Writes uint32
		// Withheld is how many per cent of the CPU time that its machine has lately asked for its host has kept back.
		Withheld uint32
		Awaited  []table.Incarnation // peers that writes are waiting for, in order
		Watched  []table.Incarnation // peers that owe an answer for which no write waits yet
		// CatalogWait is for how long this node's oldest swap or load has gone unanswered.
		CatalogWait time.Duration
		// HungFor is the same for its trial swap, or for how long a late swap has held up other writes.
		HungFor time.Duration
		// Late is for how long the report has been due. The rest is from an older one if it has not come.
		Late time.Duration
		// NoStore says that the node has lost the store, or has yet to reach it.
		NoStore bool
	}
	// Received is a peer's ping or pong.
	Received struct {
		Address string
		Probe   Probe
	}
	// Refused says that nothing listens at an address.
	Refused struct{ Address string }
	// ViewSeen is a view from the catalog, by whatever way. Old ones are ignored.
	ViewSeen struct{ View View }
	// HeartbeatDone answers Heartbeat.
	HeartbeatDone struct {
		Failed  bool
		View    *View                                 // if it is not the one that Heartbeat named
		Records map[table.Incarnation]HeartbeatRecord // if asked for
		Request int64                                 // changes whenever someone asks for the records
	}
	// Proposed answers Propose.
	Proposed struct {
		View *View // the catalog's view afterwards; nil if there was no answer
	}
	// Leave asks the node to take itself out of the view, and stay out.
	Leave struct{}
)

func (Tick) event()          {}
func (Received) event()      {}
func (Refused) event()       {}
func (ViewSeen) event()      {}
func (HeartbeatDone) event() {}
func (Proposed) event()      {}
func (Leave) event()         {}

// Effect is something that the node must do. Heartbeat and Propose get exactly one answer each.
type Effect interface{ effect() }

type (
	// Send sends a probe, which may be lost.
	Send struct {
		Address string
		Probe   Probe
	}
	// Heartbeat reads the view if View is no longer current, and otherwise does what the
	// other fields say.
	Heartbeat struct {
		Self   table.Incarnation // or what stands in for one while the node is outside the view
		View   uint64
		Record *HeartbeatRecord // to store as Self's, or nil
		// ReadRecords reads every member's record, and leaves a request for new ones.
		ReadRecords bool
		// Vet fails like an old View unless the catalog would take a proposal from this node.
		Vet     bool
		Timeout time.Duration
	}
	// Propose replaces view Next.ID-1 with Next, if that is still current.
	Propose struct {
		Next    View
		Removed []table.Incarnation
	}
	// Changed reports a new Status.
	Changed struct{ Status Status }
)

func (Send) effect()      {}
func (Heartbeat) effect() {}
func (Propose) effect()   {}
func (Changed) effect()   {}

// Status is what the rest of the node needs to know.
type Status struct {
	Self table.Incarnation // 0 while no member
	View View
	// Isolated and NoCatalog each mean that writes must be refused.
	Isolated, NoCatalog bool
	// Slow means that it is clearly slower than its peers, and should leave every role to them.
	Slow bool
	// Starved means that its work queues for a CPU, while that of many peers does not.
	Starved bool
	// BadHost means that it waits for a CPU because its host withholds them, while many peers' hosts do not.
	BadHost bool
	// Contended means that it is busy, and its host has withheld more than many peers' hosts for a while, with or without harm so far.
	Contended bool
	// Diverting means that it has lately fallen behind its clients, and that its peers have room for them.
	Diverting bool
	// SlowCatalog means that the catalog answers it, but slowly. It is only for operators.
	SlowCatalog bool
	// MayHang means that it was lately evicted because its commits hung, and should have no role either.
	// Only a real swap would show that it is cured, and a few such nodes could pass a turn round for ever.
	MayHang bool
}

// HasQuorum reports whether the node is a member that reaches most of its peers and the catalog.
// Only then may it take writes.
func (s Status) HasQuorum() bool { return s.Self != 0 && !s.Isolated && !s.NoCatalog }

// HeartbeatRecord is a member's sign of life in the catalog. Peers that cannot hear the member
// use it to tell whether it is dead or only cut off, and on how large a side.
type HeartbeatRecord struct {
	Count uint64
	Reach uint64 // how many members it hears, itself included

	// The rest is for nodes that are locked out, and the release of format 3 ignores it. Nodes outside the view
	// have records too, and only theirs have an Address.
	NoStore bool
	Misses  []NodeID // the members that a member cannot hear in time
	Address string
	Hears   []NodeID // the nodes that answer one outside in time
}

// Probe is a ping or its pong. Only a pong counts as hearing a peer, since only it
// shows that the link works both ways.
type Probe struct {
	Pong    bool
	Process uint64 // the sender's
	View    uint64 // the sender's
	// Sent is when the ping left, by its sender's clock. The pong repeats it.
	Sent time.Duration
	// Unheard, in a ping, asks "can you hear these?". The pong keeps those for which the
	// answer is no.
	Unheard []table.Incarnation
	Stuck   bool // the sender cannot commit
	// CatalogSilence is for how long the sender's heartbeats, or swaps that seem hung, have gone unanswered.
	CatalogSilence time.Duration
	Pace           Pace // the sender's
	// Application makes the probe neither a ping nor a pong. Earlier releases answer it with a pong that counts for nothing.
	Application *Application
}
