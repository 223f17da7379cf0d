package node

import (
	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/finders"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/httpapi"
	"github.com/turntable-db/turntable/internal/sys/metric"
)

// newFinders starts a service that does nothing until lookups come.
func (n *Node) newFinders(scanner *scan.Scanner) *finders.Service {
	crossed := metric.Counter(n.metrics.registry, "turntable_lookup_cross_zone_bytes_total", "What finders' messages have taken between zones.")
	service := finders.New(n.ctx, finders.Config{
		Standing: n.writes.Standing, Scanner: scanner, Showing: catalog.Showing, Write: httpapi.WriteRows, Registerer: n.metrics.registry,
		Slow: func() bool { return n.writes.Status().Slow || n.writes.Status().BadHost },
		Send: func(address string, m *pb.LookupMessage) {
			for _, peer := range n.writes.Status().View.Members {
				if peer.Address == address && peer.Zone != n.me.Zone {
					crossed.Add(float64(proto.Size(m)))
				}
			}
			n.mesh.Send(address, mesh.Lookups, m)
		},
	})
	scanner.CopyRun = service.CopyRun
	mesh.Handle(n.mesh, mesh.Lookups, service.Receive)
	n.background.Go(service.Run)
	return service
}
