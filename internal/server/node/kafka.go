package node

import (
	"net"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/server/kafka"
)

func (n *Node) serveKafka(l net.Listener) *kafka.Server {
	c := n.config
	server := kafka.New(kafka.Config{
		Writes: n.writes, Account: n.account, Catalog: n.catalog, Auth: n.keyring, Secret: c.Trust.ProducerKey(), Brokers: n.brokers, Clock: n.receivedAt,
		Door: n.door, Watchlist: n.watchlist, Refusals: n.refusals, Proxied: c.KafkaAdvertise != "", MaxBody: c.MaxBody,
		EpochLength: c.EpochLength, Stopped: &n.stopped, Registerer: n.metrics.registry, Log: n.log,
	})
	go server.Serve(l)
	return server
}

// brokers leaves out the peers that refuse writes, since a Kafka producer writes only where it is sent.
func (n *Node) brokers() []member.Member {
	refusing := n.writes.Report().Refusing
	return slices.DeleteFunc(slices.Clone(n.writes.Status().View.Members), func(m member.Member) bool {
		return m.Kafka == "" || slices.Contains(refusing, m.Incarnation)
	})
}
