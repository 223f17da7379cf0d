package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// This file is how a member in doubt returns to a catalog that works without it.

// endpoints returns the other members that serve.
func (m *Member) endpoints(all []*standing) (endpoints []string) {
	for i, s := range all {
		if i != m.self && s != nil && s.Led && s.Serving {
			endpoints = append(endpoints, "https://"+m.cfg.Members[i])
		}
	}
	return endpoints
}

func (m *Member) client(endpoints []string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: m.cfg.Trust.ClientTLS(), Logger: zap.NewNop()})
}

// prepareReturn makes it safe for this member to start. It returns nil if the member may resume with
// its disk, and otherwise the peer URLs with which it starts as a learner.
func (m *Member) prepareReturn(ctx context.Context, all []*standing) (peers map[string]string, err error) {
	client, err := m.client(m.endpoints(all))
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	list, err := client.MemberList(ctx)
	if err != nil {
		return nil, err
	}
	// Members of earlier releases do not say in their standing which catalog they are.
	if own, n := m.standing.Catalog, len(list.Members); own != 0 && own != list.Header.ClusterId || n > len(all) || n <= len(all)/2 {
		return nil, fmt.Errorf("the members that answer are another catalog, %x of %d members", list.Header.ClusterId, n)
	}
	if m.fits(list.Members) {
		if err = m.awaitNewTerm(ctx, client, list.Members, all); err == nil {
			m.listed = list.Members
		}
		return nil, err
	}
	if i := slices.IndexFunc(list.Members, m.isSuccessor); i >= 0 && !m.cfg.Replace {
		return nil, fmt.Errorf("%w by the one whose peer port is %s, so leave it stopped. To take that one's place, start it once with --replace",
			errReplaced, list.Members[i].PeerURLs[0])
	}
	return m.becomeLearner(ctx, client, list)
}

var errReplaced = errors.New("this member has been replaced")

// isSuccessor reports whether another member has this one's place, with a disk and an address of its own.
func (m *Member) isSuccessor(other *etcdserverpb.Member) bool {
	return other.Name == memberName(m.self) && other.ID != m.held.member && other.PeerURLs[0] != peerURL(m.cfg.Advertise).String()
}

// fits reports whether the disk is usable, and knows the same members as the catalog has now.
func (m *Member) fits(members []*etcdserverpb.Member) bool {
	urls, listed := m.peerURLs(), false
	for _, member := range members {
		// A learner may be a replacement, whose address comes into --members only once it has a vote.
		moved := !member.IsLearner && member.PeerURLs[0] != urls[member.Name]
		if !slices.Contains(m.held.members, member.ID) || moved {
			return false
		}
		listed = listed || member.ID == m.held.member && member.Name == memberName(m.self) && !member.IsLearner
	}
	return listed && len(members) == len(m.held.members) && m.standing.Position != position{}
}

// resumeURLs returns the peer URLs to resume with. A learner keeps the one that the catalog has just
// given for it, since it may be about to vote, and --members may still have its predecessor's.
func (m *Member) resumeURLs() map[string]string {
	urls := m.peerURLs()
	for _, member := range m.listed {
		if _, named := urls[member.Name]; named && member.IsLearner {
			urls[member.Name] = member.PeerURLs[0]
		}
	}
	return urls
}

// awaitNewTerm has the others change their leader, and commit an entry in the new term, without this
// member. Then it no longer matters what the member has forgotten: a quorum of the others holds every
// committed write, its old votes are for terms that are over, and the new leader takes nothing for
// granted about its log. It is an ordinary follower that is behind, and the catalog has never had a voter less.
func (m *Member) awaitNewTerm(ctx context.Context, client *clientv3.Client, members []*etcdserverpb.Member, all []*standing) error {
	// The answer to a linearizable read names a term in which an entry has been committed.
	advanced := func() (bool, error) {
		read, err := client.Get(ctx, "term", clientv3.WithCountOnly())
		if err != nil {
			return false, err
		}
		if m.firstTerm == 0 {
			m.firstTerm = read.Header.RaftTerm
		}
		return read.Header.RaftTerm > m.firstTerm, nil
	}
	if done, err := advanced(); done || err != nil {
		return err
	}
	for _, endpoint := range client.Endpoints() {
		status, err := client.Status(ctx, endpoint)
		if err != nil || status.Leader != status.Header.MemberId {
			continue
		}
		for i, s := range all {
			heir := slices.IndexFunc(members, func(member *etcdserverpb.Member) bool {
				return member.Name == memberName(i) && member.ID != status.Leader && !member.IsLearner
			})
			if s == nil || !s.Led || heir < 0 {
				continue
			}
			conn, err := client.Dial(endpoint)
			if err != nil {
				return err
			}
			_, err = etcdserverpb.NewMaintenanceClient(conn).MoveLeader(ctx, &etcdserverpb.MoveLeaderRequest{TargetID: members[heir].ID})
			if conn.Close(); err != nil {
				return fmt.Errorf("changing the leader: %w", err)
			}
			if done, err := advanced(); done || err != nil {
				return err
			}
			break
		}
	}
	return errors.New("the others have not changed their leader yet")
}

// becomeLearner gives up this member's raft identity, with all the promises made under it, and
// takes a new one that cannot vote. It returns the peer URLs as the others know them.
func (m *Member) becomeLearner(ctx context.Context, client *clientv3.Client, list *clientv3.MemberListResponse) (map[string]string, error) {
	name, own := memberName(m.self), peerURL(m.cfg.Advertise).String()
	isMe := func(member *etcdserverpb.Member) bool { return member.Name == name || member.PeerURLs[0] == own }
	if i := slices.IndexFunc(list.Members, isMe); i >= 0 {
		if _, err := client.MemberRemove(ctx, list.Members[i].ID); err != nil {
			return nil, fmt.Errorf("removing the old member: %w", err)
		}
	}
	if id := m.abandonedLearner(ctx, list.Members); id != 0 {
		if _, err := client.MemberRemove(ctx, id); err != nil {
			return nil, fmt.Errorf("removing an abandoned replacement: %w", err)
		}
	}
	// A quorum has committed the removal, and with it all before. Still the disk is kept until there is a copy.
	m.mu.Lock()
	m.standing.Position = position{}
	m.mu.Unlock()
	aside := replacedDisk
	switch {
	case m.disk.seal() == learning || !m.held.remains:
		aside = partialDisk
	case m.held.catalog != list.Header.ClusterId:
		aside = keptForGood()
	case m.held.damage != nil && m.disk.seal() == filled:
		aside = partialDisk // a bad copy must not displace the member's own disk
	case m.held.damage != nil:
		aside = damagedDisk
	}
	if err := m.disk.setAside(aside); err != nil {
		return nil, err
	}
	if err := m.disk.setSeal(learning); err != nil {
		return nil, err
	}
	added, err := client.MemberAddAsLearner(ctx, []string{own})
	if err != nil {
		return nil, fmt.Errorf("adding the new member: %w", err)
	}
	// etcd reads the list from any member's own state, so all must have applied the change.
	for _, endpoint := range client.Endpoints() {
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
