package node

import (
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/server/quota"
)

func (n *Node) newMeter() *quota.Meter {
	meter := quota.New(quota.Config{
		Auth: n.keyring, Room: n.bucket.Room,
		Nodes: func() int { return len(n.writes.Status().View.Members) },
		Tell: func(report *pb.QuotaReport) {
			for _, peer := range n.writes.Status().View.Members {
				if peer.Address != n.me.Address {
					n.mesh.Send(peer.Address, mesh.Quotas, report)
				}
			}
		},
	})
	mesh.Handle(n.mesh, mesh.Quotas, meter.Receive)
	return meter
}
