package etcd

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// Raft assumes that a disk never forgets. Say the leader and member M have committed a write
// that member F has not seen yet. The leader dies, and M comes back with an old or empty disk.
// M and F are a quorum, elect one of themselves, and the write is gone. Neither could tell.
//
// So only a member whose disk is vouched for simply restarts. Any other keeps out of raft,
// asks all the others for their standing, and does what decide says.

const (
	pollInterval   = 50 * time.Millisecond
	requestTimeout = 3 * time.Second
	// copyRest follows a failed start as a learner, since each one changes the catalog's members twice.
	copyRest = time.Second
)

// standing is what a member tells the others about itself.
type standing struct {
	Process  string   // random, and new with each start
	Position position // not filled in while it has a leader
	Running  bool     // it takes part in raft, or is about to without asking
	Led      bool     // it knows a leader, so the catalog probably works
	Serving  bool
	Founders []string // if it helped to found the catalog in this process: everyone's Process

	// Earlier releases leave these out.
	Catalog uint64 // etcd's id of the catalog that its disk belongs to, if it knows
	Members int    // how many members it was told that there are
	Remains bool   // its disk has data of a catalog, even if Position is empty
	Copying bool   // it runs as a learner, or did until a moment ago
	Asked   bool   // it has asked for its vote, and may have been given it

	ID     uint64   // etcd's id of it, if it knows
	Voters []uint64 // the ids of those who vote, as far as it knows, if it runs and is not copying
	// Promoted is the ids of all who vote by its database, or will by its log. It is empty if that is not known.
	Promoted []uint64

	Leads   bool          // it takes itself for the leader
	Applied uint64        // the last entry that it has applied, if it runs
	Sync    time.Duration // what a sync of its disk takes at most, or 0 if it does not know
	// Withheld is how many per cent of its CPU its host has lately withheld.
	Withheld float64

	// What its own database said at the start. The others are not told.
	applied    uint64
	heldVoters []uint64
}

type decision int

const (
	wait    decision = iota
	found            // start a new, empty catalog
	replace          // return by way of the others, who have a leader: see return.go
	resume           // vote with the disk as it is
)

// withoutStrangers hides the members of other catalogs, whose logs and leaders say nothing about this one.
// Where most are of this catalog, a stranger is like a member that lost its disk. Otherwise it is
// as if silent, for this member may be the stranger.
func withoutStrangers(self int, all []*standing) []*standing {
	own, kin := all[self].Catalog, 0
	for _, s := range all {
		if s != nil && own != 0 && s.Catalog == own {
			kin++
		}
	}
	all = slices.Clone(all)
	for i, s := range all {
		switch stranger := s != nil && (s.Members != 0 && s.Members != len(all) || own != 0 && s.Catalog != 0 && s.Catalog != own); {
		case stranger && kin > len(all)/2 && s.Catalog != own:
			all[i] = &standing{Process: s.Process, Remains: true}
		case stranger:
			all[i] = nil
		}
	}
	return all
}

// decide says what a member in doubt about its disk does next. all has every member's
// standing, its own included, and nil for those that gave none.
func decide(self int, all []*standing) (_ decision, founders []string) {
	me := all[self]
	for _, s := range all {
		// A founder saw this very process with an empty disk, and it has not voted since.
		if s != nil && !me.Remains && slices.Contains(s.Founders, me.Process) {
			return found, s.Founders
		}
	}
	if slices.ContainsFunc(all, func(s *standing) bool { return s != nil && s.Led }) {
		return replace, nil
	}
	if slices.Contains(all, nil) {
		return wait, nil // the silent one may hold the only copy of a write
	}

	// One that has asked for its vote may have helped to commit before it heard of that. If its log is the best, the others would elect without it.
	for _, learner := range all {
		asGood := func(s *standing) bool { return !s.Copying && s.Position.compare(learner.Position) >= 0 }
		if learner.Copying && learner.Asked && !slices.ContainsFunc(all, asGood) && !neverCounted(learner, all) {
			return wait, nil
		}
	}

	// A learner is no help to a quorum. But it does not know at once that it has been given a vote, so the others must agree.
	mayVote := func(learner *standing) bool {
		return slices.ContainsFunc(all, func(s *standing) bool {
			return s.Running && !s.Copying && (s.Voters == nil || slices.Contains(s.Voters, learner.ID))
		})
	}
	running, blank, first := 0, 0, true
	for i, s := range all {
		founders = append(founders, s.Process)
		order := s.Position.compare(me.Position)
		if s.Running && (!s.Copying || mayVote(s)) {
			running++
		} else if !s.Running && s.Position == (position{}) && !s.Remains {
			blank++
		}
		if ahead := order > 0 || order == 0 && i < self; ahead && !s.Running {
			return wait, nil // one at a time, the best log first
		} else if ahead {
			first = false
		}
	}
	switch {
	case blank == len(all):
		return found, founders
	case me.Position == position{}:
		return wait, nil
	case first || running <= len(all)/2 && !beyondBareQuorum(me, all):
		// The best log of all has every committed write. Members in doubt join it only up to
		// a bare quorum, so no one can be elected without its vote. The rest wait for a leader.
		return resume, nil
	}
	return wait, nil
}

