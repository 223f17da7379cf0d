package kafka

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// growing returns a producer's connection to the first of so many nodes, and a function that changes their number.
func growing(t *testing.T, nodes int) (c *conn, resize func(int) *roster) {
	s := newServer(&fake{})
	t.Cleanup(s.Close)
	s.Brokers = func() (all []member.Member) {
		for i := 1; i <= nodes; i++ {
			all = append(all, member.Member{Incarnation: table.Incarnation(i), Kafka: fmt.Sprint("host:", i)})
		}
		return all
	}
	near, _ := net.Pipe()
	c = s.open(near)
	c.asksVersions = true
	c.session.Store(&session{token: "token"})
	c.follow()
	return c, func(n int) *roster { nodes = n; return s.brokers() }
}

func TestAJoinDismissesTheProducersThatItWouldHarm(t *testing.T) {
	for _, test := range []struct {
		what                           string
		nodes                          []int
		plain, unanswered, dated, want bool
	}{
		{what: "knows one node", nodes: []int{1, 2}, want: true},
		{what: "knows three", nodes: []int{3, 4}},
		{what: "sees one leave", nodes: []int{3, 2}, plain: true},
		{what: "may have forgotten one that was away", nodes: []int{3, 2, 3}, want: true},
		{what: "has no id, and keeps its partitions", nodes: []int{3, 4}, plain: true},
		{what: "uses acks=0", nodes: []int{1, 2}, plain: true, unanswered: true},
		{what: "may be kafkajs", nodes: []int{1, 2}, dated: true},
	} {
		c, resize := growing(t, test.nodes[0])
		c.plain.Store(test.plain)
		c.unanswered.Store(test.unanswered)
		c.dated.Store(test.dated)
		for _, n := range test.nodes {
			resize(n)
		}
		if c.dismissed.Load() != test.want {
			t.Errorf("a producer that %s is dismissed: %v", test.what, !test.want)
		}
	}
}

func TestKafkaPythonHearsOfEveryJoinIfItsRetriesDoNoHarm(t *testing.T) {
	for _, idempotent := range []bool{true, false} {
		c, resize := growing(t, 3)
		c.forgetsBootstrap.Store(true)
		c.idempotent.Store(idempotent)
		if resize(4); c.dismissed.Load() != idempotent {
			t.Errorf("with idempotence: %v. It is dismissed: %v", idempotent, !idempotent)
		}
	}
}

func TestANewLeaderWaitsForTheFormerOnesBatches(t *testing.T) {
	began := time.Now()
	c, _ := growing(t, 2)
	if c.awaitHandover(); time.Since(began) < handoverWait {
		t.Errorf("it waited %v", time.Since(began))
	}
}

func TestLibrdkafkaHearsOfANewLeaderOnlyOnceItHasSortedItsRecords(t *testing.T) {
	for _, plain := range []bool{true, false} {
		c, resize := growing(t, 2)
		c.plain.Store(plain)
		c.librdkafka.Store(true)
		resize(4)
		resize(5)
		c.unfollow()
		resize(4)
		r := resize(5)
		for i, m := range r.Members {
			if c.withholds(r, m) != (plain && i >= 2) || new(conn).withholds(r, m) {
				t.Errorf("without an id: %v. Node %d is withheld: %v", plain, i+1, c.withholds(r, m))
			}
		}
	}
}
