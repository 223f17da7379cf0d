package catalog

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/cluster/member"
	forms "github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// Nodes give each other the swaps in their windows, which spares the catalog nearly all the bytes that it would send.
// A peer answers only for swaps that it has without a gap, and only in the asker's history. If it does not, the catalog does, within a ration.
//
// A node that seldom reads a group asks its holder for just the records that it needs. One that does so often follows the group:
// it always has a request out for the next swaps. One node of each zone relays those to the others, so they enter a zone once.

const (
	// answerBytes bounds an answer, unless one swap has more.
	answerBytes = 512 << 10
	// A peer that takes peerPatience longer than it may wait for a swap is left alone for peerRest.
	peerPatience, peerRest = 150 * time.Millisecond, time.Second
	// followWait is how long a request for the next swaps waits for one.
	followWait = 500 * time.Millisecond
	// A node follows a group for followedFor after its reads have wanted over pickedBytes a second, each counting as pickBytes at least.
	followedFor            = 10 * time.Second
	pickedBytes, pickBytes = 256 << 10, 32 << 10
	// maxServed bounds the requests of peers that are being answered.
	maxServed = 4096
)

// Peers is how a node's client reaches the others'.
type Peers struct {
	// Standing returns the view, which may be nil, and this node's incarnation.
	Standing func() (*member.View, table.Incarnation)
	// Send must not block. It may lose the message, and does not keep it.
	Send func(address string, m *forms.TailMessage)
}

// peerCalls is a client's requests to peers, and theirs to it.
type peerCalls struct {
	answers sync.Map // a request's id → chan *forms.TailMessage_Answer
	served  atomic.Int64

	mu      sync.Mutex
	resting map[string]time.Time // until when
}

// following is how a client follows a group.
type following struct {
	until  time.Time
	turn   context.CancelFunc // makes it ask anew, or is nil if it does not follow
	cursor uint64             // it asks for the swaps above this one
	wanted debt               // by reads, at pickedBytes a second
}

// addressOf returns where a member can be asked, or "".
func (c *Client) addressOf(peer table.Incarnation) string {
	if c.config.Peers == nil {
		return ""
	}
	view, self := c.config.Peers.Standing()
	if view == nil || peer == self {
		return ""
	}
	m, _ := view.Find(peer)
	return m.Address
}

// unlessResting returns an address, or "" if that peer is being left alone.
func (c *Client) unlessResting(address string) string {
	c.peers.mu.Lock()
	defer c.peers.mu.Unlock()
	if time.Now().Before(c.peers.resting[address]) {
		return ""
	}
	delete(c.peers.resting, address)
	return address
}

// relayOf returns the member from which this node should get a holder's swaps, or 0 if that is the holder itself.
func relayOf(view *member.View, self, holder table.Incarnation, g table.Group) table.Incarnation {
	me, isMember := view.Find(self)
	source, _ := view.Find(holder)
	if !isMember || me.Zone == source.Zone {
		return 0
	}
	var zone []table.Incarnation
	for _, m := range slices.Backward(view.Members) { // The oldest have the turns and the uploads.
		if m.Zone == me.Zone {
			zone = append(zone, m.Incarnation)
		}
	}
	return zone[int(g)%len(zone)]
}

// ask returns a peer's answer, or nil. The peer may wait so long for the first swap.
func (c *Client) ask(ctx context.Context, address string, m *forms.TailMessage_Ask, wait time.Duration) *forms.TailMessage_Answer {
	if address == "" {
		return nil
	}
	answers, late := make(chan *forms.TailMessage_Answer, 1), time.NewTimer(wait+peerPatience)
	defer late.Stop()
	m.Id = rand.Uint64()
	c.peers.answers.Store(m.Id, answers)
	defer c.peers.answers.Delete(m.Id)
	c.config.Peers.Send(address, &forms.TailMessage{Kind: &forms.TailMessage_Ask_{Ask: m}})
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
	case <-late.C:
		c.peers.mu.Lock()
		defer c.peers.mu.Unlock()
		for other, until := range c.peers.resting {
			if time.Now().After(until) {
				delete(c.peers.resting, other)
			}
		}
		c.peers.resting[address] = time.Now().Add(peerRest)
	}
	return nil
}

func askFor(s span) *forms.TailMessage_Ask {
	return &forms.TailMessage_Ask{History: []byte(s.history), Group: uint32(s.group), After: s.after, Through: s.through}
}