// neverCounted reports whether a learner's log is known to have counted for no commit. It counts only once a quorum
// of the others has the entry that promotes it, so one of them would still have that entry.
func neverCounted(learner *standing, all []*standing) bool {
	upToDate := false // some voter has all that the learner knows to be committed
	for _, s := range all {
		if s.Copying {
			continue
		}
		if len(s.Promoted) == 0 || slices.Contains(s.Promoted, learner.ID) {
			return false
		}
		upToDate = upToDate || s.Position.Index >= learner.Applied
	}
	return upToDate
}

// beyondBareQuorum reports whether some running member could do with fewer votes than there would be with me.
// While members are being replaced, fewer vote than there are, and a quorum is smaller.
func beyondBareQuorum(me *standing, all []*standing) bool {
	quorumWithoutMe := func(voters []uint64) bool {
		running := 0
		for _, other := range all {
			if other.Running && slices.Contains(voters, other.ID) {
				running++
			}
		}
		return slices.Contains(voters, me.ID) && running > len(voters)/2
	}
	outdone := slices.ContainsFunc(all, func(s *standing) bool { return s.Position.compare(me.Position) > 0 })
	return outdone && quorumWithoutMe(me.heldVoters) || slices.ContainsFunc(all, func(s *standing) bool {
		if s.Running && !s.Copying && s.ID != 0 && s.Voters == nil {
			return true // it is starting, and will soon tell
		}
		// One that is behind me can't get my vote, but I can get its vote. So my voters count, if they are the later ones.
		behind := s.Position.compare(me.Position) < 0 && s.Position.Index < me.applied
		return !behind && quorumWithoutMe(s.Voters)
	})
}

// firstStanding inspects the disk. damage is what was found wrong with it while the member last ran.
func (m *Member) firstStanding(damage error) (_ standing, err error) {
	m.held, err = m.disk.inspect()
	m.held.damage = cmp.Or(m.held.damage, damage)
	s := standing{Process: rand.Text(), Members: len(m.cfg.Members), Remains: m.held.remains}
	if m.cfg.Replace {
		return s, nil // the disk may be past reading, or another catalog's
	}
	if err != nil {
		return s, fmt.Errorf("the log in %s is damaged (with other members up, start with --replace): %w", m.cfg.Dir, err)
	}
	s.Catalog, s.ID, s.applied, s.heldVoters = m.held.catalog, m.held.member, m.held.applied, m.held.voters
	switch {
	case m.salvaging():
		return s, nil
	case len(m.cfg.Members) == 1 && s.Remains && (m.held.damage != nil || m.held.end == position{}):
		return s, m.beyondRepair(cmp.Or(m.held.damage, errors.New("this is an unfinished copy from other members")))
	case m.held.damage != nil:
		m.cfg.Log.Error("this member cannot use its disk, and will set it aside and copy from the others", "error", m.held.damage)
		return s, nil
	}
	if s.Position = m.held.end; s.Position != (position{}) {
		if err := m.disk.checkSize(len(m.held.members), m.held.removed, len(m.cfg.Members)); err != nil {
			return s, fmt.Errorf("%w: correct --members or --dir, or start with --replace to set this disk aside", err)
		}
	}
	if s.Position != (position{}) && m.held.applied >= m.held.snapshot {
		s.Promoted = slices.Concat(m.held.voters, m.held.promoted)
	}
	// Said from the first answer on, so that the others never count too few running members.
	s.Running = s.Position != (position{}) && (m.cfg.TrustDisk || len(m.cfg.Members) == 1 || m.disk.vouched())
	return s, nil
}

func (m *Member) salvaging() bool {
	return len(m.cfg.Members) == 1 && m.cfg.TrustDisk && m.held.salvageable
}

// beyondRepair is the error of an only member, which has no one to copy from.
func (m *Member) beyondRepair(damage error) error {
	return fmt.Errorf(`%s was left as it is, and is not served: %w; see "A damaged catalog" in docs/recovery.md`, m.cfg.Dir, damage)
}

