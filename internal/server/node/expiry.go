package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// loneEpochs is for how long a node that has had peers waits for their clocks, before it counts as a cluster of one. It is half an hour.
const loneEpochs = 60

// These are for table.ExpiryClock.
var processName, processBegan = 1 + rand.Int64N(math.MaxInt64), time.Now()

// expire applies a table's retention rule. No single clock may decide what is too old.
func (n *Node) expire(ctx context.Context, tableName string, now time.Time) (bool, error) {
	if table.IsManaged(tableName) { // A node may have died between changing the topic's settings and this rule.
		if err := n.topics.FollowSettings(ctx, "", tableName); err != nil {
			return false, err
		}
	}
	epoch := n.writes.Epoch()
	agreed, voters, err := n.monitor.AgreedClock(ctx)
	if err != nil {
		return false, err
	}
	uptime := time.Since(processBegan)
	if view := n.writes.Status().View; voters <= 1 && n.solitude.awaitsPeers(&view, n.me.Name, now, loneEpochs*n.maintainer.EpochLength) {
		return false, maintain.ErrAlone
	}
	// This node's own clock is left out here, or one that is behind would make the next owner's look like a jump.
	clusters := expiryTime(agreed, agreed, n.bucket.Clock(), voters)
	ahead, err := n.checkNoJump(ctx, tableName, table.ExpiryClock{Epoch: epoch, Time: clusters.UnixMicro(), Process: processName, Uptime: uptime})
	if err != nil {
		return false, err
	}
	expired, err := n.remover.Expire(ctx, tableName, expiryTime(now, clusters.Add(-ahead), time.Time{}, voters))
	return expired, cmp.Or(err, checkNoTie(now, agreed, n.bucket.Clock(), voters))
}

// maxTie is for how long a tie between clocks may hold expiry back in silence.
const maxTie = time.Hour

// checkNoTie fails if the clocks of half of the members are far behind both this node's and the store's. The store's
// does not break that tie, since it may run on this machine and share its error.
func checkNoTie(own, agreed, stores time.Time, voters int) error {
	behind := min(own.Round(0).Sub(agreed), stores.Sub(agreed))
	if voters%2 != 0 || behind <= maxTie {
		return nil
	}
	return fmt.Errorf("rows expire %v late by the clocks of this node and the store, because half of the members' clocks say otherwise. Set the clocks right",
		behind.Round(time.Minute))
}

// expiring returns what an expiry stores for Kafka's consumers. Damage must not stop retention, so it then stores nothing.
func (n *Node) expiring(ctx context.Context, tableName string, found *scan.Found) (expired *table.Expired, err error) {
	expired, err = n.logs.Expiring(ctx, tableName, found)
	if archive.IsDamage(err) {
		expired, err = nil, nil
	}
	return expired, err
}

// checkNoJump fails while a table's expiry is held: see table.ExpiryClock. Otherwise it returns how far ahead the clocks may be.
// They were read in the reading's epoch, or after it.
func (n *Node) checkNoJump(ctx context.Context, tableName string, reading table.ExpiryClock) (ahead time.Duration, _ error) {
	snap, err := n.catalog.Read(ctx, tableName, catalog.NoTail)
	if err != nil || snap.Root.Retention.IsZero() {
		return 0, err
	}
	key := table.ExpiryClockSetting(snap.ID)
	stored, err := n.catalog.Setting(ctx, key)
	if err != nil {
		return 0, err
	}
	reading.Rules = snap.Root.Rules
	trusted, ok := table.ParseExpiryClock(stored, &snap.Root)
	if !ok {
		if trusted, err = n.clockOfRule(ctx, snap.ID, reading); err != nil {
			return 0, err
		}
	}
	length := n.maintainer.EpochLength
	// Format 3 did not store the length of its epochs. If they counted for nothing, every upgrade would look like a stop.
	least := n.catalog.Calendar().Guessed(length).Lasted(trusted.Epoch, snap.Epoch, length)
	epochs := int64(least/length) + 1
	most := time.Duration(epochs) * n.maintainer.LongestEpoch(length)
	next, ahead := trusted.Then(reading, least, most, snap.Root.Retention.Keep)
	if !ok || next != trusted {
		if swapped, err := n.catalog.SwapSetting(ctx, key, stored, next.Setting()); !swapped {
			return 0, cmp.Or(err, table.ErrSuperseded)
		}
	}
	if next.Held {
		return 0, fmt.Errorf("no rows of %s expire, because the clocks have jumped or the cluster was stopped. They said %s, and about %v of running later they say %s. "+
			"If that is the right time, set the rule again with `turntable retain`",
			tableName, time.UnixMicro(next.Time).UTC().Format(time.RFC3339), least, time.UnixMicro(reading.Time).UTC().Format(time.RFC3339))
	}
	return ahead, nil
}

