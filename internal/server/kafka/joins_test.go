package kafka

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/table"
)

// growing returns a producer's connection to the first of so many nodes, and a function that changes their number.
func growing(t *testing.T, nodes int) (c *conn, resize func(int) *roster) {
	s := newServer(&fake{})
	t.Cleanup(s.Close)
	s.Address, s.Brokers = "host:1", func() (all []member.Member) {
		for i := 1; i <= nodes; i++ {
			all = append(all, member.Member{Incarnation: table.Incarnation(i), Kafka: fmt.Sprint("host:", i)})
		}
		return all
	}
	near, _ := net.Pipe()
	c = s.open(near)
	c.follow()
	return c, func(n int) *roster { nodes = n; return s.brokers() }
}

func TestAProducerThatKnowsFewNodesIsMadeToAskAgainOnce(t *testing.T) {
	c, resize := growing(t, 1)
	for i, step := range []struct {
		nodes    int
		prompted bool
	}{{1, false}, {3, true}, {3, false}, {4, false}, {1, false}, {2, true}} {
		if resize(step.nodes); (c.prompt(8, -1) != nil) != step.prompted {
			t.Errorf("step %d: prompted is not %v", i, step.prompted)
		}
	}
	if resize(3); c.prompt(kafkajsProduce, -1) != nil || c.prompt(8, 0) != nil {
		t.Error("a producer was refused that would be harmed by it")
	}
}

func TestAQuietProducerThatKnowsFewNodesLosesItsConnection(t *testing.T) {
	c, resize := growing(t, 1)
	now := time.Now()
	c.usedAt.Store(now.UnixNano())
	c.closeQuiet(resize(1), now.Add(time.Hour))
	if c.closeQuiet(resize(2), now); c.ctx.Err() != nil {
		t.Fatal("it was closed without a join, or while in use")
	}
	if c.closeQuiet(resize(2), now.Add(quietWait)); c.ctx.Err() == nil {
		t.Error("it is still open")
	}
}

func TestAFormerLeaderRefusesBatchesWithoutAnIDForAWhile(t *testing.T) {
	c, resize := growing(t, 1)
	before, after := resize(1), resize(3)
	for partition := range int32(Partitions) {
		h := &handover{seen: before}
		moved := placement.Pick(&after.View, c.dealtBy(8, "t", partition)).Kafka != c.Address
		for range 2 {
			if err := c.handOver(h, 8, "t", partition); (err != nil) != moved {
				t.Errorf("partition %d has moved: %v, and got %v", partition, moved, err)
			}
			h.refused = time.Now().Add(time.Hour)
		}
		if h.refused = time.Now().Add(-refusalWait); c.handOver(h, 8, "t", partition) != nil {
			t.Errorf("partition %d is refused without end", partition)
		}
	}
}

func TestANewLeaderWaitsForTheFormerOnesBatches(t *testing.T) {
	c, resize := growing(t, 1)
	began := time.Now()
	resize(2)
	if _ = c.handOver(&handover{}, 8, "t", 0); time.Since(began) < handoverWait {
		t.Errorf("it waited %v", time.Since(began))
	}
}
