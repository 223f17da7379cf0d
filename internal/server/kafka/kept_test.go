package kafka

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// loaded is a fake that can be overloaded.
type loaded struct {
	*fake
	busy atomic.Bool
}

func (u *loaded) Append(write.Write) (table.Receipt, error) {
	if u.busy.Load() {
		return table.Receipt{}, table.ErrBusy
	}
	return table.Receipt{Version: 1}, nil
}

// doors is four nodes, of which the first `members` have joined.
type doors struct {
	*testing.T
	servers       map[string]*Server
	writes        *loaded
	members, lose atomic.Int32 // lose is how many of the next messages are lost
}

func newDoors(t *testing.T, members int32) *doors {
	d := &doors{T: t, servers: map[string]*Server{}, writes: &loaded{fake: &fake{}}}
	d.members.Store(members)
	var all []member.Member
	for i := 1; i <= 4; i++ {
		s := newServer(d.writes.fake)
		t.Cleanup(s.Close)
		s.Writes, s.Address = d.writes, fmt.Sprint(i)
		s.joins.absentAt.Store(new(time.Now().Add(-time.Hour)))
		s.Brokers = func() []member.Member { return all[:d.members.Load()] }
		s.Members = s.Brokers
		s.Send = func(address string, m *pb.KeptMessage) {
			if d.lose.Add(-1) < 0 {
				_ = d.servers[address].Receive(s.Address, m)
			}
		}
		d.servers[s.Address], all = s, append(all, member.Member{Incarnation: table.Incarnation(i), Address: s.Address, Kafka: fmt.Sprint("host:", i)})
	}
	return d
}

// dial returns both ends of a connection that has signed in. end closes it, and waits until the node has seen that.
func dial(t *testing.T, s *Server) (near *conn, far *producer.Conn, end func()) {
	a, b := net.Pipe()
	near, far = s.open(a), producer.New(b)
	served := make(chan struct{})
	go func() { near.serve(); close(served) }()
	end = func() { _ = b.Close(); <-served }
	t.Cleanup(end)
	if err := far.SignIn("token"); err != nil {
		t.Fatal(err)
	}
	return near, far, end
}

func (d *doors) sendToAll(c *producer.Conn, id int64, version int16) {
	for p := range int32(Partitions) {
		b := sample(id, 0)
		b.Partition = p
		q := b.Request(time.Minute)
		q.Version = version
		if _, err := c.Produce(q); err != nil {
			d.Fatal(err)
		}
	}
}

// expectFirstLeadsAll asks each member.
func (d *doors) expectFirstLeadsAll(want bool, version int16, when string) {
	d.Helper()
	for i := range d.members.Load() {
		_, c, _ := dial(d.T, d.servers[fmt.Sprint(i+1)])
		response, err := c.Call(&kmsg.MetadataRequest{Version: version, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}})
		if err != nil {
			d.Fatal(err)
		}
		all := true
		for _, p := range response.(*kmsg.MetadataResponse).Topics[0].Partitions {
			all = all && p.Leader == brokerID(member.Member{Kafka: "host:1"})
		}
		if all != want {
			d.Errorf("%s, node %d says that the first leads all partitions: %v", when, i+1, all)
		}
	}
}

func TestAJoinMovesNoPartitionOfAProducerWithoutAnID(t *testing.T) {
	d := newDoors(t, 1)
	_, c, end := dial(t, d.servers["1"])
	d.sendToAll(c, -1, 8)
	d.members.Store(4)
	d.lose.Store(4)
	d.expectFirstLeadsAll(true, 8, "after the joins")
	end()
	d.expectFirstLeadsAll(false, 8, "once the connection has closed")
	if left := d.servers["1"].keeping.clients; len(left) > 0 {
		t.Errorf("%v is still kept", left)
	}
}

func TestAJoinMovesIdempotentProducersButNotKafkajs(t *testing.T) {
	d, id := newDoors(t, 1), ownerOf(nil, "token").sign(1<<50)
	_, c, _ := dial(t, d.servers["1"])
	d.sendToAll(c, id, 8)
	d.members.Store(4)
	d.expectFirstLeadsAll(false, 8, "with an id")
	d.expectFirstLeadsAll(false, kafkajsMetadata, "before kafkajs has sent anything")
	_, c, _ = dial(t, d.servers["1"])
	d.sendToAll(c, id, kafkajsProduce)
	d.expectFirstLeadsAll(true, kafkajsMetadata, "for kafkajs")
}

func TestAProducerThatIsRefusedForOverloadSpreadsOut(t *testing.T) {
	d := newDoors(t, 1)
	_, c, _ := dial(t, d.servers["1"])
	d.writes.busy.Store(true)
	d.sendToAll(c, -1, 8)
	d.members.Store(4)
	d.expectFirstLeadsAll(false, 8, "after a refusal")
}

