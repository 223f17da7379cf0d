package node

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/kafka/coordinator"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

func (n *Node) newDirectory(scanner *scan.Scanner, alterer alter.Alterer) *coordinator.Directory {
	create := func(ctx context.Context, root table.Root) error {
		_, err := n.writes.Find(ctx, root.Name)
		if errors.Is(err, table.ErrNotFound) {
			_, err = n.catalog.CreateRoot(ctx, root)
		}
		if err != nil && !errors.Is(err, table.ErrExists) {
			return err
		}
		return alterer.Created(ctx, root.Name)
	}
	open := func(ctx context.Context, name string, q scan.Query) (coordinator.Rows, error) {
		return scanner.Open(ctx, name, q)
	}
	return &coordinator.Directory{
		Logs:   &coordinator.Logs{Writes: n.writes, Open: open, Delete: n.remover.Delete, Create: create},
		Access: &coordinator.Access{Auth: n.keyring, Topics: n.topics, Find: n.writes.Find},
		Lag:    n.logs.Lag,
	}
}

// coordinate starts this node's part in Kafka's consumer groups.
func (n *Node) coordinate() *coordinator.Service {
	service := coordinator.New(coordinator.Config{
		Logs: n.consumers.Logs, Access: n.consumers.Access, Quotas: n.quotas, Candidates: n.coordinators, Registerer: n.metrics.registry, Log: n.log,
		Format:  func() table.Format { return n.writes.Status().View.Format },
		Address: n.me.Address, Send: func(address string, m *pb.GroupMessage) { n.mesh.Send(address, mesh.Consumers, m) },
	})
	service.ExportLags(n.ctx, n.consumers, n.metrics.naming)
	mesh.Handle(n.mesh, mesh.Consumers, service.Receive)
	n.background.Go(func() { service.Run(n.ctx) })
	return service
}

func (n *Node) coordinators() []member.Member {
	if n.writes.Ready() != nil {
		return nil
	}
	return n.brokers()
}
