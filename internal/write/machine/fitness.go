package machine

import (
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A role belongs to whoever does it well. A node that is leaving, slow, starved, or in trouble with the store or its swaps
// keeps telling its peers so, and they take its turns and send their uploads and producers elsewhere.
//
// The store usually fails for everyone at once, and moving a role then only adds to the wait. So a
// node acts on a notice only once a probe of its own has come back since.

// A notice is repeated after noticeEvery, and lapses if several in a row are lost.
const noticeEvery, noticeLasts = 500 * time.Millisecond, 2 * time.Second

// A starved node rests for restFor. But the want of CPU may come with the role, and a handover only adds to the work.
// So none begins to rest within restsApart of a peer's becoming unfit. See journal/r5-starved-holders.md.
// A bad host does not come with the role. Its node rests at once, unless half of the members are unfit already.
const restFor, restsApart = time.Minute, 20 * time.Second

// Fitness is what a node is good for. The numbers are part of the peer protocol.
type Fitness uint8

const (
	// Fit nodes take writes and roles.
	Fit Fitness = iota
	// Unfit nodes take their own clients' writes, but a role only if no node is fit.
	Unfit
	// Refusing nodes take no writes either.
	Refusing
)

// Notice is a member's word on its own fitness.
type Notice = pb.FitnessMessage

type fitness struct {
	own   Fitness
	told  time.Duration
	peers map[table.Incarnation]heard // those that are not fit
	// neededUntil is a little after the last time at which no peer was fit.
	neededUntil time.Duration
	// This node gives its roles away for want of CPU until restUntil. It does not begin to before mayRest.
	restUntil, mayRest time.Duration
}

type heard struct {
	Fitness
	at       time.Duration
	believed bool
}

// set takes this node's own fitness, and reports whether it is time to tell the peers.
func (f *fitness) set(own Fitness, now time.Duration) bool {
	if own == f.own && (own == Fit || now-f.told < noticeEvery) {
		return false
	}
	f.own, f.told = own, now
	return true
}

// hear reports whether the notice waits for a probe.
func (f *fitness) hear(n *Notice, now time.Duration) bool {
	from, said := table.Incarnation(n.From), Fitness(min(n.Fitness, uint32(Refusing)))
	if said == Fit {
		delete(f.peers, from)
		return false
	}
	if said == Unfit && f.peers[from].Fitness == Fit {
		f.mayRest = now + restsApart
	}
	believed := f.peers[from].believed
	f.peers[from] = heard{said, now, believed}
	return !believed
}

// rests reports whether this node should leave roles to others because it has lately been starved.
func (f *fitness) rests(s *member.Status, now time.Duration) bool {
	resting := now < f.restUntil
	starved := s.Starved && (resting || now >= f.mayRest)
	badHost := s.BadHost && (resting || 2*len(f.peers) < len(s.View.Members))
	if starved || badHost {
		f.restUntil = now + restFor
	}
	return now < f.restUntil
}

func (f *fitness) believe() {
	for p, h := range f.peers {
		f.peers[p] = heard{h.Fitness, h.at, true}
	}
}

// unfit returns the members that should have no role, in order. If that would be all, it is
// those that take no writes, and if that is all too, it is none.
func (f *fitness) unfit(self table.Incarnation, view *member.View, now time.Duration) (list []table.Incarnation) {
	maps.DeleteFunc(f.peers, func(_ table.Incarnation, h heard) bool { return now-h.at >= noticeLasts })
	for i := range view.Members {
		if p := view.Members[i].Incarnation; f.peers[p].believed || p == self && f.own != Fit {
			list = append(list, p)
		}
	}
	if len(list) == len(view.Members) {
		list = slices.DeleteFunc(list, func(p table.Incarnation) bool {
			return p == self && f.own != Refusing || p != self && f.peers[p].Fitness != Refusing
		})
	}
	if len(list) == 0 || len(list) == len(view.Members) {
		return nil
	}
	return list
}

func (f *fitness) refusing() []table.Incarnation {
	return slices.DeleteFunc(slices.Collect(maps.Keys(f.peers)), func(p table.Incarnation) bool { return f.peers[p].Fitness != Refusing })
}

func (m *Machine) anyPeerIsFit() bool {
	return slices.ContainsFunc(m.status.View.Members, func(p member.Member) bool {
		return p.Incarnation != m.status.Self && m.fitness.peers[p.Incarnation].Fitness == Fit
	})
}

// sparedForHanging reports whether this node should leave roles to others because its commits have lately hung.
// It may well be cured, so it stands in while no peer is fit: their trouble is certain. It goes on for a
// moment, or two such nodes would each keep giving way to the other.
func (m *Machine) sparedForHanging() bool {
	if m.status.MayHang && !m.anyPeerIsFit() {
		m.fitness.neededUntil = m.now.Monotonic + noticeLasts
	}
	return m.status.MayHang && m.now.Monotonic >= m.fitness.neededUntil
}
