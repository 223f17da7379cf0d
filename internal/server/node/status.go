package node

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/server/console"
	"github.com/turntable-db/turntable/internal/table"
)

func (n *Node) newMonitor() *console.Monitor {
	monitor := console.New(console.Config{
		Self: n.me, Groups: n.config.Groups, Report: n.report, Evident: n.evident,
		Tables: func(ctx context.Context) ([]table.Snapshot, error) {
			return n.catalog.AllTables(catalog.NotShowing(ctx))
		},
		Tail: func(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error) {
			return n.catalog.ReadID(catalog.NotShowing(ctx), id, after)
		},
		Manifest: n.archive.Manifest, Settings: n.catalog.Settings, Hot: n.peerCache.Hot,
		View: func() member.View { return n.writes.Status().View },
		Working: func() member.View {
			view, _, _ := n.writes.Standing()
			return *view
		},
		Send: func(address string, message []byte) { n.mesh.Send(address, mesh.Status, wrapperspb.Bytes(message)) },
	})
	mesh.Handle(n.mesh, mesh.Status, func(from string, m *wrapperspb.BytesValue) error { return monitor.Receive(from, m.Value) })
	n.keyring.SlowestClock = monitor.SlowestClock
	return monitor
}

// evidenceWait leaves a status half of its time.
const evidenceWait = 500 * time.Millisecond

// evident is beforeShowing for the status page, which must answer while the store is down. It returns how far that got in time.
func (n *Node) evident(revision int64) int64 {
	if n.awaitingEvidence.TryLock() {
		done := make(chan error, 1)
		go func() {
			err := n.beforeShowing(n.ctx, revision)
			n.awaitingEvidence.Unlock()
			done <- err
		}()
		select {
		case err := <-done:
			if err == nil {
				return revision
			}
		case <-time.After(evidenceWait):
		}
	}
	return max(n.writes.Stamped(), n.guard.Evident())
}

// report is this node's part of the status page. It reads the metrics, so that being
// watched adds nothing to a write.
func (n *Node) report() console.Report {
	r := console.Report{Clock: time.Now(), Uptime: time.Since(n.started), Turns: n.writes.Report().Turns, Refusals: n.refusals.Entries()}
	if err := n.writes.Ready(); err != nil {
		r.Problem = err.Error()
	}
	writes, waits := n.writes.Written()
	r.Writes, r.Stages = writes, n.writes.Stages()
	var below uint64
	for _, b := range waits.GetBucket() {
		r.Waits = append(r.Waits, console.Bucket{Limit: b.GetUpperBound(), Count: b.GetCumulativeCount() - below})
		below = b.GetCumulativeCount()
	}
	r.Waits[len(r.Waits)-1].Count += waits.GetSampleCount() - below // those off the scale
	return r
}
