package kafka

import (
	"math/rand/v2"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestPipelinedCommitsThatGoBackAndForthTakeEffectInOrder(t *testing.T) {
	const commits, partitions = 50, 3
	s, random := start(t, 2), rand.New(rand.NewPCG(1, 2))
	fetch := &kmsg.OffsetFetchRequest{Version: 5, Group: "g"}
	for round := range 10 {
		c, want := s.connect(round%2), map[int32]int64{}
		var got *kmsg.OffsetFetchResponse
		s.must(s.settled(func() (code int16) {
			for range commits {
				q := outsider("g").commitOf("t", 0, 0, "")
				q.Topics[0].Partitions = nil
				for _, partition := range random.Perm(partitions)[random.IntN(partitions):] {
					p := kmsg.OffsetCommitRequestTopicPartition{Partition: int32(partition), Offset: random.Int64N(1000)}
					q.Topics[0].Partitions, want[p.Partition] = append(q.Topics[0].Partitions, p), p.Offset
				}
				s.must(c.conn.Send(q))
			}
			s.must(c.conn.Send(fetch))
			for range commits {
				r, err := c.conn.Receive(&kmsg.OffsetCommitRequest{Version: 7})
				s.must(err)
				code = max(code, r.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode)
			}
			r, err := c.conn.Receive(fetch)
			s.must(err)
			got = r.(*kmsg.OffsetFetchResponse)
			return max(code, fetchCode(got))
		}))
		for _, p := range got.Topics[0].Partitions {
			if s.must(kerr.ErrorForCode(p.ErrorCode)); p.Offset != want[p.Partition] {
				t.Fatalf("partition %d is at %d, not at %d", p.Partition, p.Offset, want[p.Partition])
			}
		}
	}
}

func TestACommitThatComesLateOnAnOlderConnectionMovesNoOffsetForward(t *testing.T) {
	s := start(t, 1)
	old := s.connect(0)
	at, err := old.sit("g")
	s.must(err)
	s.must(old.commit(at, 10))
	c := s.connect(0)
	s.must(c.commit(at, 12)) // The member has come to 20, and gone back.
	s.must(old.conn.Send(at.commitOf("t", 0, 20, "")))
	old.expectClosed(patience)
	c.expectCommitted("g", 12)
}
