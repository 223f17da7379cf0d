package kafka

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

func (d *doors) expectPlain(c *producer.Conn, want *kerr.Error, when string) {
	d.Helper()
	answer, err := producer.Answer(c.Call(sample(-1, 0).Request(time.Minute)))
	if got := kerr.TypedErrorForCode(answer.ErrorCode); err != nil || got != want {
		d.Errorf("%s, a batch without an id gets %v, %v", when, got, err)
	}
}

func TestANodeRefusesAPartitionThatAnotherKeeps(t *testing.T) {
	t.Parallel()
	d := newDoors(t, 2)
	_, former, _ := dial(t, d.servers["1"])
	_, newer, end := dial(t, d.servers["2"])
	d.expectPlain(newer, nil, "at the new leader")
	d.expectPlain(former, kerr.NotLeaderForPartition, "at the former leader")
	d.expectPlain(former, kerr.NotLeaderForPartition, "when it is repeated there")
	d.expectPlain(newer, nil, "after that refusal")
	end()
	d.lose.Store(1 << 30)
	d.expectPlain(former, kerr.NotLeaderForPartition, "while the other node is silent")
	d.lose.Store(0)
	d.expectPlain(former, nil, "once the other connection has closed")
}

// Otherwise its producer would be refused by the very node that it is sent to, for ever.
func TestANodeThatMayBeNamedAsLeaderRefusesNothing(t *testing.T) {
	d := newDoors(t, 1)
	_, first, _ := dial(t, d.servers["1"])
	_, second, _ := dial(t, d.servers["2"])
	d.expectPlain(first, nil, "before the nodes know of each other")
	d.expectPlain(second, nil, "before the nodes know of each other")
	d.members.Store(2)
	_, third, _ := dial(t, d.servers["2"])
	d.expectPlain(third, nil, "while both keep the partition")
}

// draining begins to refuse writes while its first one is under way.
type draining struct {
	*fake
	begun          chan struct{}
	refuses, ended atomic.Bool
}

func (u *draining) Ready() error {
	if u.refuses.Load() {
		return errNoBrokers
	}
	return nil
}

func (u *draining) Append(write.Write) (table.Receipt, error) {
	u.refuses.Store(true)
	close(u.begun)
	time.Sleep(300 * time.Millisecond)
	u.ended.Store(true)
	return table.Receipt{Version: 1}, nil
}

func TestANewLeaderWaitsForTheBatchesOfOneThatDrains(t *testing.T) {
	t.Parallel()
	d := newDoors(t, 2)
	old := &draining{fake: d.writes.fake, begun: make(chan struct{})}
	d.servers["1"].Writes = old
	_, former, _ := dial(t, d.servers["1"])
	_, newer, _ := dial(t, d.servers["2"])
	if err := former.Send(sample(-1, 0).Request(time.Minute)); err != nil {
		t.Fatal(err)
	}
	<-old.begun
	d.servers["1"].joins.absentAt.Store(new(time.Now()))
	if d.expectPlain(newer, nil, "at the new leader"); !old.ended.Load() {
		t.Error("it has overtaken the earlier one")
	}
}

func TestAJoinMovesNoPartitionBeforeItsFirstBatch(t *testing.T) {
	d := newDoors(t, 1)
	a, _ := net.Pipe()
	c := d.servers["1"].open(a)
	c.session.Store(&session{token: "token"})
	c.owner, c.follows = ownerOf(nil, "token"), true
	near, far, _ := dial(t, d.servers["1"])
	if _, err := far.NewID(); err != nil {
		t.Fatal(err)
	}
	c.client = near.client
	c.noteHorizon()
	d.members.Store(4)
	d.expectFirstLeadsAll(true, 8, "before any batch has been read")
	c.idempotent.Store(true)
	d.expectFirstLeadsAll(false, 8, "once the client has shown an id")
	if c.letAllGo(); len(d.servers["1"].keeping.conns) > 0 {
		t.Error("the connection is remembered")
	}
}
