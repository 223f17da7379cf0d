package etcd

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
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
)

// standing is what a member tells the others about itself.
type standing struct {
	Process  string   // random, and new with each start
	Position position // not filled in while it has a leader
	Running  bool     // it takes part in raft, or is about to without asking
	Led      bool     // it knows a leader, so the catalog probably works
	Serving  bool
	Founders []string // if it helped to found the catalog in this process: everyone's Process
}

type decision int

const (
	wait    decision = iota
	found            // start a new, empty catalog
	replace          // have the others remove this member, then copy from them as a learner
	resume           // vote with the disk as it is
)

// decide says what a member in doubt about its disk does next. all has every member's
// standing, its own included, and nil for those that gave none.
func decide(self int, all []*standing) (_ decision, founders []string) {
	me := all[self]
	for _, s := range all {
		// A founder saw this very process with an empty disk, and it has not voted since.
		if s != nil && slices.Contains(s.Founders, me.Process) {
			return found, s.Founders
		}
	}
	if slices.ContainsFunc(all, func(s *standing) bool { return s != nil && s.Led }) {
		return replace, nil
	}
	if slices.Contains(all, nil) {
		return wait, nil // the silent one may hold the only copy of a write
	}

	running, blank, first := 0, 0, true
	for i, s := range all {
		founders = append(founders, s.Process)
		order := s.Position.compare(me.Position)
		if s.Running {
			running++
		} else if s.Position == (position{}) {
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
	case first || running <= len(all)/2:
		// The best log of all has every committed write. Members in doubt join it only up to
		// a bare quorum, so no one can be elected without its vote. The rest are replaced.
		return resume, nil
	}
	return wait, nil
}

func (m *Member) firstStanding() (standing, error) {
	s := standing{Process: rand.Text()}
	if m.cfg.Replace {
		return s, nil // the disk may be past reading
	}
	var err error
	if s.Position, err = m.disk.position(); err != nil {
		return s, fmt.Errorf("the log in %s is damaged (with other members up, start with --replace): %w", m.cfg.Dir, err)
	}
	// Said from the first answer on, so that the others never count too few running members.
	s.Running = s.Position != (position{}) && (m.cfg.TrustDisk || len(m.cfg.Members) == 1 || m.disk.vouched())
	return s, nil
}

func (m *Member) currentStanding() (s standing, err error) {
	m.mu.Lock()
	defer m.mu.Unlock() // also keeps the log from being read many times at once
	if s = m.standing; m.etcd != nil {
		if s.Led = m.etcd.Server.Lead() != 0; !s.Led {
			s.Position, err = m.disk.position()
		}
	}
	return s, err
}

// join starts etcd as soon as that is safe.
func (m *Member) join(ctx context.Context) error {
	if m.standing.Running {
		return m.resume()
	}
	complain := complainer(m.cfg.Log)
	for {
		all := m.askAll(ctx)
		var obstacle error
		switch d, founders := decide(m.self, all); {
		case d == found && !m.cfg.Replace:
			return m.found(founders)
		case d == resume:
			m.cfg.Log.Info("every member has answered, and this one's log is among the best: resuming")
			return m.resume()
		case d == replace:
			var peers map[string]string
			if peers, obstacle = m.becomeLearner(ctx, all); obstacle == nil {
				m.cfg.Log.Info("this member's disk was empty or may have been old: copying from the others before it votes")
				return m.run(origin{existing: true, peers: peers})
			}
		}
		complain("this member's disk is empty or may be old, so it waits for a quorum of the others, or for all "+
			"to answer; if one is lost for good, see --trust-disk", "silent", m.silent(all), "error", obstacle)
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *Member) askAll(ctx context.Context) []*standing {
	all := make([]*standing, len(m.cfg.Members))
	var wg sync.WaitGroup
	for i, address := range m.cfg.Members {
		if i != m.self {
			wg.Go(func() { all[i] = ask(ctx, address, m.cfg.Trust) })
		}
	}
	wg.Wait()
	all[m.self] = &m.standing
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
	moved, err := m.disk.readdress(m.peerURLs())
	if err != nil {
		return err
	}
	m.moved = slices.Contains(moved, memberName(m.self))
	return m.run(origin{existing: true, peers: m.peerURLs()})
}

func (m *Member) found(founders []string) error {
	if err := m.disk.wipe(); err != nil {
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

// becomeLearner gives up this member's raft identity, with all the promises made under it, and
// takes a new one that cannot vote. It returns the peer URLs as the others know them.
func (m *Member) becomeLearner(ctx context.Context, all []*standing) (map[string]string, error) {
	var endpoints []string
	for i, s := range all {
		if s != nil && s.Led && s.Serving {
			endpoints = append(endpoints, "https://"+m.cfg.Members[i])
		}
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: m.cfg.Trust.ClientTLS(), Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()

	name, own := memberName(m.self), peerURL(m.cfg.Advertise).String()
	list, err := client.MemberList(ctx)
	if err != nil {
		return nil, err
	}
	isMe := func(member *etcdserverpb.Member) bool { return member.Name == name || member.PeerURLs[0] == own }
	if i := slices.IndexFunc(list.Members, isMe); i >= 0 {
		if _, err := client.MemberRemove(ctx, list.Members[i].ID); err != nil {
			return nil, fmt.Errorf("removing the old member: %w", err)
		}
	}
	// A quorum has committed the removal, and with it all before: nothing here is needed now.
	m.mu.Lock()
	m.standing.Position = position{}
	m.mu.Unlock()
	if err := m.disk.setSeal(learning); err != nil {
		return nil, err
	}
	if err := m.disk.wipe(); err != nil {
		return nil, err
	}
	added, err := client.MemberAddAsLearner(ctx, []string{own})
	if err != nil {
		return nil, fmt.Errorf("adding the new member: %w", err)
	}
	// etcd reads the list from any member's own state, so all must have applied the change.
	for _, endpoint := range endpoints {
		conn, err := client.Dial(endpoint)
		if err != nil {
			return nil, err
		}
		_, err = etcdserverpb.NewClusterClient(conn).MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
		if conn.Close(); err != nil {
			return nil, err
		}
	}
	peers := map[string]string{name: own}
	for _, member := range added.Members {
		if !isMe(member) {
			peers[fmt.Sprint(member.ID)] = member.PeerURLs[0]
		}
	}
	return peers, nil
}
