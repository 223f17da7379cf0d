package consume

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A start that is too high sends a consumer that has missed nothing to the end of its partition.
func TestAPartitionStartsAfterItsOwnLastRecordHoweverLongItWasQuiet(t *testing.T) {
	const versions, perSegment = 70_000, 5000
	rare := map[uint64]int32{3: 1, 5001: 2, 10_000: 3, 12_345: 4, 69_990: 1, 69_991: 2, 69_992: 3, 69_993: 5}
	history, head := make([]table.Record, versions+1), table.Head{}
	for i := range history {
		r := &history[i]
		r.Kind, r.Change.Kind, r.MadeIn = table.Append, table.Append, 1
		r.Writes = []table.Write{{Rows: 1, Partition: table.PartitionNumbered(rare[head.Version+1])}}
		r.Follow(head)
		head = r.Head()
	}
	objects := &store.Memory{}
	a, m := archive.New(objects), &archive.Manifest{}
	s := source{Config: &Config{Archive: a}, Snapshot: table.Snapshot{ID: 1, Head: head, Tail: history[versions:]}}
	newKey := func() string { return table.NewObjectKey(1, "index", 1, "index") }
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	save := func() {
		key, err := a.Save(t.Context(), m, newKey)
		must(err)
		s.Root, m = table.Root{Manifest: key, Through: m.Through}, m.Clone()
	}
	for some := range slices.Chunk(history[:versions], perSegment) {
		m.Extend(&table.Snapshot{ID: 1, Tail: some}, len(some), nil, archive.NewAddition(some))
		save()
	}
	merged, err := a.Compact(t.Context(), m, archive.History, 1, 3, false, newKey)
	must(err)
	m.Segments = archive.Segments{archive.History: slices.Replace(m.Segments[archive.History], 1, 3, merged)}

	endsOf := func(records []table.Record) (ends table.Ends) {
		for i := range records {
			ends.Add(&records[i], false)
		}
		return ends
	}
	for _, trimmed := range []uint64{0, 15_000, 65_000} {
		m.Removed.ExpiredAt = trimmed + 1
		m.TrimHistory()
		save()
		s.manifest, err = archive.New(objects).Manifest(t.Context(), s.Root) // as it was stored
		if must(err); s.manifest.Trimmed != trimmed {
			t.Fatalf("%d versions were trimmed, not %d", s.manifest.Trimmed, trimmed)
		}
		for _, expired := range []uint64{trimmed, trimmed + 4, min(trimmed+12_000, versions), 69_980, 69_991, versions} {
			got := s.expiredByTrimming(&history[trimmed])
			err := s.raiseEnds(t.Context(), &got, table.RowRange(table.RowID(trimmed), table.RowID(expired)))
			if want := endsOf(history[:expired]); err != nil || got.Ends != want.Positions {
				t.Errorf("with %d versions trimmed and %d expired, the starts are %v, not %v: %v", trimmed, expired, got.Ends, want.Positions, err)
			}
		}
	}
}

// This is a known issue. Partition 1 has had no record, so it ought to start at 0.
func TestTrimmedRecordsFromBeforeAnUpgradeAreExpectedToCountForEveryPartition(t *testing.T) {
	old := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 5, Name: table.Name{Kind: table.ByStream, Key: "kafka-7-0-a"}}}}
	old.Follow(table.Head{})
	next, m := table.Record{Kind: table.Checkpoint, MadeIn: 1}, &archive.Manifest{}
	next.Follow(old.Head())
	m.Extend(&table.Snapshot{ID: 1, Tail: []table.Record{old}}, 1, nil, archive.NewAddition([]table.Record{old}))
	m.Removed.ExpiredAt = next.Version
	m.TrimHistory()
	if starts := (&source{manifest: m}).expiredByTrimming(&next).Starts; starts[0] != 5 || starts[1] != 5 {
		t.Errorf("the starts are %v. If the issue is fixed, take it out of the docs", starts)
	}
}
