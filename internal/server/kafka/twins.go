package kafka

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// To look for the twins of a snapshot's rows (framed/twins.go) takes a read for each batch, and most snapshots have none.
// One node leads all of Debezium's topics for a table. So it need not look while a snapshot has shown it only one origin,
// if the table was empty when the first batch came. Otherwise another node may have had earlier ones.

const snapshotsBytes, snapshotBytes = 1 << 20, 256

type snapshotKey struct {
	table    string
	position uint64
}

// seenSnapshot is what a node knows of one.
type seenSnapshot struct {
	firstOrigin uint64
	// checked: the node has looked whether the table was empty. hasOthers: the snapshot may have other origins.
	checked, hasOthers atomic.Bool
}

// startedBatches are those that a request has before the one that is being started.
// Twins may be in any two of them, even of one topic, since a key's partition goes by its schema's name too.
type startedBatches struct {
	batches []*batch
	// firstPart is the first part of a snapshot that the request has shown. mixed: it has shown another too.
	firstPart table.SourceSnapshot
	mixed     bool
}

func (s *startedBatches) show(part table.SourceSnapshot) {
	s.firstPart = cmp.Or(s.firstPart, part)
	s.mixed = s.mixed || part != s.firstPart
}

// mayHaveTwins is empty while the request has rows of only one origin, so that its batches land together.
func (s *startedBatches) mayHaveTwins() []*batch {
	if !s.mixed {
		return nil
	}
	return s.batches
}

func newSeenSnapshots() *lru.Cache[snapshotKey, *seenSnapshot] {
	return lru.New[snapshotKey, *seenSnapshot](lru.Config{Bytes: snapshotsBytes, MaxIdle: time.Hour})
}

func (p *parsing) joinTwins(events *framed.Events, from eventTable) error {
	var doubtful []*seenSnapshot
	for _, s := range events.Snapshots() {
		p.started.show(s)
		key := snapshotKey{from.name, s.Position}
		seen, known := p.snapshots.Get(key)
		if !known {
			seen = &seenSnapshot{firstOrigin: s.Origin}
			p.snapshots.Add(key, seen, snapshotBytes)
		}
		if seen.hasOthers.CompareAndSwap(false, s.Origin != seen.firstOrigin); seen.hasOthers.Load() || !seen.checked.Load() {
			doubtful = append(doubtful, seen)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	if !p.awaitEnds(slices.Concat(p.unansweredBatches(), p.started.mayHaveTwins())) { // One that has failed will look for its twins when it comes again.
		return errBehind
	}
	for _, seen := range doubtful {
		if !seen.hasOthers.Load() {
			hasRows, err := from.hasRows()
			if err != nil {
				return err
			}
			seen.hasOthers.CompareAndSwap(false, hasRows)
			seen.checked.Store(true)
		}
	}
	return events.JoinTwins(from)
}

func (t eventTable) hasRows() (bool, error) {
	for b, err := range t.Read(framed.Query{Columns: []string{table.VersionColumn}}) {
		if err != nil || b.Rows > 0 {
			return true, err
		}
	}
	return false, nil
}
