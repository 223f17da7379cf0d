package commit

import (
	"time"

	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/table"
)

// Now is the time of an event.
type Now struct {
	Monotonic time.Duration
	Wall      int64 // Unix microseconds; only ever copied into version records, and used to time relays
}

// Event is something that happened to the node.
type Event interface{ event() }

type (
	// Tick comes every member.TickInterval.
	Tick struct{}
	// Wake comes at the time that Machine.Next returned.
	Wake struct{}
	// Submit asks for durable writes, or changes, to be committed. Each gets one Result.
	// A serial number may be used again only for the same write, after its Result.
	Submit struct{ Entries []Entry }
	// Relay hands on some convoys that have become durable in one pack. They get no Result here.
	Relay struct {
		Convoys []table.Convoy
		// Patience is how long they should wait for an earlier convoy.
		Patience time.Duration
		// Durable, unless it is 0, is the uploader's Now.Wall when they became so. The machine fills it in.
		Durable int64

		prepared []prepared // see Prepare
	}
	// Expect says that this node has begun to upload a convoy of a table that has had none for a while.
	Expect struct{ Table table.ID }
	// ViewChanged brings a newer view. If this node is not in it, it is fenced.
	ViewChanged struct {
		ID      uint64
		Members []table.Incarnation // in order
		Zones   placement.Zones
		Memory  int64 // of the smallest member
		Format  table.Format
		Groups  int // as in member.View
	}
	// QuorumChanged says whether the node reaches most of its peers, and the catalog.
	QuorumChanged struct{ HasQuorum bool }
	// FitnessChanged names the members that should hold no turn, which may include this node. The Owners
	// of hot tables get one only if no other is as good a choice, since those tables would then move too.
	FitnessChanged struct{ Unfit, Owners []table.Incarnation }
	// EpochSeen brings the cluster's epoch.
	EpochSeen struct{ Epoch table.Epoch }
	// Loaded answers Load, which it repeats.
	Loaded struct {
		Load Load
		table.GroupSnapshot
		Failed bool
		// LastSwap is as in Message.
		LastSwap int64

		indexes map[table.ID]*index // see Prepare
	}
	// NamesLoaded answers LoadNames. Names is nil if it failed.
	NamesLoaded struct {
		Group table.Group
		Table table.ID
		Root  table.Root
		Names table.OlderNames
		// Undelivered says that it failed, and not because an object is missing or damaged.
		Undelivered bool
	}
	// LookedUp answers Lookup, which it repeats.
	LookedUp struct {
		Lookup  Lookup
		Landing table.Landing // its Version is 0 if there is none
		Failed  bool
		// Undelivered is as in NamesLoaded.
		Undelivered bool
	}
	// Swapped answers Swap, which it repeats.
	Swapped struct {
		Swap    *table.Swap
		Unknown bool
		Refusal table.Refusal
		Head    table.GroupHead // as a refused swap found it
		Lane    int64           // likewise
		// Missing is the objects that the store may have lost in a restart. If there are any, no copy of the swap can land.
		Missing []string
		// LastSwap is as in Message.
		LastSwap int64
	}
	// TrialDone answers TrialSwap.
	TrialDone struct {
		TrialSwap
		Failed bool
	}
)

func (Tick) event()           {}
func (Wake) event()           {}
func (Submit) event()         {}
func (Relay) event()          {}
func (Expect) event()         {}
func (Message) event()        {}
func (ViewChanged) event()    {}
func (QuorumChanged) event()  {}
func (FitnessChanged) event() {}
func (EpochSeen) event()      {}
func (Loaded) event()         {}
func (NamesLoaded) event()    {}
func (LookedUp) event()       {}
func (Swapped) event()        {}
func (TrialDone) event()      {}

// Effect is something that the node must do. Those that ask the catalog or the store get
// exactly one answer, in bounded time.
type Effect interface{ effect() }

type (
	// Load reads a group's head and some of its tables from the catalog, atomically.
	Load struct {
		Group  table.Group
		Stamp  uint64 // see copies.checked
		Tables []table.TailAfter
		Whole  bool // however long their tails are
	}
	// LoadNames fetches the summary of a root's archived names.
	LoadNames struct {
		Group table.Group
		Table table.ID
		Root  table.Root
		// Urgent: writes wait for it. Otherwise an older one still serves.
		Urgent bool
	}
	// Lookup searches the archived names for one that their summary may hold.
	Lookup struct {
		Group   table.Group
		Table   table.ID
		Attempt table.Attempt
		Name    table.Name
		In      table.OlderNames
		Through uint64 // the last version that In covers
	}
	// Swap sends a swap to the catalog.
	Swap struct{ *table.Swap }
	// TrialSwap sends a swap that can only be refused; see trial.go.
	TrialSwap struct{ Asked time.Duration }
	// LaneEnded says that a lane in which this node has relayed convoys is no longer its group's.
	LaneEnded struct {
		Group table.Group
		Lane  table.Lane
	}
	// FoundVoid is about convoys that this node has relayed.
	FoundVoid struct{ table.Void }
	// PlaceWanted asks for a placeholder to be sent through a table's lane. It gets no answer.
	PlaceWanted struct {
		Table      table.ID
		Generation uint64
		For        table.Name // the delete's
	}
	// Answer ends some of the attempts that were submitted.
	Answer struct{ Results []Result }
)

