package sim

import (
	"maps"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// past is what a catalog needs in order to go back, besides its tables' versions.
type past struct {
	// moments has the view and the epoch after each change of either, from the last garbage collection on.
	// That waits for the version log and for a marker, so no catalog from before it is accepted or restored.
	moments []snapshot
	// created is the revision after which the last table was created. The model forgets no table.
	created int64
	// histories counts the rollbacks. No request or message of an earlier history is served.
	histories int
}

type snapshot struct {
	revision int64
	view     member.View
	epoch    table.Epoch
}

func (c *catalog) noteMoment() {
	c.moments = append(c.moments, snapshot{c.stamps.revision, c.view, c.epoch})
}

// earlierMoment returns one since the last stamp in the store, and forgets those that follow it. Half the time it is the earliest.
func (c *catalog) earlierMoment() snapshot {
	revision, anyMoment := max(c.stamps.durable, c.moments[0].revision, c.created), c.chance(0.5)
	if anyMoment {
		revision += c.rand.Int64N(c.stamps.revision - revision + 1)
	}
	until := func(revision int64) int {
		return sort.Search(len(c.moments), func(i int) bool { return c.moments[i].revision >= revision })
	}
	at := max(until(revision)-1, 0)
	if anyMoment {
		at += c.rand.IntN(until(revision+1) - at)
	}
	c.moments = c.moments[:at+1]
	return snapshot{revision, c.moments[at].view, c.moments[at].epoch}
}

// goBack crashes all nodes, puts the catalog back to an earlier moment, replays the packs, and starts the nodes again.
//
// Nodes accept that catalog unless a pack shows a later epoch. It then has its view and its epoch again, and may give out incarnations a second time.
// Otherwise a restore replays, knowing that moment's epoch or none, and neither goes back. That stands for a lost catalog too.
func (w *world) goBack() {
	var running []*host
	for _, h := range w.hosts {
		if h.process != nil {
			running = append(running, h)
			h.process.kill()
		}
	}
	c := &w.catalog
	then := c.earlierMoment()
	revision := then.revision
	w.tracef("the catalog goes back from revision %d to %d, view %d and epoch %d", w.stamps.revision, revision, then.view.ID, then.epoch)
	if !slices.ContainsFunc(w.store.uncollected, func(o *object) bool { return o.durable && o.epoch > then.epoch }) {
		c.forgetMembers(then)
	} else if w.chance(0.5) {
		then.epoch = 0
	}
	c.histories++
	w.stamps.revision++ // A new history ends all lanes.
	if len(c.view.Members) > 0 {
		c.install(c.view.WithoutSilent(c.view.Incarnations(), "replay"))
	}
	for g := range c.groups {
		c.groups[g].lane, c.groups[g].holders = w.stamps.revision, nil
	}
	w.replayFrom(revision, then.epoch)
	maps.DeleteFunc(w.clients.attempts, func(id table.Attempt, t *attempt) bool {
		if id.Origin > c.view.Issued && t.landedIn != 0 {
			w.violate(Outlives, "a replay lands attempt %v, whose incarnation will be given out again", id)
		}
		return id.Origin > c.view.Issued
	})
	for _, write := range w.clients.writes {
		write.after = min(write.after, write.table.kept)
	}
	for _, h := range running {
		w.start(h, h.name)
	}
}

// replayFrom puts all tables back before it replays any, since a Kafka producer's batches may be in several.
func (w *world) replayFrom(revision int64, epoch table.Epoch) {
	c := &w.catalog
	told, again := map[*history][]table.Record{}, map[*history][]table.Version{}
	for _, t := range c.tables {
		told[t] = slices.Clone(t.records[:w.readable(t)])
		s := w.asOf(t, revision)
		s.Epoch = epoch
		t.convoys = slices.DeleteFunc(t.convoys, func(c table.Convoy) bool { return w.store.objects[c.Object].deleted })
		again[t] = w.replay(t, &s, revision) // The model's manifests take their names from the versions, and a real one would not forget them.
		c.forget(t, &s)
	}
	for _, t := range c.tables {
		c.landReplayed(t, again[t])
		for i := range told[t] {
			if i >= len(t.records) || !sameVersion(&told[t][i], &t.records[i]) {
				w.violate(Outlives, "a client may have been told of version %d of %s, which a replay from revision %d has not made again", i+1, t.name, revision)
			}
		}
	}
	for _, p := range w.clients.producers {
		p.checkAcknowledged()
	}
}

func (c *catalog) forgetMembers(then snapshot) {
	c.counts[ForgottenJoins] += int(c.view.Issued - then.view.Issued)
	c.counts[ForgottenEpochs] += int(c.epoch - then.epoch)
	c.view, c.epoch, c.hostOf = then.view, then.epoch, c.hostOf[:then.view.Issued+1]
	c.raises = slices.DeleteFunc(c.raises, func(r snapshot) bool { return r.view.ID > then.view.ID })
	clear(c.records)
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

// forget puts a table back to a snapshot. Its versions since then must remove no rows.
func (c *catalog) forget(t *history, s *table.Snapshot) {
	n := s.Head.Version
	for _, r := range t.records[n:] {
		for _, w := range r.Writes {
			attempt := c.clients.attempts[w.Attempt]
			if attempt.write.landed, attempt.landedIn = nil, 0; attempt.write.batch != nil {
				attempt.write.batch.onForgotten(t)
			}
			if delete(t.landings, w.Name); w.Name.Kind == table.ByStream {
				t.ends[w.Name.End()] = slices.DeleteFunc(t.ends[w.Name.End()], func(l table.Landing) bool { return l.Version > n })
			}
		}
		if c.counts[Forgotten]++; r.Kind.Alters() {
			c.counts[ForgottenAlterations]++
		}
	}
	t.head, t.root, t.records, t.roots, t.kept = s.Head, s.Root, slices.Clone(t.records[:n]), t.roots[:n], n
	c.stamps.ofTable[t.id] = c.stamps.ofTable[t.id][:n]
	c.restoreLists(t)
}

func (c *catalog) landReplayed(t *history, versions []table.Version) {
	g := t.id.Group(c.groupsIn(c.view))
	s := &table.Swap{Group: g, Parent: c.groups[g].head, Ticket: c.groups[g].head.Ticket, Versions: versions}
	if s.Ticket.Less(t.head.Ticket) { // which is of its former group
		s.Ticket = t.head.Ticket
	}
	for _, v := range versions {
		v.Record.Ticket = s.Ticket
	}
	if len(versions) > 0 {
		c.apply(table.Replayer, s)
	}
}

// landsAgainIn reports whether a replay brings back an attempt that was acknowledged. goBack checks its version.
func (t *attempt) landsAgainIn(r *table.Record) bool {
	return t.outcome == commit.Landed && r.Node == table.Replayer
}
