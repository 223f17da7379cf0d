package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// In a busy cluster most of the catalog's work is for readers, and swaps would queue behind it. So what a node's readers need beyond
// leaderBytes goes to the members that do not lead. Such a read is linearizable too, and takes one more hop between members.
const (
	leaderBytes = 256 << 10 // a second
	callBytes   = 8 << 10   // what a call counts as, besides its answer
	// A member that fails, or takes longer than followerPatience, gets no more reads until a survey has found it again.
	followerPatience = 250 * time.Millisecond
	followerSurveys  = 10 * time.Second
)

type (
	forReadersKey struct{}
	memberKey     struct{}
)

// forReaders returns a context for calls that change nothing, and that no write waits for.
func forReaders(ctx context.Context) context.Context {
	return context.WithValue(ctx, forReadersKey{}, true)
}

// followers is the catalog's members that the last survey found following its leader.
type followers struct {
	mu  sync.Mutex
	all []*endpoint
	// sent is what the leader has sent to readers, at leaderBytes a second. It may be a second ahead.
	sent     debt
	surveyed time.Time
}

// found takes the members that have a leader, with their terms.
func (f *followers) found(terms map[*endpoint]uint64, leader sighting) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all, f.surveyed = nil, time.Now()
	for e, term := range terms {
		if leader.best && term == leader.term {
			f.all = append(f.all, e)
		}
	}
}

func (f *followers) drop(e *endpoint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all, f.surveyed = slices.DeleteFunc(f.all, func(other *endpoint) bool { return other == e }), time.Now()
}

// charge takes an answer that the leader has given to readers.
func (f *followers) charge(resp *pb.TxnResponse) {
	bytes := callBytes
	for _, r := range resp.GetResponses() {
		bytes += bytesOf(r.GetResponseRange())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sent.add(bytes, leaderBytes, 5*time.Second)
}

// follower returns the member for readers' next call, or nil for the usual one.
func (r *router) follower() *endpoint {
	f := &r.followers
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sent.left() < time.Second {
		return nil
	}
	if len(f.all) < len(r.config.Endpoints)-1 && time.Since(f.surveyed) > followerSurveys {
		f.surveyed = time.Now()
		r.reconsider()
	}
	if len(f.all) == 0 {
		return nil
	}
	return f.all[rand.N(len(f.all))]
}

// memberFor returns where a call goes.
func (r *router) memberFor(ctx context.Context) *endpoint {
	if e, ok := ctx.Value(memberKey{}).(*endpoint); ok {
		return e
	}
	return r.current()
}

// txnAnywhere is txn, but may first try another member if ctx is from forReaders.
func (c *Client) txnAnywhere(ctx context.Context, timeout time.Duration, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	if ctx.Value(forReadersKey{}) == nil {
		return c.txn(ctx, timeout, req)
	}
	if e := c.router.follower(); e != nil {
		brief, cancel := context.WithTimeout(context.WithValue(ctx, memberKey{}, e), followerPatience+c.config.Latency)
		defer cancel()
		if resp, err := c.txn(brief, timeout, req); err == nil {
			return resp, nil
		}
		c.router.followers.drop(e)
	}
	resp, err := c.txn(ctx, timeout, req)
	c.router.followers.charge(resp)
	return resp, err
}
