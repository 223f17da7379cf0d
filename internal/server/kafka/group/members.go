package group

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// gatherWait delays an empty group's first generation, so that consumers which start together need only one.
const gatherWait = 500 * time.Millisecond

// consumerProtocol is the type of protocol whose subscriptions and assignments name topics.
const consumerProtocol = "consumer"

// Member is one consumer.
type Member struct {
	ID string `json:"id"`
	// Instance is set for a static member, which keeps its partitions through a restart.
	Instance   *string       `json:"instance,omitempty"`
	ClientID   string        `json:"client_id"`
	Host       string        `json:"host"`
	Session    time.Duration `json:"session_ns"`
	Rebalance  time.Duration `json:"rebalance_ns"`
	Protocols  []Protocol    `json:"protocols"` // its favourite first
	Topics     []string      `json:"topics"`
	Assignment []byte        `json:"assignment,omitempty"`
	// Untold says that its client may not know its id. Before version 4, only the answer to the first JoinGroup tells it.
	// Such a member has no partitions yet, since it has sent no SyncGroup.
	Untold bool `json:"untold,omitempty"`

	heard time.Duration
	// waiting is its JoinGroup while the group is Joining, or its SyncGroup while it is Syncing. Its session can't end meanwhile.
	waiting *Call
}

// Protocol is one way of assigning partitions, with what the leader needs to know of the member for that.
type Protocol struct {
	Name     string `json:"name"`
	Metadata []byte `json:"metadata"`
}

func (p Protocol) equal(q Protocol) bool {
	return p.Name == q.Name && bytes.Equal(p.Metadata, q.Metadata)
}

func (m *Member) protocol(name string) *Protocol {
	if i := slices.IndexFunc(m.Protocols, func(p Protocol) bool { return p.Name == name }); i >= 0 {
		return &m.Protocols[i]
	}
	return nil
}

func (m *Member) size() int {
	if m == nil {
		return 0
	}
	size := memberBytes + len(m.ID) + len(m.ClientID) + len(m.Assignment)
	if m.Instance != nil {
		size += len(*m.Instance)
	}
	for _, p := range m.Protocols {
		size += protocolBytes + len(p.Name) + len(p.Metadata)
	}
	for _, topic := range m.Topics {
		size += len(topic) + topicBytes/4
	}
	return size
}

// applicant returns the member that a request describes. It shares no memory with the request.
func applicant(c *Call, q *kmsg.JoinGroupRequest) (*Member, *kerr.Error) {
	const maxProtocols = 16
	m := &Member{
		ID: q.MemberID, Instance: q.InstanceID, ClientID: strings.ToValidUTF8(c.ClientID[:min(len(c.ClientID), maxName)], "?"), Host: c.Host,
		Session:   time.Duration(q.SessionTimeoutMillis) * time.Millisecond,
		Rebalance: min(time.Duration(q.RebalanceTimeoutMillis)*time.Millisecond, MaxRebalance),
	}
	switch {
	case m.Session < minSession || m.Session > maxSession:
		return nil, kerr.InvalidSessionTimeout
	case !IsName(q.ProtocolType) || len(q.Protocols) == 0 || len(q.Protocols) > maxProtocols:
		return nil, kerr.InconsistentGroupProtocol
	case m.Instance != nil && !IsName(*m.Instance):
		return nil, kerr.InvalidRequest
	}
	if m.Rebalance <= 0 {
		m.Rebalance = m.Session
	}
	if m.ID == "" {
		m.ID, m.Untold = m.ClientID+"-"+c.Unique, m.Instance == nil && c.MayStoreMore
	}
	for _, p := range q.Protocols {
		if !IsName(p.Name) {
			return nil, kerr.InconsistentGroupProtocol
		}
		m.Protocols = append(m.Protocols, Protocol{p.Name, bytes.Clone(p.Metadata)})
	}
	m.Topics = Subscription(q)
	return m, nil
}

