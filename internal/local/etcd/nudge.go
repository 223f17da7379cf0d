package etcd

import (
	"context"
	"time"
)

// etcd refuses every change through a member that has applied far fewer entries than are committed. But it does not count
// those that came in a copy of the leader's database, until one more has followed. In an idle catalog none does, and the
// member can neither announce itself nor take a write. So it has the others commit an empty entry.

// toleratedLag is etcd's bound, in entries.
const toleratedLag = 5000

// keepNudging watches for that state until the member closes.
func (m *Member) keepNudging() {
	open, server := m.whileOpen(), m.etcd.Server
	m.chores.Go(func() {
		for before := server.AppliedIndex(); m.pause(time.Second); {
			applied := server.AppliedIndex()
			for i, address := range m.cfg.Members {
				if i != m.self && applied == before && server.CommittedIndex() > applied+toleratedLag {
					m.nudge(open, address)
				}
			}
			before = applied
		}
	})
}

func (m *Member) nudge(ctx context.Context, address string) {
	client, err := m.client([]string{"https://" + address})
	if err != nil {
		return
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, _ = client.Delete(ctx, paddingKey) // The next look tries again.
}
