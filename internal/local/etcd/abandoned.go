package etcd

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd allows only one learner, so a replacement that died before it had a vote would keep out the next one, and any member that must copy.
// Only its silence tells it from one that is still copying. Its name says nothing: it has that as soon as it knows a leader.

const abandonedAfter = 10 * time.Second

// silence says since when a member has answered none of this one's calls.
type silence struct {
	member uint64
	since  time.Time
}

// abandonedLearner returns the id of the learner that this member may remove, or 0.
func (m *Member) abandonedLearner(ctx context.Context, members []*etcdserverpb.Member) uint64 {
	known := slices.Collect(maps.Values(m.peerURLs()))
	i := slices.IndexFunc(members, func(other *etcdserverpb.Member) bool {
		return other.IsLearner && !slices.Contains(known, other.PeerURLs[0])
	})
	if i < 0 || m.answers(ctx, members[i].PeerURLs[0]) {
		m.unheard = silence{}
		return 0
	}
	if m.unheard.member != members[i].ID {
		m.unheard = silence{members[i].ID, time.Now()}
	}
	if time.Since(m.unheard.since) < abandonedAfter {
		return 0
	}
	return members[i].ID
}

// answers reports whether a member of this cluster listens at a peer URL.
func (m *Member) answers(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, err := (&tls.Dialer{Config: m.cfg.Trust.ClientTLS()}).DialContext(ctx, "tcp", strings.TrimPrefix(url, "https://"))
	if err != nil {
		return false
	}
	_ = conn.Close()
	return true
}
