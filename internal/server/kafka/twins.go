package kafka

import (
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
	// parts has the parts of snapshots that each has shown, by its index.
	parts map[int][]table.SourceSnapshot
}

// show is for the batch that is being started.
func (s *startedBatches) show(parts []table.SourceSnapshot) {
	if s.parts == nil {
		s.parts = map[int][]table.SourceSnapshot{}
	}
	s.parts[len(s.batches)] = parts
}

// mayHaveTwins leaves out those that have the same single origin as the one that is being started, so that such batches land together.
func (s *startedBatches) mayHaveTwins() (found []*batch) {
	own := s.parts[len(s.batches)]
	for i, b := range s.batches {
		if other := s.parts[i]; len(other) > 1 || len(other) == 1 && !slices.Equal(other, own) {
			found = append(found, b)
		}
	}
	return found
}

func newSeenSnapshots() *lru.Cache[snapshotKey, *seenSnapshot] {
	return lru.New[snapshotKey, *seenSnapshot](lru.Config{Bytes: snapshotsBytes, MaxIdle: time.Hour})
}

func (p *parsing) joinTwins(events *framed.Events, from eventTable) error {
	parts := events.Snapshots()
	if len(parts) == 0 {
		return nil
	}
	p.started.show(parts)
	var doubtful []*seenSnapshot
	for _, s := range parts {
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
