package kafka

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/sys/lru"
)

// To look for the twins of a snapshot's rows (framed/twins.go) takes a read for each batch, and most snapshots have none.
// One node leads all of Debezium's topics for a table. So it looks in the first batch that it gets of a snapshot, since another
// node may have had the earlier ones. It goes on looking only if it has found a twin, or has seen a second origin.

const snapshotsBytes, snapshotBytes = 1 << 20, 256

type snapshotKey struct {
	table    string
	position uint64
}

// seenSnapshot is what a node knows of one.
type seenSnapshot struct {
	firstOrigin         uint64
	searched, hasOthers atomic.Bool
}

func newSeenSnapshots() *lru.Cache[snapshotKey, *seenSnapshot] {
	return lru.New[snapshotKey, *seenSnapshot](lru.Config{Bytes: snapshotsBytes, MaxIdle: time.Hour})
}

func (p *parsing) joinTwins(events *framed.Events, from eventTable) error {
	var doubtful []*seenSnapshot
	for _, s := range events.Snapshots() {
		key := snapshotKey{from.name, s.Position}
		seen, known := p.snapshots.Get(key)
		if !known {
			seen = &seenSnapshot{firstOrigin: s.Origin}
			p.snapshots.Add(key, seen, snapshotBytes)
		}
		if seen.hasOthers.CompareAndSwap(false, s.Origin != seen.firstOrigin); seen.hasOthers.Load() || !seen.searched.Load() {
			doubtful = append(doubtful, seen)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	if !p.awaitEnds(slices.Concat(p.unansweredBatches(), p.otherTopics)) { // One that has failed will look for its twins when it comes again.
		return errBehind
	}
	found, err := events.JoinTwins(from)
	for _, seen := range doubtful {
		seen.hasOthers.CompareAndSwap(false, found)
		seen.searched.CompareAndSwap(false, err == nil)
	}
	return err
}