func (Message) effect()     {}
func (Load) effect()        {}
func (LoadNames) effect()   {}
func (Lookup) effect()      {}
func (Swap) effect()        {}
func (TrialSwap) effect()   {}
func (LaneEnded) effect()   {}
func (FoundVoid) effect()   {}
func (PlaceWanted) effect() {}
func (Answer) effect()      {}

// Entry is one thing to commit: a write, or a change with a write that has no rows.
type Entry struct {
	Table table.ID
	Write table.Write
	// Parts follow Write in its version (see table.Name.Part). They are durable, and all of one epoch.
	Parts  []table.Write
	Change table.Change // Kind is Append for a write
	Epoch  table.Epoch  // the oldest of the objects that it brings in
	// Began, unless it is 0, is an epoch that had begun before a client sent the request. See table.Start.
	Began table.Epoch
	// Generation is that of the root under which a write was parsed.
	Generation uint64
	// LastField, unless it is 0, is that root's too. The write had fields without a column's
	// name, so it is stale once a column is added. Like the generation, it only rises.
	LastField table.FieldID
	// Fields is that root's LastField in any case. A catalog that has gone back may give those ids to other columns.
	Fields table.FieldID
	// Inquiry marks a write that never lands, and only asks whether its name has.
	Inquiry bool
	// ResumesBefore lets a stream's write land in any place, if the stream has had no write in this
	// version or a later one. So 0 never allows that, and 1 only for a stream that the table does not know.
	// The version before it must be one that no rollback of the catalog can undo.
	ResumesBefore uint64
	// ByConditions marks a removal whose origin has searched the rows below SearchedBelow: for those that a delete must take too,
	// or for writes that an engine's statement conflicts with. It lands only if the table has no other row.
	// An append that is sent again may go by conditions too. See ranks.go.
	ByConditions  bool
	SearchedBelow table.RowID
	// Hold, unless it is 0, is how long a removal's origin may need to bring it up to date. See holds.go.
	Hold time.Duration
	// Waited is how much of its deadline the write has spent in earlier packs. It stays on its origin.
	Waited time.Duration
	// InLane says that it has been described to an uploader, and so may land without being forwarded. It stays on its origin too.
	// An entry that has outlived a history counts as such, since a restore may bring back what that history did with it.
	InLane bool
	// Relayed says that its uploader has put it into a convoy, and sent that to the holder.
	Relayed bool
}

// LengthensTail reports whether a table whose tail is too long must do without the entry.
func (e *Entry) LengthensTail() bool { return lengthensTail(&e.Change, e.Inquiry) }

func lengthensTail(c *table.Change, inquiry bool) bool {
	return c.Kind == table.Append && !inquiry || c.Removal != nil
}

func (e *terms) namesTable() bool { return e.Change.Name != "" || e.Change.Releases() != "" }

// Outcome is how an attempt ended. All but Landed, Unknown, Forgotten, Outdated and a stream's Superseded mean that it will never land.
type Outcome uint8

// The outcomes. Their numbers are part of the peer protocol.
const (
	Landed     Outcome = iota + 1
	Duplicate          // another attempt at the same write landed
	NameReused         // a write with this name and another body landed, or its stream has passed its place
	NotWritten
	Unknown
	Superseded   // a checkpoint whose base is no longer the table's manifest, or a stream's write whose generation is over
	ColumnExists // an added column whose name is taken
	Invalid      // a change that no root could take
	Backlogged   // the table's checkpoints are too far behind
	Stale        // the table has been altered, or the name that it was to get has been taken
	// Outdated is for a removal that is too old for the holder to tell which of its rows are left,
	// or for a delete that has not seen rows which it may have to remove.
	// Its origin works that out, and tries again under the same name: another holder that was
	// sent the same entry may know more, and land it.
	Outdated
	// Blocked is no outcome yet. It tells the origin that the entry waits for its own table.
	Blocked
	// Forgotten is Unknown for an entry that began so long ago that its table may have forgotten an earlier attempt,
	// or whose name has a digest under a key that a restore has lost.
	Forgotten
	outcomes
)

// Result is the outcome of one attempt.
type Result struct {
	Attempt table.Attempt
	Outcome Outcome
	Version uint64 // for Landed and Duplicate
	// Anchor, unless it is 0, is a revision whose stamp makes the outcome outlive the catalog. Otherwise that takes the stamp of the last swap.
	Anchor int64
	End    int64 // see table.Receipt
}
