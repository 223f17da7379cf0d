package machine

import (
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// Attempt is one request on its way through this node. Submitting it is an event, and it comes back
// as an effect, once, when it has its answer. In between it belongs to the machine.
type Attempt struct {
	// Entry is what to commit. The machine numbers it, names it if it has no name, and says where its rows are.
	commit.Entry
	// Rows, unless they are nil, are uploaded first. Nothing may change them, even afterwards.
	Rows []byte
	// Frees is that of upload.Submit.
	Frees bool
	// Stamp, unless it is zero, is the revision of a change that the catalog has made by Entry.Epoch. The attempt then
	// commits nothing, and counts as landed once the store has a stamp of that.
	Stamp int64
	// NeedsLog is like Stamp, but for the highest stamp that is stored already. That must have its part of the version log.
	NeedsLog bool
	// OfUnstamped says that a checkpoint may archive versions that have no stamp. A replay must not land it, since it may have given those to other writes.
	OfUnstamped bool
	Caller      any // for whoever submits it

	// Came, unless it is 0, is when a write was handed to the driver, which may be long before the machine gets it.
	Came time.Duration
	// Followed is that of upload.Submit.
	Followed bool

	Uploaded time.Duration // when it began to be committed
	// Err, unless it is nil, says why the attempt never got that far. Its Result then has an outcome only if that is unknown.
	Err    error
	Result commit.Result
	// GapWait, unless it is zero, is how long the answer may still wait for the version log, which may have a gap in the attempt's table.
	GapWait time.Duration

	taken, sent table.Epoch   // in which its first upload began, and its last
	concluded   time.Duration // when its holder's result came
	numbered    bool          // before that upload
	pointing    bool          // its objects are durable, and it is on its way through the lane as a pointer
}

// Event is one of the types below, or else an *Attempt, a peer's message (commit.Message, upload.Received,
// *Notice), member.Changed, commit.EpochSeen, the catalog's new table.Lineage, upload.Stored, which answers upload.Put,
// upload.Tick, which comes every member.TickInterval, or commit.Wake, at the time that Machine.Next returned.
type Event any

// HotOwners is the members that own hot tables now.
type HotOwners []table.Incarnation

type (
	// Throttled says that the store has told one of this node's PUTs, for any purpose, to slow down.
	Throttled struct{}
	// NoRoom says that a write was refused without an upload, since the store is full. Only a probe can then tell whether that takes anything.
	NoRoom struct{}
	// Drain makes the node refuse new writes, and leave its roles to others.
	Drain struct{}
	// Probed answers Probe, which it repeats.
	Probed struct {
		Probe
		Err error
	}
	// Confirmed answers Confirm, which it repeats. Any new table.Lineage that the catalog has shown must come first.
	Confirmed struct {
		Confirm
		Failed bool
	}
	// LanesOpened answers OpenLanes, which it repeats. Revision is 0 if it failed.
	LanesOpened struct {
		OpenLanes
		Revision int64
	}
	// Returned answers Call.
	Returned struct {
		Session table.Incarnation
		commit.Event
	}
)

// Effect is one of the types below, or else an *Attempt, upload.Put, upload.Send or upload.OverBudget.
// Put, Probe, Confirm, OpenLanes and Call get exactly one answer each, in bounded time.
type Effect any

type (
	// Probe tries the store. It reads the cluster-id object, or with Write stores an empty pack of Epoch.
	Probe struct {
		Write bool
		Epoch table.Epoch
		Sent  time.Duration
	}
	// Confirm asks the catalog for its history, now that the store has some stamps.
	Confirm struct {
		history table.History
		stamps  stamps
	}
	// OpenLanes writes the lane keys of some groups in the catalog, which counts as a swap for stamps.
	OpenLanes struct {
		Groups   []table.Group
		RaisedTo int // It fails unless this is still member.View.Groups.

		history      table.History
		self, issued table.Incarnation // as the view had them before
	}
	// Described tells of an attempt that has been numbered, and may from now on reach a holder in a convoy.
	Described struct{ *Attempt }
	// Call is a commit machine's request to the catalog or the store.
	Call struct {
		Session table.Incarnation
		commit.Effect
	}
	// Send sends a commit machine's message.
	Send struct {
		Address string
		commit.Message
	}
	// Notify sends a notice to each of the view's other members.
	Notify struct {
		To     []member.Member
		Notice *Notice
	}
	// Committing tells of attempts whose objects are durable. It comes before any effect that has their entries, unless those are Described.
	Committing struct{ Attempts []*Attempt }
)