// swapsOf returns the swaps in an answer, or nil if any is malformed.
func swapsOf(g table.Group, answer *forms.TailMessage_Answer) (run []*tail.Swap) {
	n := len(answer.GetLists())
	if n != len(answer.GetRevisions()) || uint64(n) > answer.GetThrough() {
		return nil
	}
	for i, list := range answer.GetLists() {
		s := tail.DecodeSwap(g, answer.Through-uint64(n-1-i), answer.Revisions[i], list, nil)
		if s == nil || !tail.AreSound(s.Landings) { // The catalog's copy may be sound.
			return nil
		}
		run = append(run, s)
	}
	return run
}

// askHolder waits long only if h has nowhere else to turn.
func (c *Client) askHolder(ctx context.Context, h *haul, s span, m *forms.TailMessage_Ask) (answer *forms.TailMessage_Answer) {
	if address := c.addressOf(s.holder); c.mustWaitForHolder(h, s) {
		answer = c.ask(ctx, address, m, longPatience)
	} else {
		answer = c.ask(ctx, c.unlessResting(address), m, pushWait)
	}
	h.dropped = answer.GetThrough() > s.after && len(answer.Lists) == 0
	return answer
}

// swapsFromHolder returns the first of some swaps, or nil.
func (c *Client) swapsFromHolder(ctx context.Context, h *haul, s span) []*tail.Swap {
	u := &c.unfolded
	u.mu.Lock()
	twice := c.isOnItsWayLocked(s)
	u.mu.Unlock()
	run := swapsOf(s.group, c.askHolder(ctx, h, s, askFor(s)))
	if run == nil || run[0].Sequence != s.after+1 || run[len(run)-1].Sequence > s.through {
		return nil
	}
	for i := 0; twice && i < len(run); i++ {
		u.spend(&u.ofHolders, len(run[i].List))
	}
	return run
}

func (c *Client) pickFromHolder(ctx context.Context, h *haul, s span) bool {
	m := askFor(s)
	for _, w := range h.wants {
		m.Tables, m.Versions, m.Limits = append(m.Tables, uint64(w.Table)), append(m.Versions, w.After), append(m.Limits, uint32(w.Limit))
	}
	answer := c.askHolder(ctx, h, s, m)
	if answer.GetThrough() <= s.after || answer.Through > s.through || len(answer.Lists) != 1 || len(answer.Revisions) != 1 {
		return false
	}
	landings, ok := tail.Decode(answer.Lists[0])
	if ok = ok && tail.AreSound(landings); ok {
		h.landings, h.rest.after, h.last = append(h.landings, landings...), answer.Through, answer.Revisions[0]
	}
	return ok
}

// isOnItsWayLocked reports whether the window is about to get the first of some swaps without being asked.
func (c *Client) isOnItsWayLocked(s span) bool {
	state := &c.unfolded.of[s.group]
	if s.after == s.through || s.after < c.unfolded.window.Newest(s.group) || c.config.Peers == nil {
		return false
	}
	if _, self := c.config.Peers.Standing(); s.holder == self {
		return s.after+1 == s.through // Its answer is.
	}
	return state.turn != nil && s.after >= state.cursor && c.addressOf(s.holder) != ""
}

// noteRead counts what a read has wanted of a group.
func (c *Client) noteRead(g table.Group, bytes int) {
	c.unfolded.mu.Lock()
	defer c.unfolded.mu.Unlock()
	state := &c.unfolded.of[g]
	if state.wanted.add(max(bytes, pickBytes), pickedBytes, followedFor); state.wanted.left() > 2*time.Second {
		c.followLocked(g)
	}
}

// followLocked has the window get a group's swaps as they land, for a while.
func (c *Client) followLocked(g table.Group) {
	state := &c.unfolded.of[g]
	if state.until = time.Now().Add(followedFor); state.turn == nil && c.config.Peers != nil {
		state.turn, state.cursor = func() {}, state.head
		go func() {
			for c.followOnce(g) {
			}
		}()
	}
}

// followOnce asks for the group's next swaps, and reports whether to go on.
func (c *Client) followOnce(g table.Group) bool {
	u, state := &c.unfolded, &c.unfolded.of[g]
	ctx, cancel := context.WithCancel(c.open)
	defer cancel()
	u.mu.Lock()
	if time.Now().After(state.until) || ctx.Err() != nil || c.Barred() != nil {
		state.turn = nil
		u.mu.Unlock()
		return false
	}
	state.turn, state.cursor = cancel, max(state.cursor, u.window.Newest(g))
	known := c.followed()
	s, head := span{group: g, after: state.cursor, holder: state.holder, history: u.historyLocked()}, state.head
	u.mu.Unlock()

	// A slow holder is not left alone, since no one else has its swaps. And to give up on its answer would only have it send that again.
	m, address, wait := askFor(s), c.addressOf(s.holder), followWait+longPatience
	if view, self := c.config.Peers.Standing(); address != "" {
		if relay := c.unlessResting(c.addressOf(relayOf(view, self, s.holder, g))); relay != "" {
			address, wait, m.Head = relay, followWait, table.GroupHead{Ticket: table.Ticket{Incarnation: s.holder}, Sequence: head}.Proto()
		}
	}
	asked := time.Now()
	run := swapsOf(g, c.ask(ctx, address, m, wait))
	stillTrusted := c.followed() == known && !c.contact.doubting()
	if run != nil && run[0].Sequence > s.after && stillTrusted && c.sawChange(known, run[len(run)-1].Revision) == nil {
		u.keep(s.history, run)
		return true
	}
	select { // There is no one to ask, or the peer has refused.
	case <-ctx.Done():
	case <-time.After(followWait/4 - time.Since(asked)):
	}
	return true
}