// Subscription returns the topics that a request subscribes to, in order.
func Subscription(q *kmsg.JoinGroupRequest) (topics []string) {
	for _, p := range q.Protocols {
		r := kbin.Reader{Src: p.Metadata}
		r.Int16() // Every version begins with the topics.
		for n := r.ArrayLen(); n > 0 && r.Ok(); n-- {
			topics = append(topics, r.String())
		}
		if q.ProtocolType != consumerProtocol || !r.Ok() {
			return []string{AnyTopic}
		}
	}
	slices.Sort(topics)
	return slices.Clone(slices.DeleteFunc(slices.Compact(topics), func(topic string) bool { return !IsName(topic) }))
}

// Assigned returns a member's partitions, by topic.
func (g *Group) Assigned(m *Member) map[string][]int32 {
	var assignment kmsg.ConsumerMemberAssignment
	assigned := map[string][]int32{}
	if g.ProtocolType == consumerProtocol && assignment.ReadFrom(m.Assignment) == nil {
		for _, t := range assignment.Topics {
			assigned[t.Topic] = append([]int32{}, t.Partitions...)
		}
	}
	return assigned
}

func (g *Group) first(matches func(*Member) bool) *Member {
	if i := slices.IndexFunc(g.Members, matches); i >= 0 {
		return g.Members[i]
	}
	return nil
}

func (g *Group) instance(name *string) *Member {
	if name == nil {
		return nil
	}
	return g.first(func(m *Member) bool { return m.Instance != nil && *m.Instance == *name })
}

func (g *Group) member(id string, instance *string) (*Member, *kerr.Error) {
	m := g.instance(instance)
	if instance == nil {
		m = g.first(func(m *Member) bool { return m.ID == id })
	}
	switch {
	case m == nil:
		return nil, kerr.UnknownMemberID
	case m.ID != id:
		return nil, kerr.FencedInstanceID
	}
	return m, nil
}

// hear returns a member of the present generation, and renews its session.
func (g *Group) hear(now time.Duration, id string, instance *string, generation int32) (*Member, *kerr.Error) {
	m, refusal := g.member(id, instance)
	if refusal != nil {
		return nil, refusal
	} else if generation != g.Generation {
		return nil, kerr.IllegalGeneration
	}
	if m.heard = now; m.Untold {
		m.Untold = false
		g.membershipChanged()
	}
	return m, nil
}

// favourite returns the first of m's protocols that every member but one has, or "".
func (g *Group) favourite(m, except *Member) string {
	for _, p := range m.Protocols {
		if g.first(func(other *Member) bool { return other != except && other.protocol(p.Name) == nil }) == nil {
			return p.Name
		}
	}
	return ""
}

func (g *Group) join(now time.Duration, c *Call, q *kmsg.JoinGroupRequest) *kerr.Error {
	m, refusal := applicant(c, q)
	if refusal != nil {
		return refusal
	}
	old := g.instance(q.InstanceID)
	if _, invited := g.invited[q.MemberID]; q.MemberID != "" && !invited {
		if old, refusal = g.member(q.MemberID, q.InstanceID); refusal != nil {
			return refusal
		}
	}
	if old != nil {
		m.Assignment, m.Instance = old.Assignment, old.Instance
	}
	switch {
	case g.State != Empty && q.ProtocolType != g.ProtocolType, g.favourite(m, old) == "":
		return kerr.InconsistentGroupProtocol
	case old == nil && len(g.Members) >= maxMembers, !g.fits(c, m.size()-old.size()):
		return kerr.GroupMaxSizeReached
	case q.MemberID == "" && q.InstanceID == nil && q.Version >= 4:
		// A client that gives up on its first join would otherwise leave a member behind, which gets partitions.
		g.invited[m.ID] = now + m.Session
		response := Answer(q, kerr.MemberIDRequired.Code).(*kmsg.JoinGroupResponse)
		response.MemberID = m.ID
		g.reply(c, response)
		return nil
	}
	delete(g.invited, m.ID)
	m.heard, m.waiting, g.ProtocolType = now, c, q.ProtocolType
	g.membershipChanged()
	if old == nil {
		g.Members = append(g.Members, m)
		g.rebalance(now)
	} else {
		g.rejoin(now, old, m)
	}
	return nil
}

