package maintain

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// A full tail stops a table's writes, and a busy table fills its tail long before a standby looks.
// An owner can fail in ways that no probe shows, so the rule here goes by results alone: if a long
// tail has had no checkpoint for reliefAfter, another node makes one. The holder sees the tail
// first, and so tries first. Once it is nearly full every node knows, and they try one by one.
//
// But the usual cause of a late checkpoint is that all nodes are short of CPU. A second attempt would then be as slow as the owner's,
// ask the owner for every row, and waste one of the two. So a node that is short of CPU itself waits starvedPatience times as long.
// Meanwhile the table's writers are slowed.

const reliefAfter, starvedPatience = 3 * time.Second, 8

// starvedFor is how long a node counts as short of CPU after it was last seen to be. Slowing the writers gives it a rest.
const starvedFor = 2 * reliefAfter

// longTail is a tail that has had no checkpoint since this node learned that it is long.
type longTail struct {
	through uint64 // the table's root had this then
	since   time.Time
	seen    time.Time // when it was last said to be long. Under classic turns that is said only now and then.
	tried   time.Time // when this node last stepped in, or zero
}

// due reports whether a node should step in, given its place among so many. Its tries thin out,
// since a damaged table's checkpoints fail on every node, and each reads the whole tail.
func (l *longTail) due(now time.Time, place, members int, starved bool) bool {
	patience := reliefAfter
	if starved {
		patience *= starvedPatience
	}
	if l.tried.IsZero() {
		return now.Sub(l.since) >= time.Duration(place+1)*patience
	}
	return now.Sub(l.tried) >= max(time.Duration(members)*patience, l.tried.Sub(l.since))
}

// placeAfterOwner counts round the view from the member after the owner, which itself comes last.
func placeAfterOwner(view *member.View, self, owner table.Incarnation) int {
	all := view.Incarnations()
	return (slices.Index(all, self) - slices.Index(all, owner) - 1 + 2*len(all)) % len(all)
}

func (m *Maintainer) watchLongTails(ctx context.Context) {
	tails := map[table.ID]*longTail{}
	for sleep(ctx, reliefAfter/6) {
		m.try("poll", 0, func() error { return m.relieve(ctx, tails, time.Now()) })
	}
}

// relieve brings tails up to date, and hurries the checkpoints for which it is this node's turn.
func (m *Maintainer) relieve(ctx context.Context, tails map[table.ID]*longTail, now time.Time) error {
	view, self, active := m.Node.Standing()
	if m.Starved != nil && m.Starved() {
		m.starvedAt = now
	}
	held, full := m.LongTails()
	long := slices.Compact(slices.Sorted(slices.Values(slices.Concat(held, full))))
	maps.DeleteFunc(tails, func(id table.ID, l *longTail) bool {
		if slices.Contains(long, id) {
			l.seen = now
		}
		return now.Sub(l.seen) > reliefAfter
	})
	if !active || len(long) == 0 {
		return nil
	}
	var ids []table.ID
	hot := m.Hot()
	for _, id := range long {
		place := 0
		if !slices.Contains(held, id) {
			place = placeAfterOwner(view, self, hot.Owner(view, id).Incarnation)
		}
		if l := tails[id]; l == nil || l.due(now, place, len(view.Members), now.Sub(m.starvedAt) < starvedFor) {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	snaps, err := m.Catalog.Heads(ctx, ids)
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range snaps {
		id, through := snaps[i].ID, snaps[i].Root.Through
		if l := tails[id]; l == nil || l.through != through {
			tails[id] = &longTail{through: through, since: now, seen: now}
		} else if t := m.table(id); !t.checkpointing {
			l.tried, t.backoff.until = now, time.Time{}
			t.backlog.hurry(id, now)
		}
	}
	return err
}

// A crowded catalog stops every table's writes, though no single tail may be long. So owners do not wait then for their
// next poll, or for the end of a back-off. They try only their longest tails, since each try reads a whole one.

const roomEvery, roomTables = 2 * time.Second, 2

func (m *Maintainer) watchRoom(ctx context.Context) {
	for sleep(ctx, roomEvery) {
		if m.Crowded() {
			m.try("poll", 0, func() error { return m.makeRoom(ctx) })
		}
	}
}

func (m *Maintainer) makeRoom(ctx context.Context) error {
	view, self, active := m.Node.Standing()
	if !active {
		return nil
	}
	last, _, err := m.countTables(ctx)
	if err != nil {
		return err
	}
	var ids []table.ID
	hot := m.Hot()
	for id := table.ID(1); id <= last; id++ {
		if owns(view, self, id, hot) {
			ids = append(ids, id)
		}
	}
	snaps, err := m.Catalog.Heads(ctx, ids) // Those that it could read go on.
	m.mu.Lock()
	defer m.mu.Unlock()
	var waiting []*tableState
	for i := range snaps {
		m.observe(&snaps[i])
		if t := m.table(snaps[i].ID); !t.checkpointing && t.backlog.writes > 0 {
			waiting = append(waiting, t)
		}
	}
	slices.SortFunc(waiting, func(a, b *tableState) int { return cmp.Compare(b.backlog.writes, a.backlog.writes) })
	for _, t := range waiting[:min(len(waiting), roomTables)] {
		t.backoff.until = time.Time{}
		t.backlog.hurry(t.id, time.Now())
	}
	return err
}
