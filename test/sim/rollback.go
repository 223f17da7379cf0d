package sim

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// goBack crashes all nodes, puts the tables back to some moment since the last stamp in the store, replays the packs, and starts the nodes again.
// The moment of that stamp stands for a lost catalog too, which the version log brings that far. The view and the epoch stay as they are,
// so the moment is one of the present epoch.
func (w *world) goBack() {
	var running []*host
	for _, h := range w.hosts {
		if h.process != nil {
			running = append(running, h)
			h.process.kill()
		}
	}
	c, revision := &w.catalog, max(w.stamps.durable, w.stamps.beforeEpoch(w.catalog.epoch))
	if w.chance(0.5) {
		revision += w.rand.Int64N(w.stamps.revision - revision + 1)
	}
	w.tracef("the catalog goes back from revision %d to %d", w.stamps.revision, revision)
	c.install(c.view.WithoutSilent(c.view.Incarnations(), "replay"))
	w.stamps.revision++ // A new history ends all lanes.
	for g := range c.groups {
		c.groups[g].lane = w.stamps.revision
	}
	for _, t := range c.tables {
		told := slices.Clone(t.records[:w.readable(t)])
		s := w.asOf(t, revision)
		s.Epoch = c.epoch
		again := w.replay(t, &s, revision) // The model's manifests take their names from the versions, and a real one would not forget them.
		c.forget(t, &s)
		c.landReplayed(t, again)
		for i := range told {
			if i >= len(t.records) || !sameVersion(&told[i], &t.records[i]) {
				w.violate(Outlives, "a client may have been told of version %d of %s, which a replay from revision %d has not made again", i+1, t.name, revision)
			}
		}
	}
	for _, write := range w.clients.writes {
		write.after = min(write.after, write.table.kept)
	}
	for _, h := range running {
		w.start(h, h.name)
	}
}

// readable returns a table's last version that a read or an acknowledgment may have shown.
func (w *world) readable(t *history) uint64 {
	for i := range t.records {
		if t.records[i].Anchor == 0 && w.stamps.of(t.id, uint64(i+1)) > w.stamps.durable {
			return uint64(i)
		}
	}
	return t.head.Version
}

// forget puts a table back to a snapshot. Its versions since then must be appends, checkpoints and new columns.
func (c *catalog) forget(t *history, s *table.Snapshot) {
	n := s.Head.Version
	for _, r := range t.records[n:] {
		for _, w := range r.Writes {
			attempt := c.clients.attempts[w.Attempt]
			attempt.write.landed, attempt.landedIn = nil, 0
			if delete(t.landings, w.Name); w.Name.Kind == table.ByStream {
				t.ends[w.Name.End()] = slices.DeleteFunc(t.ends[w.Name.End()], func(l table.Landing) bool { return l.Version > n })
			}
		}
		c.counts[Forgotten]++
	}
	t.head, t.root, t.records, t.roots, t.kept = s.Head, s.Root, slices.Clone(t.records[:n]), t.roots[:n], n
	c.stamps.ofTable[t.id] = c.stamps.ofTable[t.id][:n]
}

func (c *catalog) landReplayed(t *history, versions []table.Version) {
	g := t.id.Group(c.groupCount)
	s := &table.Swap{Group: g, Parent: c.groups[g].head, Ticket: c.groups[g].head.Ticket, Versions: versions}
	for _, v := range versions {
		v.Record.Ticket = s.Ticket
	}
	if len(versions) > 0 {
		c.apply(table.Replayer, s)
	}
}

// beforeEpoch returns a revision of the present epoch that comes before all its swaps.
func (s *stamps) beforeEpoch(now table.Epoch) int64 {
	if s.epoch == now {
		return s.epochBegan
	}
	return s.revision
}

// landsAgainIn reports whether a replay brings back an attempt that was acknowledged. goBack checks its version.
func (t *attempt) landsAgainIn(r *table.Record) bool {
	return t.outcome == commit.Landed && r.Node == table.Replayer
}
