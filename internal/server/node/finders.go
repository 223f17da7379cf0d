package node

import (
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/finders"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/httpapi"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// newFinders starts a service that does nothing until lookups come.
func (n *Node) newFinders(scanner *scan.Scanner) *finders.Service {
	service := finders.New(n.ctx, finders.Config{
		Standing: n.writes.Standing, Scanner: scanner, Showing: catalog.Showing, Write: httpapi.WriteRows, Registerer: n.metrics.registry,
		Hot: n.peerCache.Hot, ShortOfCPU: n.account.ShortOfCPU, OwnReads: n.account.Reads.Held,
		Slow: func() bool {
			status := n.writes.Status()
			return status.Slow || status.BadHost || status.Diverting
		},
		Send: func(address string, m *pb.LookupMessage) { n.mesh.Send(address, mesh.Lookups, m) },
	})
	tuning.SetSteady(scanner.IndexBytes)
	scanner.CopyRun = service.CopyRun
	mesh.Handle(n.mesh, mesh.Lookups, service.Receive)
	n.background.Go(service.Run)
	return service
}
