package iceberg

import "testing"

func TestManyAlterationsDropOnlyTheOldestSnapshots(t *testing.T) {
	parent := &publication{}
	for generation := range uint64(3 * maxEarlier) {
		p := &publication{Generation: generation}
		p.inherit(parent, 1)
		if want := min(int(generation), maxEarlier); len(p.Snapshots) != want || len(p.Earlier) != want {
			t.Fatalf("generation %d inherits %d snapshots and %d schemas, and not %d", generation, len(p.Snapshots), len(p.Earlier), want)
		}
		if generation > maxEarlier && (p.Snapshots[0].GapFrom != beginningOfTime || p.Snapshots[0].Generation != generation-maxEarlier) {
			t.Fatalf("generation %d starts with %+v", generation, p.Snapshots[0])
		}
		p.Snapshots, parent = append(p.Snapshots, snapshot{Generation: generation, Base: &base{Epoch: 1}}), p
	}
}
