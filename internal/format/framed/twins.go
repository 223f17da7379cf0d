package framed

import (
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Debezium's snapshot reads each row of a partitioned Postgres table twice, under the partition's name and under the parent's.
// The two events are *twins*. A truncate names only the partition, and nothing says which twin that is. So the later one gets the origins of both.

// Snapshots returns the table.Source.Snapshot of each of the batch's rows that has one.
func (e *Events) Snapshots() (all []table.SourceSnapshot) {
	for i := range e.events {
		if s, ok := e.snapshotOf(&e.events[i]); ok {
			all = append(all, s)
		}
	}
	return slices.Compact(all)
}

func (e *Events) snapshotOf(next *event) (table.SourceSnapshot, bool) {
	s, ok := next.source.Snapshot()
	return s, ok && next.bad == nil && !e.OnlyPlaces
}

// JoinTwins gives each row of a snapshot the origins of its twin, in the table or earlier in the batch.
func (e *Events) JoinTwins(from Table) error {
	f := &filling{Events: e, from: from, admit: func(int64) error { return nil }} // It keeps less than the batch has.
	f.chooseColumns()
	keys, wanted := make([]string, len(e.events)), map[string]members{}
	for i := range e.events {
		if _, ok := e.snapshotOf(&e.events[i]); !ok {
			continue
		} else if key := e.keyOf(e.events[i].row); key != nil {
			keys[i] = string(key.text())
			wanted[keys[i]] = key
		}
	}
	last := map[string]table.Source{}
	for some := range slices.Chunk(slices.Collect(maps.Values(wanted)), keysInRead) {
		err := f.each(Query{Where: f.where(some), Columns: f.columns[:len(f.key)+1]}, func(row members) {
			if key := string(f.pickKey(row).text()); wanted[key] != nil {
				last[key] = row.source()
			}
		})
		if err != nil {
			return err
		}
	}
	for i, key := range keys {
		if next := &e.events[i]; key != "" {
			joined := next.source.WithOriginsOf(last[key])
			next.source, last[key] = joined, joined
		}
	}
	return nil
}
