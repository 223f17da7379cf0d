package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/replay"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// A catalog that passes every comparison may still lack foreseen versions (table/lane.go) that clients were told of. The store
// then looks just as if the nodes had crashed before their swaps. So whoever begins a history first lands every convoy that could have been one.
//
// If there are any, it claims the turns of all groups, under a new incarnation. The claim and its acknowledgments go through the catalog,
// which refuses all other work until the replay has ended. Members that do not acknowledge are fenced. Any node takes over a replay that has stopped.

const (
	// A member meets the claim with its next heartbeat, and has ackPatience to acknowledge it, and the time of ackWrites writes to the catalog.
	ackPatience, ackWrites = time.Second, 6
	// replayPatience is how long a replay may make no progress before another node takes it over.
	// It doubles each time that it runs out, so that on a slow catalog some replay ends.
	replayPatience = ackPatience + 1500*time.Millisecond
	replayPoll     = 25 * time.Millisecond
	tablesAtOnce   = 64
	// A replay's swap stays well within etcd's limits.
	replayVersions, replayWrites = 60, 1024
)

var (
	errOvertaken  = errors.New("another node has begun to replay the packs")
	errUnfinished = errors.New("its replay of the packs has failed")
)

// plan is the versions that a replay has to add. They have no ticket yet.
type plan struct {
	groups   int
	epoch    table.Epoch // the oldest that is open
	from     int64       // as in catalog.ReplayClaim
	restarts int64       // of the store, before it was read
	versions map[table.ID][]table.Version
	withheld map[table.ID]unreplayed          // see damage.go
	heads    [table.MaxGroups]table.GroupHead // that those follow
	doubts   doubts
	began    time.Time
	err      error
}

func (p *plan) isEmpty() bool { return len(p.versions)+len(p.withheld) == 0 }

// recover begins a history, and returns once that or another node's has all that the packs can give it.
func (g *Guard) recover(ctx context.Context, before catalog.Standing) error {
	if !before.HasLanes {
		return g.Catalog.BeginHistory(ctx, before)
	}
	ctx, cancel := context.WithCancel(catalog.EvenIfHeld(ctx))
	defer cancel()
	var planned chan plan
	turn := planningTurn{catalog: g.Catalog, standing: before, node: g.Address, reads: &watchedStore{Store: g.Store}}
	for {
		// On a busy cluster this returns at once, and when all nodes start together only the first has to read the packs.
		if done, err := g.awaitOthers(ctx, before); done || err != nil {
			return err
		}
		if planned != nil {
			turn.renew(ctx)
		} else if turn.take(ctx) {
			planned = make(chan plan, 1)
			go func() { planned <- g.plan(ctx, before, turn.reads) }()
		}
		select {
		case <-time.After(replayPoll):
		case p := <-planned:
			if isVerdict(p.err) { // It counts only if no other node has moved the catalog meanwhile.
				if done, err := g.awaitOthers(ctx, before); done || err != nil {
					return err
				}
			}
			if err := cmp.Or(p.err, ctx.Err()); err != nil {
				return err
			}
			if err := g.carryOut(ctx, before, p); err != nil {
				return err
			}
		}
	}
}

// awaitOthers reports whether the catalog has moved and no replay is under way, so that nothing is left to do. It waits for a
// replay that makes progress. One that has stopped, and is the same as before, it leaves to the caller.
func (g *Guard) awaitOthers(ctx context.Context, before catalog.Standing) (done bool, _ error) {
	var progress int64
	for since := time.Now(); ; time.Sleep(replayPoll) {
		now, err := g.Catalog.Recovery(ctx, before)
		switch {
		case err != nil:
			return false, err
		case now.Claim.By == 0:
			g.stoppedReplays = 0
			return now.Moved, nil
		case now.Claim == g.ownClaim && now.Moved:
			return false, errUnfinished
		case now.Claim == g.ownClaim, now.Progress == g.stoppedAt && !now.Moved:
			return false, nil
		}
		if !slices.Contains(now.Acknowledged, g.self()) {
			g.acknowledge(ctx, now.Claim)
		}
		switch {
		case now.Progress != progress:
			progress, since = now.Progress, time.Now()
		case time.Since(since) >= replayPatience<<g.stoppedReplays:
			if g.stoppedReplays, g.stoppedAt = g.stoppedReplays+1, progress; now.Moved {
				return false, errOvertaken // and has stopped, so the comparison starts again
			}
			return false, nil
		}
	}
}

// acknowledge ignores a failure, which the next round makes up for.
func (g *Guard) acknowledge(ctx context.Context, claim catalog.ReplayClaim) {
	if self := g.self(); self != 0 && claim.By != 0 {
		_ = g.Catalog.AcknowledgeReplay(ctx, claim, self)
	}
}

