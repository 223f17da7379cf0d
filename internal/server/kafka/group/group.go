// Package group is one Kafka consumer group: its members, their rebalances and its committed offsets.
//
// It is a pure state machine. Requests and the time go in, and replies and changes come out. The caller must
// store the changes before it sends the replies. Then a group that is rebuilt from its changes contradicts nothing
// that a client was told, and its members carry on without a rebalance.
package group

import (
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// State is spelt as Kafka's tools expect.
type State string

// A group goes round these states in order. From any of them it may go back to Joining or Empty.
const (
	// Empty: it has no members, so anyone may set its offsets.
	Empty State = "Empty"
	// Joining: it waits for its members to join again. They still own their partitions, and may commit.
	Joining State = "PreparingRebalance"
	// Syncing: a generation has begun, and waits for its leader to assign the partitions. No one may commit.
	Syncing State = "CompletingRebalance"
	// Stable: every member has its assignment.
	Stable State = "Stable"
)

// AnyTopic stands for the topics of a member whose subscription can't be read, such as a worker of Kafka Connect.
const AnyTopic = "*"

// Bounds. The timeouts and the metadata are those of a Kafka broker's defaults.
const (
	// MaxBytes bounds a group's Size.
	MaxBytes = 1 << 20

	maxMembers             = 1000
	maxName                = 255
	maxMetadata            = 4096
	minSession, maxSession = 6 * time.Second, 30 * time.Minute

	// MaxRebalance cuts longer rebalance timeouts short. No request waits for longer at one step of a rebalance.
	MaxRebalance = 24 * time.Hour
)

// What each thing adds to a group's Size, beside its strings.
const groupBytes, memberBytes, protocolBytes, topicBytes, offsetBytes = 256, 256, 64, 64, 48

// Membership is the stored part of a group, apart from its offsets.
type Membership struct {
	// Payer names the token whose room the group takes.
	Payer        string `json:"payer"`
	State        State  `json:"state"`
	Generation   int32  `json:"generation"`
	ProtocolType string `json:"protocol_type,omitempty"`
	Protocol     string `json:"protocol,omitempty"`
	Leader       string `json:"leader,omitempty"`
	// Members is in the order of their first joins.
	Members []*Member `json:"members,omitempty"`
}

// Change is the stored form of what has happened to a group. Its parts apply in order.
type Change struct {
	// Reset says that nothing from before is left.
	Reset      bool        `json:"reset,omitempty"`
	Membership *Membership `json:"membership,omitempty"`
	// A nil offset has been deleted.
	Offsets Offsets `json:"offsets,omitempty"`
}

// Call is one request, which names one group.
type Call struct {
	Request        kmsg.Request
	ClientID, Host string
	// Unique is a text that no other call has. A new member's id is made from it.
	Unique string
	// Room is how much the call may add to the group's Size.
	Room int
	// Confirms is the Challenge of an earlier reply to the same request, or 0.
	Confirms uint64
	// Connection is the same only for calls that came on one connection, and so in the order in which they were sent.
	Connection uint64
	// MayStoreMore says that the cluster's format allows Offset.By, Offset.Via and Member.Untold.
	MayStoreMore bool
	// Caller is for whoever sends the replies.
	Caller any
}

// Reply answers a call. Each call gets exactly one, though perhaps only after other calls or ticks.
type Reply struct {
	To       *Call
	Response kmsg.Response
	// Challenge is not 0 if the call was a commit that would move an offset back. See commit.
	Challenge uint64
	// RivalAge, unless it is 0, is at most the age of the newest such offset that the same member may have committed on another connection.
	RivalAge time.Duration
}

// Group is not safe for concurrent use. Its times may count from any moment.
type Group struct {
	resumed time.Duration // when this coordinator read it from the log

	Membership
	Offsets Offsets

	// invited has the ids that were given out and have not joined yet, with the times when they lapse.
	invited map[string]time.Duration
	// While Joining or Syncing, members that have not done so by the deadline are removed. No generation begins before gathered.
	deadline, gathered time.Duration
	sizeOfOffsets      int

	change  Change
	replies []Reply
}

// New returns a group with no members and no offsets.
func New(payer string) *Group {
	return &Group{Membership: Membership{Payer: payer, State: Empty}, invited: map[string]time.Duration{}}
}

// Apply repeats a stored change. Resume must follow the last one.
func (g *Group) Apply(c Change) {
	if c.Reset {
		*g = *New("")
	}
	if c.Membership != nil {
		g.Membership = *c.Membership
	}
	for topic, partitions := range c.Offsets {
		for partition, offset := range partitions {
			g.setOffset(topic, partition, offset)
		}
	}
}

// Resume gives every member its whole timeouts again, in which to find the new coordinator.
// One that is Untold would come back under another id, and the group would wait out a session for the first. So it is removed.
func (g *Group) Resume(now time.Duration) {
	for _, m := range g.Members {
		m.heard = now
	}
	g.deadline, g.resumed = now+g.rebalanceTimeout(), now
	g.remove(now, func(m *Member) bool { return m.Untold })
}

// Whole returns the one change that rebuilds the group. It is valid until the next call or tick.
func (g *Group) Whole() Change { return Change{Membership: &g.Membership, Offsets: g.Offsets} }

// Changed reports whether TakeChange has anything to return.
func (g *Group) Changed() bool {
	return g.change.Reset || g.change.Membership != nil || g.change.Offsets != nil
}

// ChangeSize is about how many bytes it takes to store what TakeChange would return.
func (g *Group) ChangeSize() (size int) {
	const storedOffsetBytes, viaBytes = 16, 43
	if g.change.Membership != nil {
		size = g.Size() - g.sizeOfOffsets
	}
	for topic, partitions := range g.change.Offsets {
		size += len(topic) + len(partitions)*storedOffsetBytes
		for _, o := range partitions {
			if o != nil {
				size += len(o.Metadata) + int(min(o.Via, 1))*viaBytes
			}
		}
	}
	return size
}

// TakeChange returns all that has changed since the last time. It is valid until the next call or tick.
func (g *Group) TakeChange() (c Change) {
	c, g.change = g.change, Change{}
	if !g.Exists() {
		return Change{Reset: true}
	}
	return c
}

// TakeReplies returns those that have become due since the last time.
func (g *Group) TakeReplies() (replies []Reply) {
	replies, g.replies = g.replies, nil
	return replies
}

// Waiting returns the calls whose replies are not due yet.
func (g *Group) Waiting() (calls []*Call) {
	for _, m := range g.Members {
		if m.waiting != nil {
			calls = append(calls, m.waiting)
		}
	}
	return calls
}

// Exists reports whether the group has anything to store.
func (g *Group) Exists() bool { return len(g.Members) > 0 || len(g.Offsets) > 0 }

// Unused reports whether the group can be forgotten.
func (g *Group) Unused() bool { return !g.Exists() && !g.Changed() && len(g.invited) == 0 }

// Size is about how many bytes the group takes, in memory or stored.
func (g *Group) Size() int {
	size := groupBytes + g.sizeOfOffsets + len(g.invited)*memberBytes
	for _, m := range g.Members {
		size += m.size()
	}
	return size
}

// Topics returns those that the group has offsets of or subscribes to, in order.
func (g *Group) Topics() []string {
	topics := slices.Collect(maps.Keys(g.Offsets))
	for i, m := range g.Members {
		if i == 0 || !slices.Equal(m.Topics, g.Members[i-1].Topics) {
			topics = append(topics, m.Topics...)
		}
	}
	slices.Sort(topics)
	return slices.Compact(topics)
}

// Handle takes one call.
func (g *Group) Handle(now time.Duration, c *Call) {
	var refusal *kerr.Error
	switch q := c.Request.(type) {
	case *kmsg.JoinGroupRequest:
		refusal = g.join(now, c, q)
	case *kmsg.SyncGroupRequest:
		refusal = g.sync(now, c, q)
	case *kmsg.HeartbeatRequest:
		refusal = g.heartbeat(now, c, q)
	case *kmsg.LeaveGroupRequest:
		g.leave(now, c, q)
	case *kmsg.OffsetCommitRequest:
		refusal = g.commit(now, c, q)
	case *kmsg.OffsetFetchRequest:
		g.fetchOffsets(c, q)
	case *kmsg.OffsetDeleteRequest:
		refusal = g.deleteOffsets(c, q)
	case *kmsg.DescribeGroupsRequest:
		g.describe(c, q)
	case *kmsg.DeleteGroupsRequest:
		refusal = g.delete(c)
	default:
		refusal = kerr.InvalidRequest
	}
	if refusal != nil {
		g.refuse(c, refusal)
	}
}

func (g *Group) reply(c *Call, r kmsg.Response) {
	g.replies = append(g.replies, Reply{To: c, Response: r})
}

func (g *Group) refuse(c *Call, why *kerr.Error) { g.reply(c, Answer(c.Request, why.Code)) }

func (g *Group) membershipChanged() { g.change.Membership = &g.Membership }

func (g *Group) fits(c *Call, growth int) bool {
	return growth <= 0 || growth <= min(c.Room, MaxBytes-g.Size())
}

func (g *Group) describe(c *Call, q *kmsg.DescribeGroupsRequest) {
	response := Answer(q, 0).(*kmsg.DescribeGroupsResponse)
	d := &response.Groups[0]
	if d.State = "Dead"; g.Exists() {
		d.State, d.ProtocolType = string(g.State), g.ProtocolType
	}
	for _, m := range g.Members {
		shown := kmsg.DescribeGroupsResponseGroupMember{MemberID: m.ID, InstanceID: m.Instance, ClientID: m.ClientID, ClientHost: "/" + m.Host}
		if g.State == Stable {
			d.Protocol, shown.ProtocolMetadata, shown.MemberAssignment = g.Protocol, m.protocol(g.Protocol).Metadata, m.Assignment
		}
		d.Members = append(d.Members, shown)
	}
	g.reply(c, response)
}

func (g *Group) delete(c *Call) *kerr.Error {
	switch {
	case !g.Exists():
		return kerr.GroupIDNotFound
	case g.State != Empty:
		return kerr.NonEmptyGroup
	}
	g.Offsets, g.sizeOfOffsets, g.ProtocolType, g.change = nil, 0, "", Change{Reset: true}
	g.reply(c, Answer(c.Request, 0))
	return nil
}

// IsName reports whether a text may name a group, an instance or a protocol. It must survive being stored as JSON.
func IsName(s string) bool {
	return s != "" && len(s) <= maxName && utf8.ValidString(s) && !strings.ContainsFunc(s, unicode.IsControl)
}
