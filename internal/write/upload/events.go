package upload

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// Event is something that happened to the node.
type Event any

type (
	// Submit asks for one write's rows to be made durable. It gets one Result. Nothing may
	// change the rows afterwards, since a slower pack may still be reading them.
	Submit struct {
		// ID must differ from all that this node's address has used, in earlier processes too.
		ID   uint64
		Rows []byte
		// Queued is how long the write has already waited on this node.
		Queued time.Duration
		// Here has this node upload them itself, as it does bulk writes.
		Here bool
		// Frees says that they are the ids or graves of a removal, whose pack may use a full store's reserve. It implies Here, whatever their size.
		Frees bool
		// Unhurried is for a stamp that no one waits for. It gets no copy until it is late.
		Unhurried bool
		// Awaited is for a stamp that a client waits for. See purse.go.
		Awaited bool
		// Followed says that another event comes at the same time, so that nothing need be sent yet. If none does, Next is due.
		Followed bool
		// Description, unless it is nil, lets the write ride in a convoy of Table. See lanes.go.
		Table       table.ID
		Description []byte
	}
	// Received is a message from a peer.
	Received struct {
		From    string
		Message *Message
		// ForSelf says that a request was sent to this incarnation, and MayRide that its described writes may go into convoys.
		ForSelf, MayRide bool
	}
	// Stored answers Put. Object is the pack's key, or "" if it could not be stored.
	Stored struct {
		Pack   uint64
		Object string
		Never  bool // it has failed, and is certain not to appear in the store
	}
	// MembersChanged brings the peer addresses of the view's members, the fittest first.
	MembersChanged struct {
		Addresses []string
		Sidelined int // so many of the last have been unfit for a while, and are only good as backups
	}
	// HealthChanged says whether the node should upload for others, and whether the store is telling it to slow down.
	HealthChanged struct{ Fit, Throttled bool }
	// SlowDown says that the store has refused one PUT of this node's, for any purpose, with that answer.
	SlowDown struct{}
	// Abandon fails every write that this node has submitted.
	Abandon struct{}
	// Tick comes several times a second, with how many PUT-priced requests this process has made in all.
	Tick struct{ Requests uint64 }
	// Wake comes at the time that Machine.Next returned.
	Wake struct{}
)

// Effect is something that the node must do.
type Effect any

type (
	// Send sends a message, which may be lost, repeated or overtaken.
	Send struct {
		To      string
		Message *Message
	}
	// Put stores Parts, of which the first may be the pack's index, side by side under a new key. It gets one Stored, in bounded time.
	Put struct {
		Pack  uint64
		Epoch table.Epoch // of the key; package machine fills it in
		Stamp int64       // likewise, or 0 for none
		Parts [][]byte
		Tag   string // for the key; see table.TagOf
		// Frees says that one of the parts was submitted so.
		Frees bool
	}
	// Durable tells of convoys that have just become so, all in one pack. An earlier one should follow within Patience, if at all.
	Durable struct {
		Convoys  []table.Convoy
		Patience time.Duration
	}
	// Woken says that a pack has a table's first convoy in this lane, or its first for a while.
	Woken struct{ Table table.ID }
	// LaneWanted says that a write could have ridden in a lane of this node's, had it had one.
	LaneWanted struct{}
	// Done ends some of the writes that were submitted.
	Done struct{ Results []Result }
	// OverBudget says that the cluster has made so many requests more than its budget allows.
	OverBudget struct{ Requests float64 }
)

// Result says where a write's rows are durable. Object is "" if they could not be made so.
type Result struct {
	ID     uint64
	Object string
	Offset int64
	// Described says that an uploader was given its description, and has not said that it left it out. Relayed says that it is in a convoy in Object.
	Described, Relayed bool
	Bulk               bool // it went apart from the small writes
}

// Message is a request to upload, which has Rows, the answer to one, or without Ids a count of Requests.
// It is never modified once sent.
type Message = pb.UploadMessage

// outbox gathers writes into as few messages as batchBytes allows, in an order that a replayed run repeats.
type outbox []letter

type letter struct {
	Send
	bytes int
}

// to returns the message to which to add a write of this size.
func (o *outbox) to(address string, size int) *Message {
	i := slices.IndexFunc(*o, func(l letter) bool { return l.To == address && l.bytes < batchBytes })
	if i < 0 {
		i, *o = len(*o), append(*o, letter{Send: Send{address, new(Message)}})
	}
	(*o)[i].bytes += size
	return (*o)[i].Message
}

// Receive returns the event for a peer's message, unless that is malformed.
func Receive(from string, m *Message) (Received, error) {
	request := len(m.Rows) == len(m.Ids)
	answer := len(m.Rows) == 0 && (m.Refused || m.Object != "" && len(m.Offsets) == len(m.Ids))
	fits := func(n int) bool { return n == 0 || n == len(m.Ids) }
	if !request && !answer || !fits(len(m.Relayed)) || !fits(len(m.LeftOut)) || !fits(len(m.Tables)) || len(m.Descriptions) != len(m.Tables) {
		return Received{}, table.ErrMalformed
	}
	return Received{From: from, Message: m}, nil
}