func (g *Guard) self() table.Incarnation {
	if g.Self == nil {
		return 0
	}
	return g.Self()
}

// plan reads the catalog in many calls. They count only if it then still stands where it did before them.
func (g *Guard) plan(ctx context.Context, before catalog.Standing, reads *watchedStore) (p plan) {
	p = plan{began: time.Now(), restarts: g.Catalog.StoreRestart().Count, versions: map[table.ID][]table.Version{}, withheld: map[table.ID]unreplayed{}}
	last, err := g.Catalog.LastSwap(ctx)
	if p.groups, p.err = g.Catalog.Groups(ctx); err != nil || p.err != nil || last.Revision == 0 {
		return plan{err: cmp.Or(err, p.err)}
	}
	view, err := g.Catalog.View(ctx)
	if err != nil {
		return plan{err: err}
	}
	p.groups, p.epoch = cmp.Or(view.Groups, p.groups, table.DefaultGroups), last.Epoch+1-min(last.Epoch+1, table.OpenEpochs)
	if p.from = max(before.LastSwap-table.ReplayReach(p.groups), 0); before.Claim.By != 0 {
		p.from = before.Claim.From
	}
	found, err := replay.Find(ctx, reads, table.Position{Epoch: p.epoch, Revision: p.from})
	if err == nil {
		p.doubts, err = g.doubtsAbout(ctx, found.Damaged, before, last)
	}
	if err == nil {
		err = g.planTables(ctx, reads, found.Convoys, last.Epoch, &p)
	}
	for group := range table.Group(p.groups) {
		if err == nil && !p.isEmpty() {
			var loaded table.GroupSnapshot
			loaded, err = g.Catalog.Load(ctx, group, nil, false)
			p.heads[group] = loaded.Head
			reads.note(err)
		}
	}
	if err == nil && last.PackStores {
		err = replay.Secure(ctx, reads, table.RecordsOf(slices.Concat(slices.Collect(maps.Values(p.versions))...)))
	}
	p.err = err
	return p
}

func (g *Guard) planTables(ctx context.Context, reads *watchedStore, convoys map[table.ID][]table.Convoy, epoch table.Epoch, p *plan) error {
	heads, err := g.Catalog.HeadRecords(ctx, slices.AppendSeq(slices.Collect(maps.Keys(convoys)), maps.Keys(p.doubts.damaged)))
	if err != nil {
		return err
	}
	var mu sync.Mutex
	archived := cmp.Or(g.Archive, archive.New(g.Store))
	tables, ctx := errgroup.WithContext(ctx)
	tables.SetLimit(tablesAtOnce)
	for id, head := range heads {
		tables.Go(func() error {
			next, err := replay.Next(ctx, archived, &head, epoch, convoys[id])
			var versions []table.Version
			if err == nil {
				versions, err = g.planTable(ctx, reads, archived, id, &head, next)
			}
			reads.note(err)
			mu.Lock()
			defer mu.Unlock()
			if len(versions) > 0 {
				p.versions[id] = versions
			}
			if err != nil && !errors.Is(err, catalog.ErrUnreadable) && !archive.IsDamage(err) {
				return err
			}
			if cause := p.doubts.cause(id, &head, next, convoys[id], err); cause != nil {
				p.withheld[id] = unreplayed{head.Version + uint64(len(versions)) + 1, epoch, cause}
			}
			return nil
		})
	}
	return tables.Wait()
}

func (g *Guard) planTable(ctx context.Context, reads *watchedStore, a *archive.Archive, id table.ID, head *table.Record, next []table.Convoy) ([]table.Version, error) {
	mayBeDamaged := head.Kind == 0
	if len(next) == 0 && !mayBeDamaged {
		return nil, nil
	}
	t, err := g.Catalog.ReadID(ctx, id, 0)
	if err != nil {
		return nil, err
	}
	if mayBeDamaged && t.Head.Version > 0 {
		return nil, fmt.Errorf("the catalog has given two different heads of table %d", id)
	}
	return replay.Versions(ctx, reads, a, commit.Replay{Table: &t, Convoys: next})
}