// rejoin puts m in the place of old. Their ids differ if a static member has restarted.
func (g *Group) rejoin(now time.Duration, old, m *Member) {
	g.Members[slices.Index(g.Members, old)] = m
	var carriesOn bool
	if old.ID != m.ID {
		g.dismiss(now, old, kerr.FencedInstanceID)
		carriesOn = g.State == Stable && m.protocol(g.Protocol) != nil && slices.Equal(old.Topics, m.Topics)
	} else {
		g.dismiss(now, old, kerr.RebalanceInProgress)
		wantsToAssign := g.State == Stable && m.ID == g.Leader
		carriesOn = g.State != Joining && !wantsToAssign && slices.EqualFunc(old.Protocols, m.Protocols, Protocol.equal)
	}
	if carriesOn {
		g.welcome(now, m) // A leader that has restarted is told its old id as the leader's, so that it assigns nothing.
	}
	if g.Leader == old.ID {
		g.Leader = m.ID
	}
	if !carriesOn {
		g.rebalance(now)
	}
}

// release answers the request with which a member waits.
func (g *Group) release(now time.Duration, m *Member, response kmsg.Response) {
	g.reply(m.waiting, response)
	m.waiting, m.heard = nil, now
}

func (g *Group) dismiss(now time.Duration, m *Member, why *kerr.Error) {
	if m.waiting != nil {
		g.release(now, m, Answer(m.waiting.Request, why.Code))
	}
}

func (g *Group) rebalanceTimeout() (longest time.Duration) {
	for _, m := range g.Members {
		longest = max(longest, m.Rebalance)
	}
	return longest
}

// rebalance follows each change of the members.
func (g *Group) rebalance(now time.Duration) {
	g.membershipChanged()
	if len(g.Members) == 0 {
		g.State, g.Generation, g.Protocol, g.Leader = Empty, g.Generation+1, "", ""
		return
	}
	if g.State == Empty {
		g.gathered = now + gatherWait
	}
	if g.State != Joining {
		for _, m := range g.Members {
			if m.waiting != nil && m.waiting.Request.Key() == kmsg.SyncGroup.Int16() {
				g.dismiss(now, m, kerr.RebalanceInProgress)
			}
		}
		g.State, g.deadline = Joining, now+g.rebalanceTimeout()
	}
	g.beginGenerationIfDue(now)
}

func (g *Group) beginGenerationIfDue(now time.Duration) {
	// As with Kafka, a static member that is late stays, and gets partitions, until its session ends.
	awaited := func(m *Member) bool {
		excused := m.Instance != nil && now >= g.deadline
		return m.waiting == nil && !excused
	}
	leader := g.first(func(m *Member) bool { return m.waiting != nil })
	if g.State != Joining || now < g.gathered || leader == nil || g.first(awaited) != nil {
		return
	}
	votes := map[string]int{}
	for _, m := range g.Members {
		choice := g.favourite(m, nil)
		if votes[choice]++; votes[choice] > votes[g.Protocol] {
			g.Protocol = choice
		}
	}
	g.State, g.Generation, g.Leader, g.deadline = Syncing, g.Generation+1, leader.ID, now+g.rebalanceTimeout()
	g.membershipChanged()
	for _, m := range g.Members {
		if m.Assignment = nil; m.waiting != nil {
			g.welcome(now, m)
		}
	}
}

// welcome answers a member's JoinGroup.
func (g *Group) welcome(now time.Duration, m *Member) {
	r := m.waiting.Request.ResponseKind().(*kmsg.JoinGroupResponse)
	r.Generation, r.Protocol, r.LeaderID, r.MemberID = g.Generation, new(g.Protocol), g.Leader, m.ID
	if m.ID == g.Leader {
		for _, each := range g.Members {
			r.Members = append(r.Members, kmsg.JoinGroupResponseMember{MemberID: each.ID, InstanceID: each.Instance, ProtocolMetadata: each.protocol(g.Protocol).Metadata})
		}
	}
	g.release(now, m, r)
}

