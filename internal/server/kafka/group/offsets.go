package group

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Offset is a committed position. It never changes.
type Offset struct {
	Offset   int64  `json:"offset"`
	Metadata []byte `json:"metadata,omitempty"`
	// By is the digestOf its member's id, and Via that member's Call.Connection. They spare most commits a challenge by the next coordinator.
	// Both are 0 without Call.MayStoreMore.
	By  uint32 `json:"by,omitempty"`
	Via uint64 `json:"via,omitempty"`

	committed  time.Duration // or 0, if that was under an earlier coordinator
	member     string
	connection uint64
}

func (o *Offset) size() int {
	if o == nil {
		return 0
	}
	return offsetBytes + len(o.Metadata)
}

// Offsets goes by topic and partition.
type Offsets map[string]map[int32]*Offset

func (all *Offsets) put(topic string, partition int32, o *Offset) {
	if *all == nil {
		*all = Offsets{}
	}
	if (*all)[topic] == nil {
		(*all)[topic] = map[int32]*Offset{}
	}
	(*all)[topic][partition] = o
}

// setOffset takes nil to delete one.
func (g *Group) setOffset(topic string, partition int32, o *Offset) {
	if g.Offsets[topic] == nil {
		g.sizeOfOffsets += topicBytes + len(topic)
	}
	g.sizeOfOffsets += o.size() - g.Offsets[topic][partition].size()
	if g.Offsets.put(topic, partition, o); o == nil {
		delete(g.Offsets[topic], partition)
	}
	if len(g.Offsets[topic]) == 0 {
		delete(g.Offsets, topic)
		g.sizeOfOffsets -= topicBytes + len(topic)
	}
}

// commit takes all of a request's offsets or none.
//
// A commit may have lain in a paused node while its client gave up and committed later offsets through another. It would
// then undo those, and it has the same member and generation. But a client may also move an offset back on purpose. So such a commit is
// refused with a challenge. The node that has its connection sends it again with that, if the client is still waiting.
// It is then taken, unless those partitions have had yet another commit.
//
// A hang-up may never arrive. So the challenge also says how long ago the member last committed on another connection.
// Only on a connection that is younger than that was the request surely sent afterwards. A commit that moves such an offset
// forward is challenged too, since the member may have gone back after it sent that.
func (g *Group) commit(now time.Duration, c *Call, q *kmsg.OffsetCommitRequest) *kerr.Error {
	if fromOutside := q.Generation < 0 && q.MemberID == ""; !fromOutside || g.State != Empty {
		if _, refusal := g.hear(now, q.MemberID, q.InstanceID, q.Generation); refusal != nil {
			return refusal
		} else if g.State == Syncing {
			return kerr.RebalanceInProgress
		}
	}
	growth, doubtful := 0, false
	for _, t := range q.Topics {
		if g.Offsets[t.Topic] == nil {
			growth += topicBytes + len(t.Topic)
		}
		for _, p := range t.Partitions {
			old, o := g.Offsets[t.Topic][p.Partition], offsetOf(now, &p)
			if len(o.Metadata) > maxMetadata {
				return kerr.OffsetMetadataTooLarge
			} else if old.mayBeNewerThan(c, q, o.Offset) {
				doubtful = true
			}
			growth += max(o.size()-old.size(), 0)
		}
	}
	if !g.fits(c, growth) {
		return kerr.InvalidCommitOffsetSize
	}
	if doubtful && c.Confirms != g.challenge(q) {
		g.replies = append(g.replies, Reply{To: c, Response: Answer(q, kerr.CoordinatorLoadInProgress.Code), Challenge: g.challenge(q), RivalAge: g.rivalAge(now, c, q)})
		return nil
	}
	if !g.Exists() {
		g.membershipChanged() // for the payer
	}
	for _, t := range q.Topics {
		for _, p := range t.Partitions {
			o := offsetOf(now, &p)
			if o.member, o.connection = q.MemberID, c.Connection; c.MayStoreMore {
				o.By, o.Via = digestOf(q.MemberID), c.Connection
			}
			g.setOffset(t.Topic, p.Partition, o)
			g.change.Offsets.put(t.Topic, p.Partition, o)
		}
	}
	g.reply(c, Answer(q, 0))
	return nil
}

// mayBeNewerThan reports whether a commit of an offset must be challenged before it replaces o, which may be nil.
func (o *Offset) mayBeNewerThan(c *Call, q *kmsg.OffsetCommitRequest, offset int64) bool {
	if o == nil {
		return false
	}
	return offset < o.Offset || o.cameAnotherWay(c, q)
}

