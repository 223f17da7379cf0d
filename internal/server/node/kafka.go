package node

import (
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/server/kafka"
)

// A Kafka producer writes only where the cluster's metadata sends it. A member that refuses writes,
// because it is draining or has lost the store, therefore tells its peers to leave it out.
const (
	refusalEvery = 500 * time.Millisecond
	refusalLasts = 4 * refusalEvery
)

// refusals has, by peer address, when each last said so.
type refusals struct {
	mu    sync.Mutex
	heard map[string]time.Time
}

func (n *Node) serveKafka(l net.Listener) *kafka.Server {
	r := &refusals{heard: map[string]time.Time{}}
	mesh.Handle(n.mesh, mesh.Refusals, r.receive)
	c := n.config
	server := kafka.New(kafka.Config{
		Writes: n.writes, Catalog: n.catalog, Auth: n.keyring, Secret: c.Trust.ProducerKey(),
		Brokers: func() []member.Member { return r.brokers(n.writes.Status().View) },
		TLS:     c.TLS, MaxBody: c.MaxBody, Registerer: n.metrics.registry, Log: n.log,
	})
	go server.Serve(l)
	n.background.Go(func() {
		n.every(refusalEvery, func() {
			if status := n.writes.Status(); status.Self != 0 && server.InUse() && n.writes.Ready() != nil {
				for _, peer := range status.View.Members {
					if peer.Incarnation != status.Self {
						n.mesh.Send(peer.Address, mesh.Refusals, new(emptypb.Empty))
					}
				}
			}
		})
	})
	return server
}

func (r *refusals) receive(from string, _ *emptypb.Empty) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for address, heard := range r.heard {
		if time.Since(heard) > refusalLasts {
			delete(r.heard, address)
		}
	}
	r.heard[from] = time.Now()
	return nil
}

func (r *refusals) brokers(view member.View) []member.Member {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(view.Members), func(m member.Member) bool {
		return m.Kafka == "" || time.Since(r.heard[m.Address]) <= refusalLasts
	})
}