func (g *Group) sync(now time.Duration, c *Call, q *kmsg.SyncGroupRequest) *kerr.Error {
	m, refusal := g.hear(now, q.MemberID, q.InstanceID, q.Generation)
	switch {
	case refusal != nil:
		return refusal
	case g.State == Joining:
		return kerr.RebalanceInProgress
	case g.State == Syncing && m.ID == g.Leader:
		assignments, growth := map[string][]byte{}, 0
		for _, a := range q.GroupAssignment {
			assignments[a.MemberID], growth = a.MemberAssignment, growth+len(a.MemberAssignment)
		}
		if !g.fits(c, growth) {
			return kerr.GroupMaxSizeReached
		}
		for _, each := range g.Members {
			each.Assignment = bytes.Clone(assignments[each.ID])
		}
		g.State = Stable
		g.membershipChanged()
	}
	g.dismiss(now, m, kerr.RebalanceInProgress)
	m.waiting = c
	for _, each := range g.Members {
		if g.State == Stable && each.waiting != nil {
			r := each.waiting.Request.ResponseKind().(*kmsg.SyncGroupResponse)
			r.MemberAssignment = each.Assignment
			g.release(now, each, r)
		}
	}
	return nil
}

func (g *Group) heartbeat(now time.Duration, c *Call, q *kmsg.HeartbeatRequest) *kerr.Error {
	if _, refusal := g.hear(now, q.MemberID, q.InstanceID, q.Generation); refusal != nil {
		return refusal
	} else if g.State == Joining {
		return kerr.RebalanceInProgress
	}
	g.reply(c, q.ResponseKind())
	return nil
}

func (g *Group) leave(now time.Duration, c *Call, q *kmsg.LeaveGroupRequest) {
	response, leavers, leaving := q.ResponseKind().(*kmsg.LeaveGroupResponse), q.Members, map[*Member]bool{}
	if q.Version < 3 {
		leavers = []kmsg.LeaveGroupRequestMember{{MemberID: q.MemberID}}
	}
	for _, l := range leavers {
		result := kmsg.LeaveGroupResponseMember{MemberID: l.MemberID, InstanceID: l.InstanceID}
		if m := g.instance(l.InstanceID); m != nil && l.MemberID == "" { // An operator removes a static member.
			leaving[m] = true
		} else if m, refusal := g.member(l.MemberID, l.InstanceID); refusal != nil {
			result.ErrorCode = refusal.Code
		} else {
			leaving[m] = true
		}
		if response.Members = append(response.Members, result); q.Version < 3 {
			response.ErrorCode = result.ErrorCode
		}
	}
	g.remove(now, func(m *Member) bool { return leaving[m] })
	g.reply(c, response)
}

func (g *Group) remove(now time.Duration, goes func(*Member) bool) {
	before := len(g.Members)
	g.Members = slices.DeleteFunc(g.Members, func(m *Member) bool {
		if !goes(m) {
			return false
		}
		g.dismiss(now, m, kerr.UnknownMemberID)
		return true
	})
	if len(g.Members) < before {
		g.rebalance(now)
	}
}

// Tick ends the sessions and the steps of a rebalance whose time is up.
func (g *Group) Tick(now time.Duration) {
	for id, lapses := range g.invited {
		if now >= lapses {
			delete(g.invited, id)
		}
	}
	overdue := g.State != Stable && now >= g.deadline
	g.remove(now, func(m *Member) bool {
		excused := m.Instance != nil && g.State == Joining
		late := overdue && !excused
		if m.waiting != nil {
			return false
		}
		return late || now >= m.heard+m.Session
	})
	g.beginGenerationIfDue(now)
}