func TestADismissedProducerComesBackToTheSameLeader(t *testing.T) {
	d := newDoors(t, 1)
	near, c, end := dial(t, d.servers["1"])
	d.sendToAll(c, -1, 8)
	d.members.Store(4)
	near.dismiss()
	end()
	d.expectFirstLeadsAll(true, 8, "after a dismissal")
}

func TestAProducerThatKeepsItsLeadersIsDismissedOnlyIfItKnowsTooFew(t *testing.T) {
	for nodes, want := range map[int]bool{1: true, 3: false} {
		c, resize := growing(t, nodes)
		c.Writes = &loaded{fake: &fake{}}
		c.plain.Store(true)
		if resize(nodes + 1); c.dismissed.Load() != want {
			t.Errorf("a producer that knows %d nodes is dismissed: %v", nodes, !want)
		}
	}
}

func TestASilentPeerDoesNotHoldUpMetadataForLong(t *testing.T) {
	t.Parallel()
	d := newDoors(t, 2)
	d.lose.Store(1 << 30)
	d.expectFirstLeadsAll(false, 8, "without answers")
}

func TestWhatIsKeptForAClientIsBounded(t *testing.T) {
	c, _ := growing(t, 1)
	for i := range 2 * maxKeptTopics {
		key := streamKey{fmt.Sprint("t", i), 0, -1}
		_, _ = c.keep(key, c.streamOf(key))
	}
	if kept := len(c.keptFor(c.client)); kept != maxKeptTopics {
		t.Errorf("%d topics are kept", kept)
	}
	if c.forgetIdleStreams(); len(c.keeping.clients) > 0 {
		t.Error("forgotten streams are kept")
	}
}

func TestABatchWhoseOrderCannotBeKeptIsRefused(t *testing.T) {
	c, _ := growing(t, 1)
	join := func(topic int) error {
		_, err := c.join(&batch{mu: &c.ordering}, fmt.Sprint("t", topic), 0, &kmsg.RecordBatch{ProducerID: -1, NumRecords: 1})
		return err
	}
	for topic := range maxKeptTopics + 1 {
		if err := join(topic); (err != nil) != (topic == maxKeptTopics) {
			t.Fatalf("topic %d gets %v", topic, err)
		}
	}
	if err := join(0); err != nil {
		t.Errorf("a topic that is kept gets %v", err)
	}
	if c.silent = true; join(-1) != nil {
		t.Error("a batch with acks=0 is lost")
	}
}

// A request that comes during a round of questions must wait for the next. Both rounds wait for the silent peer.
func TestASilentPeerDoesNotMoveWhatOthersKeep(t *testing.T) {
	t.Parallel()
	d := newDoors(t, 1)
	s, asked := d.servers["2"], make(chan struct{}, 1024)
	send := s.Send
	s.Send = func(address string, m *pb.KeptMessage) {
		if address != "3" {
			send(address, m)
		} else {
			asked <- struct{}{}
		}
	}
	_, c, _ := dial(t, d.servers["1"])
	d.sendToAll(c, -1, 8)
	d.members.Store(3)
	_, first, _ := dial(t, s)
	_, second, _ := dial(t, s)
	q := &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}}
	if err := first.Send(q); err != nil {
		t.Fatal(err)
	}
	<-asked
	response, err := second.Call(q)
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range response.(*kmsg.MetadataResponse).Topics[0].Partitions {
		if p.Leader != brokerID(member.Member{Kafka: "host:1"}) {
			t.Errorf("partition %d has moved", p.Partition)
		}
	}
}

func TestOneTokensRefusalsMoveNoPartitionOfAnother(t *testing.T) {
	d := newDoors(t, 1)
	s := d.servers["1"]
	near, c, _ := dial(t, s)
	d.sendToAll(c, -1, 8)
	other := &conn{wire: near.wire, owner: ownerOf(nil, "other")}
	other.session.Store(&session{token: "other"})
	for i := range 20_000 {
		other.client = 0
		other.identify(new(fmt.Sprint(i)))
		s.keeping.shed(other.client)
	}
	d.members.Store(4)
	d.expectFirstLeadsAll(true, 8, "after another token's refusals")
}

// A node may never answer. If each request waited for it, a producer's batches would queue behind them without end.
func TestAPeerThatStaysSilentIsWaitedForOnce(t *testing.T) {
	t.Parallel()
	d := newDoors(t, 2)
	s := d.servers["2"]
	s.brokers()
	d.lose.Store(1 << 30)
	s.askPeers(1, time.Millisecond)
	began := time.Now()
	if s.askPeers(1, 20*time.Second); time.Since(began) >= 20*time.Second {
		t.Fatal("it was waited for again")
	}
	d.lose.Store(0)
	s.askPeers(1, time.Minute)
	d.lose.Store(4)
	if _, ok := s.askPeers(1, time.Minute)["1"]; !ok {
		t.Error("it has answered since, but is still not waited for")
	}
}