// clockOfRule returns the reading by which to judge the first look under a rule. That is the one in the rule's own
// record, since the clocks may have jumped even before that look.
func (n *Node) clockOfRule(ctx context.Context, id table.ID, reading table.ExpiryClock) (table.ExpiryClock, error) {
	snap, err := n.catalog.ReadID(ctx, id, 0)
	if err != nil {
		return reading, err
	}
	return readingAtRule(ctx, n.archive, &snap, reading)
}

// ruleVersions is how far back a history is searched for a rule's record.
const ruleVersions = 1 << 20

// readingAtRule sets a reading back to the record that set a table's rule. If that is out of reach, the oldest that was read stands in for it.
func readingAtRule(ctx context.Context, a *archive.Archive, snap *table.Snapshot, reading table.ExpiryClock) (table.ExpiryClock, error) {
	search := func(after, through uint64) (found bool, _ error) {
		for r, err := range a.History(ctx, *snap, after) {
			if err != nil || r.Version > through {
				return found, err
			}
			isRule := r.Kind == table.SetRetention && r.Node != table.Restorer
			if found = found || isRule; isRule || r.Version == after+1 {
				reading = table.ExpiryClock{Rules: reading.Rules, Epoch: r.Epoch, Time: r.Time}
			}
		}
		return found, nil
	}
	end := snap.Root.Through
	found, err := search(end, snap.Head.Version)
	if found || err != nil {
		return reading, err
	}
	m, err := a.Manifest(ctx, snap.Root)
	for count := uint64(64); err == nil && !found && end > m.Trimmed && count < ruleVersions; count *= 2 {
		after := max(end-min(end, count), m.Trimmed)
		found, err = search(after, end)
		end = after
	}
	if archive.IsDamage(err) { // which must not stop retention
		err = nil
	}
	return reading, err
}

// clusterClock is maintain.Config.Clock.
func (n *Node) clusterClock(ctx context.Context) time.Time {
	agreed, voters, err := n.monitor.AgreedClock(ctx)
	if err != nil {
		return time.Time{}
	}
	return expiryTime(agreed, agreed, n.bucket.Clock(), voters)
}

// solitude is the last view in which only the node's own clock had a vote, and since when.
type solitude struct {
	mu    sync.Mutex
	view  uint64
	since time.Time
}

// awaitsPeers notes such a vote, and reports whether it must not count yet. The store's clock is no
// second opinion if it runs on the same machine. The wait goes by the monotonic clock, which no step moves.
func (s *solitude) awaitsPeers(view *member.View, name string, now time.Time, wait time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since.IsZero() || s.view != view.ID {
		s.view, s.since = view.ID, now
	}
	return len(view.Members) != 1 || maintain.HasLostPeers(view, name) && now.Sub(s.since) < wait
}

// expiryTime returns the earliest of the times that count. A node alone is its own majority, as when
// the others are down. So the store's clock must then agree too, unless the store does not tell the time.
func expiryTime(own, agreed, stores time.Time, voters int) time.Time {
	now := own.Round(0) // or else monotonic readings would be compared
	if agreed.Before(now) {
		now = agreed
	}
	if voters <= 1 && !stores.IsZero() && stores.Before(now) {
		now = stores
	}
	return now
}

// receivedAt is the time of a reject, by which it expires. One clock that is behind must not make it old from the start.
func (n *Node) receivedAt() time.Time { return later(time.Now(), n.bucket.Clock()) }

func later(own, stores time.Time) time.Time {
	if stores.After(own) {
		return stores
	}
	return own
}
