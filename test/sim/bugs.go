package sim

import (
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// Bug is a defect planted between the machines and their world, to show that the checks
// can fail. The shipped code has no hooks for it.
type Bug string

// The planted bugs.
const (
	NoViewCompare    Bug = "the catalog doesn't compare the view"
	NoHeadCompare    Bug = "the catalog doesn't compare the head"
	NoEpochCompare   Bug = "the catalog doesn't compare the epoch"
	HopefulTimeout   Bug = "a swap that timed out counts as landed"
	GloomyTimeout    Bug = "an unknown outcome is answered as not written"
	NoDuplicates     Bug = "a repeat is told that it is the first"
	BlindFilter      Bug = "the filter of archived names misses some"
	NoLapse          Bug = "a checkpoint drops old keys without letting them lapse first"
	AnyAck           Bug = "an acknowledgment counts for any ticket"
	DeafToClaims     Bug = "claims are dropped"
	NeverIsolated    Bug = "a node takes writes without its peers"
	FreeAgain        Bug = "the catalog asks only whether a name is free now"
	NewestGeneration Bug = "a write is taken to be of the table's newest generation"
	StampedAtSubmit  Bug = "a request is taken to have begun when it is submitted"
	AnyColumns       Bug = "a write that dropped fields lands after a column was added"

	TornLoad       Bug = "a load pairs old copies of its tables with a newer group head"
	PartialSwap    Bug = "a swap that is passed on with the turn lacks a table"
	LaggingLoad    Bug = "a fenced node settles its writes by a read from before its fence"
	OriginsEpoch   Bug = "an entry has the epoch of its arrival and not its pack's"
	HopefulPut     Bug = "a PUT that failed counts as durable"
	FirstOffset    Bug = "an uploader gives all of an origin's writes the same offset"
	Unordered      Bug = "a forward loses the sequence number that must land first"
	EndlessTail    Bug = "the bound on a tail is ignored"
	LateSearch     Bug = "a delete claims to have seen a version more than it has"
	HastyFailure   Bug = "a Kafka producer is told of a failed batch before it has its earlier answers"
	NoFormerTables Bug = "a Kafka batch is not looked for in the tables that had its topic's name"
	UnstampedHead  Bug = "a Kafka batch resumes its stream by a version that the catalog may yet forget"
	BudgetForEach  Bug = "the budget is taken for each node's, not the cluster's"

	SilenceIsConsent    Bug = "a node takes a paused peer to have acknowledged its claim"
	ReusedIncarnation   Bug = "the catalog forgets the incarnations that have left"
	NoTakeover          Bug = "nodes that are locked out never take the view over"
	FencedForGood       Bug = "a fenced node does not join again"
	LostParts           Bug = "a forward loses an edit's last part"
	OneTableFailsAll    Bug = "a load fails as a whole if one of its tables is unreadable"
	FailuresStayCharged Bug = "a write that fails stays in the account"
	NoWaitForStamp      Bug = "a write is acknowledged before the store has its stamp"

	NoLaneCompare   Bug = "the catalog doesn't compare the lane"
	NoReachCompare  Bug = "the catalog doesn't compare the age of a foreseen version's pack"
	UnstampedLane   Bug = "a lane is used before its stamp is stored"
	UnstampedJoin   Bug = "a write rides in a lane before its origin's join is stamped"
	ForgottenAnchor Bug = "a new holder takes a table's anchor to be stamped"
	NoIndex         Bug = "a pack's index is left out"
	ReorderedConvoy Bug = "a holder lands a convoy's writes in another order"
	HoldersTime     Bug = "a foreseen version has its holder's time"
	GloomyLane      Bug = "a write that has reached a lane is called not written"
	GloomyPut       Bug = "a PUT that failed is taken to have stored nothing"
	AllKept         Bug = "a holder takes the head of any table to be in the store"
	HastyRefusal    Bug = "a write that has reached a lane is refused before the store shows why"
	HastySkip       Bug = "a holder skips a write that a replay would take"
	FalseVoid       Bug = "a convoy that has landed is called void"
	UndeclaredVoid  Bug = "a holder goes past a convoy that no pack declares void"
	LostPlaceholder Bug = "a pack lacks the placeholder that a holder was told of"
	HastyDelete     Bug = "a delete that has taken a placeholder's place is acknowledged without its stamp"

	HastyFold Bug = "a fold deletes its swaps before it has copied them"

	NoSerialCompare Bug = "the catalog takes a swap behind any other that has made its parent"

	TicketOfNewGroup Bug = "a holder overlooks the ticket that a table has from its former group"
)

func (b Bug) onSwap(s *table.Swap, view uint64, head table.GroupHead) *table.Swap {
	seen := *s
	switch b {
	case NoViewCompare:
		seen.View = view
	case NoHeadCompare:
		seen.Parent = head
	case NoLaneCompare:
		seen.Lane = 1 << 62
	case NoSerialCompare:
		seen.Behind = 0
	case NoReachCompare:
		seen.Reach = 0
	case NoEpochCompare:
		seen.Oldest = 1 << 32
	default:
	}
	return &seen
}

func (b Bug) onTimeout(s *table.Swap) commit.Swapped {
	return commit.Swapped{Swap: s, Unknown: b != HopefulTimeout}
}

func (b Bug) onAnswer(r commit.Result) commit.Result {
	switch {
	case b == GloomyTimeout && r.Outcome == commit.Unknown:
		r.Outcome = commit.NotWritten
	case b == NoDuplicates && r.Outcome == commit.Duplicate:
		r.Outcome = commit.Landed
	}
	return r
}

func (b Bug) onSend(from *process, s machine.Send) {
	if b != SilenceIsConsent || s.Kind != commit.Claim {
		return
	}
	if to := from.world.host(s.Address).process; to != nil && to.paused {
		ack := commit.Message{From: s.To, To: s.From, Kind: commit.Ack, Group: s.Group, Ticket: s.Ticket}
		from.after(0, func() { from.do(func() { from.step(ack) }) })
	}
}

// onProposal returns the view that the catalog is asked to install. It refuses one whose id is 0.
func (b Bug) onProposal(by *process, e member.Propose) member.View {
	switch outside := by.status.Self == 0; {
	case b == ReusedIncarnation && len(e.Next.Members) > 0:
		e.Next.Issued = slices.Max(e.Next.Incarnations())
	case b == NoTakeover && outside && len(e.Removed) > 0, b == FencedForGood && outside && len(by.incarnations) > 0:
		e.Next.ID = 0
	}
	return e.Next
}

func (b Bug) onReceive(to *incarnation, m commit.Message) commit.Message {
	switch {
	case b == AnyAck && m.Kind == commit.Ack:
		m.Ticket = to.turn(m.Group).Last
	case b == DeafToClaims && m.Kind == commit.Claim && to.Self == 1:
		m.From = to.Self
	case b == PartialSwap && m.Swap != nil:
		m.Swap.Versions = m.Swap.Versions[1:]
	case b == NoWaitForStamp:
		m.LastSwap = 0
	case b == ReorderedConvoy:
		for _, c := range m.Relay.Convoys {
			slices.Reverse(c.Entries)
			slices.Reverse(c.Offsets)
		}
	case b == HastyDelete:
		for i, r := range m.Results {
			if t := to.process.catalog.clients.attempts[r.Attempt]; r.Outcome == commit.Landed && to.process.standsIn(t.write.table, r.Version) {
				m.Results[i].Anchor = 1
			}
		}
	case b == HastySkip:
		for _, c := range m.Relay.Convoys {
			c.Entries[len(c.Entries)-1], c.Offsets[len(c.Entries)-1] = c.Entries[0], c.Offsets[0]
		}
	case b == FalseVoid:
		m.Void.Count++
	case b == UndeclaredVoid:
		for i := range m.Relay.Convoys {
			m.Relay.Convoys[i].Voids++
		}
	case b == HoldersTime:
		for i := range m.Relay.Convoys {
			m.Relay.Convoys[i].Time += 1000
		}
	case b == HastyRefusal:
		for i, r := range m.Results {
			if r.Outcome == commit.Stale || r.Outcome == commit.NameReused {
				m.Results[i].Anchor = 1
			}
		}
	case b == LateSearch:
		for i := range m.Entries {
			if d := m.Entries[i].Change.Removal; d != nil {
				d.Seen++
			}
		}
	case b == OriginsEpoch:
		for i := range m.Entries {
			m.Entries[i].Epoch = to.process.epoch
		}
	case b == LostParts:
		for i := range m.Entries {
			if parts := m.Entries[i].Parts; len(parts) > 1 {
				m.Entries[i].Parts = parts[:len(parts)-1]
			}
		}
	case b == Unordered:
		for i := range m.Entries {
			m.Entries[i].ResumesBefore = 1
		}
	}
	return m
}

func (b Bug) onLoaded(e commit.Loaded, by *incarnation, c *catalog) commit.Loaded {
	if b == OneTableFailsAll && len(e.Tables)+len(e.TooLong) < len(e.Load.Tables) {
		return commit.Loaded{Load: e.Load, Failed: true}
	}
	if b == TornLoad {
		e.Head = c.groups[e.Load.Group].head
	}
	for i := range e.Tables {
		if s := &e.Tables[i]; b == ForgottenAnchor {
			s.Changed = min(s.Changed, 1)
		}
		if b == TicketOfNewGroup {
			e.Tables[i].Head.Ticket = table.Ticket{}
		}
		if s := &e.Tables[i]; b == LaggingLoad && !c.alive(by.Self) && len(s.Tail) > 0 {
			s.Head.Version, s.Tail = s.Head.Version-uint64(len(s.Tail)), nil
		}
	}
	return e
}

func (b Bug) onUploadMessage(m *upload.Message) {
	m.JoinStamped = m.JoinStamped || b == UnstampedJoin
	for i := range m.GetOffsets() {
		if b == FirstOffset {
			m.Offsets[i] = m.Offsets[0]
		}
	}
}

func (b Bug) onEntry(e commit.Entry, origin *process) commit.Entry {
	if b == StampedAtSubmit {
		e.Began = origin.epoch
	}
	if b == AnyColumns {
		e.LastField = 0
	}
	if b == NewestGeneration && e.Change.Kind == table.Append {
		e.Generation = origin.catalog.table(e.Table).root.Generation
	}
	return e
}

func (b Bug) onMaxTail(s commit.TailSize) commit.TailSize {
	if b == EndlessTail {
		return commit.DefaultMaxTail
	}
	return s
}

func (b Bug) onBudget(budget float64) float64 {
	if b == BudgetForEach {
		return 3 * budget
	}
	return budget
}

func (b Bug) onStatus(s member.Status) member.Status {
	s.Isolated = s.Isolated && b != NeverIsolated
	return s
}
