package kafka

import (
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/kafka/coordinator"
)

// A connection's commits must take effect in the order in which they were sent. Each goes to the coordinator at once, but one
// that is challenged (see package group) must go a second time, when later ones may have landed. It then leaves out the
// partitions that those have set, which is the same as if it had landed just before them.

// maxChallenges bounds how often one commit is sent again. Its challenge changes whenever it leaves out more partitions.
const maxChallenges = 8

// openCommits are those of a connection that have no answer yet.
type openCommits struct {
	unanswered sync.WaitGroup
	// mu is held while a commit is handed to the coordinator.
	mu   sync.Mutex
	list []*openCommit // oldest first
}

type openCommit struct {
	asked *kmsg.OffsetCommitRequest
	// code waits for the error code. A group takes all partitions or none.
	code func() int16
}

// beginCommit returns a function that waits for the error code. That must be called once.
func (c *conn) beginCommit(q coordinator.Request, asked *kmsg.OffsetCommitRequest) func() int16 {
	all := &c.commits
	all.mu.Lock()
	defer all.mu.Unlock()
	q.Group, q.Body = asked.Group, asked
	own, pending := &openCommit{asked: asked}, c.Groups.Begin(q)
	own.code = sync.OnceValue(func() int16 { return c.awaitCommit(q, own, pending) })
	all.list = append(all.list, own)
	all.unanswered.Add(1)
	return func() int16 {
		defer all.remove(own)
		return own.code()
	}
}

func (all *openCommits) remove(answered *openCommit) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.list = slices.DeleteFunc(all.list, func(o *openCommit) bool { return o == answered })
	all.unanswered.Done()
}

func (c *conn) awaitCommit(q coordinator.Request, own *openCommit, pending *coordinator.Pending) int16 {
	for challenges := 0; pending != nil; challenges++ {
		reply := pending.Await(c.ctx)
		code := reply.Response.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
		if pending.Overtaken(c.signedIn) {
			c.close() // A client that still means it sends it again on a new connection.
			return code
		} else if reply.Challenge == 0 || challenges == maxChallenges {
			return code
		}
		var gone bool
		q.Confirms = reply.Challenge
		if pending, gone = c.confirmCommit(q, own); gone {
			return code
		}
	}
	return 0
}

// confirmCommit sends what no later commit has replaced, and returns nil if that is nothing. It sends nothing if the client is gone.
func (c *conn) confirmCommit(q coordinator.Request, own *openCommit) (_ *coordinator.Pending, gone bool) {
	all, rest := &c.commits, *own.asked
	all.mu.Lock()
	defer all.mu.Unlock()
	for i := slices.Index(all.list, own) + 1; i < len(all.list) && len(rest.Topics) > 0; i++ {
		if later := all.list[i]; later.asked.Group == rest.Group && all.hasLanded(later) {
			rest.Topics = withoutPartitions(rest.Topics, later.asked.Topics)
		}
	}
	if len(rest.Topics) == 0 {
		return nil, false
	} else if c.ctx.Err() != nil || c.wire.HungUp() || c.serving() != nil {
		return nil, true
	}
	q.Body = &rest
	return c.Groups.Begin(q), false
}

// hasLanded lets go of mu while it waits. The list only grows meanwhile, since one goroutine answers all commits.
func (all *openCommits) hasLanded(o *openCommit) bool {
	all.mu.Unlock()
	defer all.mu.Lock()
	return o.code() == 0
}

func withoutPartitions(topics, unwanted []kmsg.OffsetCommitRequestTopic) (left []kmsg.OffsetCommitRequestTopic) {
	named := map[string]uint64{}
	for _, t := range unwanted {
		for _, p := range t.Partitions {
			named[t.Topic] |= 1 << p.Partition
		}
	}
	for _, t := range topics {
		t.Partitions = slices.DeleteFunc(slices.Clone(t.Partitions), func(p kmsg.OffsetCommitRequestTopicPartition) bool {
			return named[t.Topic]>>p.Partition&1 != 0
		})
		if len(t.Partitions) > 0 {
			left = append(left, t)
		}
	}
	return left
}