// carryOut does nothing if the catalog has moved.
func (g *Guard) carryOut(ctx context.Context, before catalog.Standing, p plan) error {
	if p.isEmpty() {
		return g.Catalog.BeginHistory(ctx, before)
	}
	reading := time.Since(p.began)
	view, err := g.Catalog.View(ctx)
	if err != nil {
		return err
	}
	// A node that wakes to find itself evicted has probably been alone in losing touch. Any member's marker shows that, and a starting node has asked for one already.
	if _, isMember := view.Find(g.self()); g.admitted && !isMember && len(view.Members) > 0 && before.Claim.By == 0 {
		if _, err := g.awaitFreshMarker(ctx, view.Members); err != nil {
			return g.unfinished(err)
		}
	}
	claim := catalog.ReplayClaim{By: view.Issued + 1, From: p.from}
	switch claimed, err := g.Catalog.ClaimReplay(ctx, before, claim); {
	case err != nil:
		return g.unfinished(err)
	case !claimed:
		return nil
	}
	g.ownClaim = claim
	if view, err = g.awaitTurns(ctx, before, claim, view); err != nil {
		return g.unfinished(err)
	}
	var groups errgroup.Group
	for group := range table.Group(p.groups) {
		groups.Go(func() error {
			return g.swapAll(ctx, p, table.Swap{Group: group, View: view.ID, Oldest: p.epoch, Ticket: table.Ticket{Incarnation: claim.By}})
		})
	}
	if err := groups.Wait(); err != nil {
		return g.unfinished(err)
	}
	if err := g.withhold(ctx, claim, p.withheld); err != nil {
		return g.unfinished(err)
	}
	if ended, err := g.Catalog.EndReplay(ctx, claim); !ended {
		return g.unfinished(cmp.Or(err, errOvertaken))
	}
	g.Log.Info("replayed the writes that the last packs had and the catalog did not",
		"tables", len(p.versions), "reading", reading.Round(time.Millisecond), "total", time.Since(p.began).Round(time.Millisecond))
	return nil
}

// unfinished hides what kind of error has ended a replay, since none of them lets a node go on.
func (g *Guard) unfinished(err error) error {
	if catalog.IsFull(err) && g.MakeRoom != nil {
		g.MakeRoom()
	}
	return fmt.Errorf("replaying the last packs: %s", err.Error())
}

// awaitTurns takes the claim's incarnation, and returns a view in which every member has acknowledged it.
func (g *Guard) awaitTurns(ctx context.Context, before catalog.Standing, claim catalog.ReplayClaim, view member.View) (member.View, error) {
	view, sent := view.Issuing(), time.Now()
	if issued, err := g.Catalog.ProposeForReplay(ctx, claim, view); !issued {
		return view, cmp.Or(err, errOvertaken)
	}
	patience := ackPatience
	if g.self() == 0 { // A starting node has waited for the members' marker already, and they have made none.
		patience /= 4
	}
	// No one answers for a member whose address another process has.
	members := slices.DeleteFunc(slices.Clone(view.Members), func(m member.Member) bool { return m.Address == g.Address })
	for end := time.Now().Add(patience + ackWrites*time.Since(sent)); ; time.Sleep(replayPoll) {
		now, err := g.Catalog.Recovery(ctx, before)
		if err != nil || now.Claim != claim {
			return view, cmp.Or(err, errOvertaken)
		}
		silent := slices.DeleteFunc(view.Incarnations(), func(m table.Incarnation) bool { return m == g.self() || slices.Contains(now.Acknowledged, m) })
		if len(silent) == 0 {
			return view, nil
		}
		if allEnded := !g.admitted && g.Ended != nil && g.Ended(members); !allEnded && time.Now().Before(end) {
			continue
		}
		next := view.WithoutSilent(silent, g.Address)
		if fenced, err := g.Catalog.ProposeForReplay(ctx, claim, next); !fenced {
			return view, cmp.Or(err, errOvertaken)
		}
		return next, nil
	}
}

// swapAll lands one group's part of a plan. s has the group, the view, the epoch and the ticket's incarnation.
func (g *Guard) swapAll(ctx context.Context, p plan, s table.Swap) error {
	loaded, err := g.Catalog.Load(ctx, s.Group, nil, false)
	if err != nil {
		return err
	}
	s.Parent, s.Lane, s.StoreRestarts = p.heads[s.Group], loaded.Lane, p.restarts
	for _, head := range p.heads { // A table's last ticket may be of its former group.
		s.Ticket.Counter = max(s.Ticket.Counter, head.Ticket.Counter+1)
	}
	var versions []table.Version
	for id, some := range p.versions {
		if id.Group(p.groups) == s.Group {
			versions = append(versions, some...)
		}
	}
	// Holders drop their copies of a withheld table only if its group's head moves.
	mustMove := slices.ContainsFunc(slices.Collect(maps.Keys(p.withheld)), func(id table.ID) bool { return id.Group(p.groups) == s.Group })
	for ; len(versions) > 0 || mustMove; mustMove = false {
		s.Versions = nil
		for writes := 0; len(versions) > 0 && len(s.Versions) < replayVersions && writes < replayWrites; versions = versions[1:] {
			r := versions[0].Record
			r.Ticket, s.Versions, writes = s.Ticket, append(s.Versions, versions[0]), writes+len(r.Writes)
		}
		refusal, head, err := g.Catalog.Swap(ctx, &s)
		if err != nil || refusal != table.NotRefused {
			return cmp.Or(err, fmt.Errorf("a swap was refused: %s", refusal))
		}
		s.Parent = head
	}
	return nil
}
