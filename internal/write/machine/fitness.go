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

// A moment's stall of the store makes every node unfit that is uploading. That must not give roles back to a node whose trouble lasts.
// So a node that has been unfit for sidelinedAfter is sidelined: it comes after those that have only just become so.
// A stall that outlasts this has the nodes refuse writes anyway.
const sidelinedAfter = lostAfter - 2*lateAfter

// A starved node rests for restFor. But the want of CPU may come with the role, and a handover only adds to the work.
// So none begins to rest within restsApart of a peer's becoming unfit. See journal/r5-starved-holders.md.
// A bad host does not come with the role. Its node rests at once, unless half of the members are unfit already.
// A holder does so until three quarters are, since its whole group waits for it.
// A node whose host is only contended leaves turns and uploads to others for contendedFor, unless a third are unfit.
const restFor, restsApart, contendedFor = time.Minute, 20 * time.Second, 30 * time.Second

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
	since time.Duration // when it was last fit
	// resting says that it is unfit for want of CPU. Unlike most other causes that lasts, so it gives up its hot tables too.
	resting bool
	told    time.Duration
	peers   map[table.Incarnation]heard // those that are not fit
	// neededUntil is a little after the last time at which no peer was fit.
	neededUntil time.Duration
	// This node gives its roles away for want of CPU until restUntil. It does not begin to before mayRest.
	restUntil, mayRest time.Duration
	contendedUntil     time.Duration
}

type heard struct {
	Fitness
	since, at time.Duration // of the first notice and the latest
	believed  bool
	resting   bool
}

// set takes this node's own fitness, and reports whether it is time to tell the peers.
func (f *fitness) set(own Fitness, resting bool, now time.Duration) bool {
	if f.own == Fit {
		f.since = now
	}
	if own == f.own && resting == f.resting && (own == Fit || now-f.told < noticeEvery) {
		return false
	}
	f.own, f.resting, f.told = own, resting, now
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
	h, known := f.peers[from]
	if !known {
		h.since = now
	}
	h.Fitness, h.at, h.resting = said, now, n.Resting
	f.peers[from] = h
	return !h.believed
}

// rests reports whether this node should leave roles to others because it has lately been starved.
func (f *fitness) rests(s *member.Status, holds bool, now time.Duration) bool {
	resting := now < f.restUntil
	starved := s.Starved && (resting || now >= f.mayRest)
	badHost := s.BadHost && (resting || 2*len(f.peers) < len(s.View.Members) || holds && 4*len(f.peers) < 3*len(s.View.Members))
	if starved || badHost {
		f.restUntil = now + restFor
	}
	return now < f.restUntil
}

// isContended reports whether this node should leave turns and uploads to peers with better hosts.
func (f *fitness) isContended(s *member.Status, now time.Duration) bool {
	if s.Contended && (now < f.contendedUntil || 3*len(f.peers) < len(s.View.Members)) {
		f.contendedUntil = now + contendedFor
	}
	return now < f.contendedUntil
}

func (m *Machine) holdsATurn() bool {
	for g := 0; m.current != nil && g < m.current.Groups; g++ {
		if m.current.Holds(table.Group(g)) {
			return true
		}
	}
	return false
}

func (f *fitness) believe() {
	for p, h := range f.peers {
		h.believed = true
		f.peers[p] = h
	}
}

// of returns a member's fitness, and whether it is sidelined.
func (f *fitness) of(p, self table.Incarnation, now time.Duration) (_ Fitness, sidelined bool) {
	h := f.peers[p]
	if p == self {
		h.Fitness, h.since = f.own, f.since
	}
	return h.Fitness, h.Fitness != Fit && now-h.since >= sidelinedAfter
}

// unfit returns the members that should have no role, in order. If that would be all, it is those that
// are sidelined or take no writes. If that is all too, it is those that take no writes, or failing that none.
func (f *fitness) unfit(self table.Incarnation, view *member.View, now time.Duration) (list []table.Incarnation) {
	maps.DeleteFunc(f.peers, func(_ table.Incarnation, h heard) bool { return now-h.at >= noticeLasts })
	for i := range view.Members {
		if p := view.Members[i].Incarnation; f.peers[p].believed || p == self && f.own != Fit {
			list = append(list, p)
		}
	}
	for _, needsSidelined := range []bool{false, true} {
		if len(list) == len(view.Members) {
			list = slices.DeleteFunc(list, func(p table.Incarnation) bool {
				fitness, sidelined := f.of(p, self, now)
				return fitness != Refusing && (needsSidelined || !sidelined)
			})
		}
	}
	if len(list) == 0 || len(list) == len(view.Members) {
		return nil
	}
	return list
}

func (f *fitness) refusing() []table.Incarnation {
	return slices.DeleteFunc(slices.Collect(maps.Keys(f.peers)), func(p table.Incarnation) bool { return f.peers[p].Fitness != Refusing })
}

// atRest returns the members that rest, in order.
func (f *fitness) atRest(s *member.Status) (list []table.Incarnation) {
	for i := range s.View.Members {
		if p := s.View.Members[i].Incarnation; f.peers[p].resting || p == s.Self && f.resting {
			list = append(list, p)
		}
	}
	return list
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