func (m *Member) currentStanding() (s standing, err error) {
	m.mu.Lock()
	defer m.mu.Unlock() // also keeps the log from being read many times at once
	if s = m.standing; m.etcd != nil {
		s.Catalog, s.ID = uint64(m.etcd.Server.Cluster().ID()), uint64(m.etcd.Server.MemberID())
		self := m.etcd.Server.Cluster().Member(m.etcd.Server.MemberID())
		if s.Copying = m.disk.seal() == learning || self != nil && self.IsLearner; !s.Copying {
			for _, member := range m.etcd.Server.Cluster().Members() {
				if !member.IsLearner {
					s.Voters = append(s.Voters, uint64(member.ID))
				}
			}
		}
		s.Asked = m.disk.seal() == filled
		s.Leads = m.etcd.Server.Leader() == m.etcd.Server.MemberID()
		s.Applied = m.etcd.Server.AppliedIndex()
		s.Sync, s.Withheld = m.syncs.asHeir()
		// A learner never calls an election, and so never finds that its leader has gone.
		if s.Led = !s.Copying && m.etcd.Server.Lead() != 0; !s.Led {
			var l raftLog
			l, err = m.disk.readLog()
			s.Position, s.Promoted = l.end, nil
			if s.Voters != nil {
				s.Promoted = slices.Concat(s.Voters, l.promoted)
			}
		}
	}
	return s, err
}

// join starts etcd as soon as that is safe.
func (m *Member) join(ctx context.Context) error {
	if m.salvaging() {
		return m.salvage()
	}
	if m.standing.Running {
		return m.resume()
	}
	complain := complainer(m.cfg.Log)
	for {
		all := m.askAll(ctx)
		var obstacle error
		rest := pollInterval
		switch d, founders := decide(m.self, all); {
		case d == found && !m.cfg.Replace:
			return m.found(founders)
		case d == resume:
			m.cfg.Log.Info("every member has answered, and this one's log is among the best: resuming")
			return m.resume()
		case d == replace:
			var peers map[string]string
			if peers, obstacle = m.prepareReturn(ctx, all); obstacle == nil && peers == nil {
				m.cfg.Log.Info("this member's disk may have been old, but the others have begun a new term without it: resuming")
				return m.resume()
			} else if errors.Is(obstacle, errReplaced) {
				return obstacle
			} else if obstacle == nil {
				m.cfg.Log.Info("this member's disk was empty or cannot be used: copying from the others before it votes")
				m.held = holdings{sums: &sums{}}
				// etcd asks each other member once for the list of members. If this one ended for that, the others might wait for it for good.
				if obstacle = m.run(origin{existing: true, peers: peers}); !errors.Is(obstacle, errNotStarted) {
					return obstacle
				}
				m.cfg.Log.Warn("this member could not begin to copy, and will try again", "error", obstacle)
				rest = copyRest
			}
		}
		complain("this member's disk is empty or may be old, so it waits for a quorum of the others, or for all "+
			"to answer; a member of another catalog counts as silent; if one is lost for good, see --trust-disk", "silent", m.silent(all), "error", obstacle)
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *Member) askAll(ctx context.Context) []*standing {
	all := m.askEach(ctx)
	all[m.self] = &m.standing
	return withoutStrangers(m.self, all)
}

// askEach returns the other members' standings by their places, with nil for those that give none.
func (m *Member) askEach(ctx context.Context) []*standing {
	all := make([]*standing, len(m.cfg.Members))
	var wg sync.WaitGroup
	for i, address := range m.cfg.Members {
		if i != m.self {
			wg.Go(func() { all[i] = ask(ctx, address, m.cfg.Trust) })
		}
	}
	wg.Wait()
	return all
}

func (m *Member) silent(all []*standing) (addresses []string) {
	for i, s := range all {
		if s == nil {
			addresses = append(addresses, m.cfg.Members[i])
		}
	}
	return addresses
}

func (m *Member) resume() error {
	urls := m.resumeURLs()
	moved, err := m.disk.readdress(urls)
	if err == nil && len(m.held.moves) > 0 && len(m.cfg.Members) > 1 {
		err = m.disk.skipFormerMoves(m.held.moves)
	}
	if err != nil {
		return err
	}
	// The witness is about to follow the log. If that is in doubt, it must stay so until it has caught up.
	if len(m.cfg.Members) > 1 && !m.disk.vouched() && m.disk.seal() != filled {
		if err := m.disk.distrust(); err != nil {
			return err
		}
	}
	m.moved = slices.Contains(moved, memberName(m.self))
	return m.run(origin{existing: true, peers: urls})
}

func (m *Member) found(founders []string) error {
	if err := m.disk.setAside(partialDisk); err != nil {
		return err
	}
	if err := m.disk.distrust(); err != nil {
		return err
	}
	m.mu.Lock()
	m.standing.Founders = founders
	m.mu.Unlock()
	return m.run(origin{token: strings.Join(founders, ""), peers: m.peerURLs()})
}