// cameAnotherWay reports whether q's member may have committed o on another connection.
// If an earlier coordinator has not stored who made a commit, any member may have.
func (o *Offset) cameAnotherWay(c *Call, q *kmsg.OffsetCommitRequest) bool {
	if o.committed == 0 {
		mayBeOwn := o.By == 0 || o.By == digestOf(q.MemberID)
		return q.MemberID != "" && mayBeOwn && o.Via != c.Connection
	}
	return q.MemberID != "" && o.member == q.MemberID && o.connection != c.Connection
}

// digestOf is never 0. A collision only costs a challenge.
func digestOf(member string) uint32 { return crc32.ChecksumIEEE([]byte(member)) | 1 }

func offsetOf(now time.Duration, p *kmsg.OffsetCommitRequestTopicPartition) *Offset {
	o := &Offset{Offset: p.Offset, committed: now}
	if p.Metadata != nil {
		o.Metadata = []byte(*p.Metadata)
	}
	return o
}

// challenge is a digest of the commits that q would replace. It is never 0.
func (g *Group) challenge(q *kmsg.OffsetCommitRequest) uint64 {
	digest := fnv.New64a()
	for _, t := range q.Topics {
		for _, p := range t.Partitions {
			if old := g.Offsets[t.Topic][p.Partition]; old != nil {
				_ = binary.Write(digest, binary.BigEndian, []int64{old.Offset, int64(old.committed)}) // which cannot fail
			}
		}
	}
	return digest.Sum64() | 1
}

func (g *Group) rivalAge(now time.Duration, c *Call, q *kmsg.OffsetCommitRequest) (age time.Duration) {
	for _, t := range q.Topics {
		for _, p := range t.Partitions {
			old := g.Offsets[t.Topic][p.Partition]
			if q.MemberID == "" || !old.mayBeNewerThan(c, q, p.Offset) {
				continue
			}
			if old.cameAnotherWay(c, q) || old.committed == 0 {
				own := max(now-cmp.Or(old.committed, g.resumed), 1)
				age = min(cmp.Or(age, own), own)
			}
		}
	}
	return age
}

func (g *Group) fetchOffsets(c *Call, q *kmsg.OffsetFetchRequest) {
	wanted := g.Offsets
	if q.Topics != nil || q.Version < 2 {
		wanted = nil // Each partition is answered once, however often it is named.
		for _, t := range q.Topics {
			for _, partition := range t.Partitions {
				wanted.put(t.Topic, partition, g.Offsets[t.Topic][partition])
			}
		}
	}
	response := q.ResponseKind().(*kmsg.OffsetFetchResponse)
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		topic := kmsg.OffsetFetchResponseTopic{Topic: name}
		for _, partition := range slices.Sorted(maps.Keys(wanted[name])) {
			p := kmsg.OffsetFetchResponseTopicPartition{Partition: partition, Offset: -1, LeaderEpoch: -1, Metadata: new("")}
			if o := wanted[name][partition]; o != nil {
				p.Offset, p.Metadata = o.Offset, new(string(o.Metadata))
			}
			topic.Partitions = append(topic.Partitions, p)
		}
		response.Topics = append(response.Topics, topic)
	}
	g.reply(c, response)
}

func (g *Group) deleteOffsets(c *Call, q *kmsg.OffsetDeleteRequest) *kerr.Error {
	switch {
	case !g.Exists():
		return kerr.GroupIDNotFound
	case g.subscribes(AnyTopic):
		return kerr.NonEmptyGroup
	}
	response := q.ResponseKind().(*kmsg.OffsetDeleteResponse)
	for _, t := range q.Topics {
		topic, subscribed := kmsg.OffsetDeleteResponseTopic{Topic: t.Topic}, g.subscribes(t.Topic)
		for _, p := range t.Partitions {
			result := kmsg.OffsetDeleteResponseTopicPartition{Partition: p.Partition}
			if subscribed {
				result.ErrorCode = kerr.GroupSubscribedToTopic.Code
			} else if g.Offsets[t.Topic][p.Partition] != nil {
				g.setOffset(t.Topic, p.Partition, nil)
				g.change.Offsets.put(t.Topic, p.Partition, nil)
			}
			topic.Partitions = append(topic.Partitions, result)
		}
		response.Topics = append(response.Topics, topic)
	}
	g.reply(c, response)
	return nil
}

func (g *Group) subscribes(topic string) bool {
	return g.first(func(m *Member) bool { _, has := slices.BinarySearch(m.Topics, topic); return has }) != nil
}