// Receive takes a message from another node's client, and keeps its bytes. It does not block.
func (c *Client) Receive(from string, m *forms.TailMessage) error {
	if answer := m.GetAnswer(); answer != nil {
		if waiting, ok := c.peers.answers.LoadAndDelete(answer.Id); ok {
			waiting.(chan *forms.TailMessage_Answer) <- answer
		}
		return nil
	}
	ask := m.GetAsk()
	if ask == nil || ask.Group >= table.MaxGroups || len(ask.Versions) != len(ask.Tables) || len(ask.Limits) != len(ask.Tables) {
		return table.ErrMalformed
	}
	reply := func(answer *forms.TailMessage_Answer) {
		answer.Id = ask.Id
		c.config.Peers.Send(from, &forms.TailMessage{Kind: &forms.TailMessage_Answer_{Answer: answer}})
		c.peers.served.Add(-1)
	}
	if c.peers.served.Add(1) > maxServed || c.Barred() != nil {
		reply(new(forms.TailMessage_Answer))
	} else {
		go func() { reply(c.serve(ask)) }()
	}
	return nil
}

func (c *Client) serve(ask *forms.TailMessage_Ask) *forms.TailMessage_Answer {
	answer, wants := new(forms.TailMessage_Answer), make([]tail.Want, len(ask.Tables))
	for i := range wants {
		wants[i] = tail.Want{Table: table.ID(ask.Tables[i]), After: ask.Versions[i], Limit: int(ask.Limits[i])}
	}
	run, picked, newest := c.awaitRun(ask, wants)
	answer.Through = newest // With no list, this says that it is no use asking again.
	if len(run) > 0 && len(wants) > 0 {
		last := run[len(run)-1]
		answer.Through, answer.Lists, answer.Revisions = last.Sequence, [][]byte{tail.Encode(picked)}, []int64{last.Revision}
		return answer
	}
	for i, bytes := 0, 0; i < len(run) && (i == 0 || bytes+len(run[i].List) <= answerBytes); i++ {
		s := run[i]
		answer.Through, answer.Lists, answer.Revisions, bytes = s.Sequence, append(answer.Lists, s.List), append(answer.Revisions, s.Revision), bytes+len(s.List)
	}
	return answer
}

// awaitRun returns the first of the swaps that a peer asks for, if this node has them or gets them soon, and the wanted records in them.
// newest is the last swap that it has, or 0 if the peer asks for later ones.
func (c *Client) awaitRun(ask *forms.TailMessage_Ask, wants []tail.Want) (run []*tail.Swap, picked []Landing, newest uint64) {
	u, g := &c.unfolded, table.Group(ask.Group)
	after, through, wait := ask.After, ask.Through, pushWait
	if through == 0 {
		through, wait = math.MaxUint64, followWait
	}
	ctx, cancel := context.WithTimeout(c.open, wait)
	defer cancel()
	u.mu.Lock()
	defer u.mu.Unlock()
	sameHistory := func() bool { return string(ask.History) == u.historyLocked() }
	if ask.Head != nil && sameHistory() {
		u.of[g].noticeHead(ask.Head.Sequence, table.Incarnation(ask.Head.GetTicket().GetIncarnation()))
		c.followLocked(g)
	}
	for sameHistory() && u.window.Newest(g) <= after && u.awaitLocked(ctx) {
	}
	if !sameHistory() || u.window.Newest(g) <= after {
		return nil, nil, 0
	}
	if ask.Through == 0 { // A follower fetches what it skips only if it needs that.
		after = u.window.Next(g, after) - 1
	}
	for run = u.window.Run(g, after, through); len(wants) > 0 && len(run) > 0; run = run[:len(run)/2] {
		if picked = u.window.Pick(picked[:0], run, wants); len(run) == 1 || tail.Size(picked) <= answerBytes {
			break
		}
	}
	return slices.Clone(run), picked, u.window.Newest(g)
}
