package maintain

import (
	"context"
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/table"
)

// shiftEpochs is how long the cluster's jobs stay with one node. It may be failing at them
// although it takes writes, and then nothing is deleted until its shift ends.
const shiftEpochs = 20

// These set the jobs of each kind apart from those of a table's owner, whose number is the table's id.
const (
	clusterJob = 1 << 63
	standbyJob = 1 << 62
)

func owns(view *member.View, self table.Incarnation, id table.ID, hot placement.Hot) bool {
	return hot.Owner(view, id).Incarnation == self
}

// standby returns who takes a table's job if its owner makes no progress, as when the owner
// alone gets no large object from the store. It is another member in every epoch, and never the owner.
func standby(view *member.View, id table.ID, e table.Epoch, hot placement.Hot) table.Incarnation {
	return placement.Pick(view, standbyJob^uint64(e)<<32^uint64(id), hot.Owner(view, id).Incarnation).Incarnation
}

func clusterJobOwner(view *member.View, e table.Epoch) table.Incarnation {
	return placement.Pick(view, clusterJob|uint64(e/shiftEpochs)).Incarnation
}

// OwnsClusterJobs reports whether n should do the jobs that belong to no table, such as
// advancing the epoch. Nothing breaks if two nodes think so, or for a while none.
func OwnsClusterJobs(n Node) bool {
	view, self, active := n.Standing()
	return active && clusterJobOwner(view, n.Epoch()) == self
}

// poll reads the heads of the tables of which this node is the owner or the standby. For an
// owner that is only a fallback: notices can be lost, and a table may come with a tail.
func (m *Maintainer) poll(ctx context.Context) error {
	view, self, active := m.Node.Standing()
	if !active {
		return nil
	}
	last, epoch, err := m.countTables(ctx)
	if err != nil {
		return err
	}
	var ids []table.ID
	owned, hot := map[table.ID]bool{}, m.Hot()
	for id := table.ID(1); id <= last; id++ {
		if owns(view, self, id, hot) {
			ids, owned[id] = append(ids, id), true
		} else if standby(view, id, epoch, hot) == self {
			ids = append(ids, id)
		}
	}
	snaps, err := m.headsToTend(ctx, ids, last, epoch)
	if errors.Is(err, catalog.ErrUnreadable) {
		m.note("poll", 0, err) // The other tables go on.
	} else if err != nil {
		return err
	}
	suspect := m.takeIn(ctx, snaps, owned)
	for i := range snaps {
		if owned[snaps[i].ID] {
			m.tendSorting(&snaps[i])
		}
	}
	for _, snap := range suspect {
		if err := m.standBy(ctx, snap.ID); m.note("poll", snap.ID, err) && errors.Is(err, context.Canceled) {
			return nil
		}
	}
	return nil
}

// observe takes in the head of a table that this node owns. It must be called with mu held.
func (m *Maintainer) observe(snap *table.Snapshot) {
	if settled(snap) {
		return
	}
	t := m.table(snap.ID)
	if t.checkpointing || snap.Root.Through < t.through {
		return // A checkpoint has overtaken the poll.
	}
	t.through = snap.Root.Through
	t.backlog.start(t.id, time.Now())
	t.backlog.writes = max(t.backlog.writes, int(snap.Head.Version-snap.Root.Through))
}

// standBy takes a table's checkpoint if it is overdue.
func (m *Maintainer) standBy(ctx context.Context, id table.ID) error {
	snap, err := m.Catalog.ReadID(ctx, id, 0)
	if err == nil && m.Limits.slowedBy(float64(m.slowdown())).overdue(&snap) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.table(id).backlog.hurry(id, time.Now())
	}
	return err
}

// takeIn notes what a poll has read, and returns the tables of other owners that may be overdue.
func (m *Maintainer) takeIn(ctx context.Context, snaps []table.Snapshot, owned map[table.ID]bool) (suspect []*table.Snapshot) {
	limits := m.Limits.slowedBy(float64(m.slowdown()))
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range snaps {
		m.tendRemovals(ctx, &snaps[i], owned[snaps[i].ID])
		switch snap := &snaps[i]; {
		case owned[snap.ID]:
			m.observe(snap)
		case limits.mayBeOverdue(snap):
			suspect = append(suspect, snap)
		}
	}
	for id, t := range m.tables {
		if !owned[id] && t.backlog.since.IsZero() && !t.busy() {
			delete(m.tables, id)
			delete(m.stirred, id)
		}
	}
	return suspect
}
