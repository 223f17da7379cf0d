package maintain

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAMarkInHindsightSavesOnlyTheTailsThatAMarkAtThatTimeWouldHaveWaitedFor(t *testing.T) {
	const marked = 5
	foreseen := func(madeIn table.Epoch, node string) table.Record {
		return table.Record{Kind: table.Append, Anchor: 1, MadeIn: madeIn, Node: node, Writes: []table.Write{{Rows: 1}}}
	}
	checkpoint := table.Record{Kind: table.Checkpoint, MadeIn: 1, Change: table.Change{Kind: table.Checkpoint, Manifest: "m", Through: 1}}
	for name, c := range map[string]struct {
		records []table.Record
		saved   bool
	}{
		"begun later":           {[]table.Record{foreseen(marked+1, "")}, false},
		"at rest then":          {[]table.Record{foreseen(1, ""), checkpoint, foreseen(marked+1, "")}, false},
		"begun in that epoch":   {[]table.Record{foreseen(marked, ""), foreseen(marked+1, "")}, true},
		"of an earlier format":  {[]table.Record{foreseen(0, "")}, true},
		"replayed":              {[]table.Record{foreseen(marked+1, table.Replayer)}, true},
		"beside its checkpoint": {[]table.Record{foreseen(1, ""), foreseen(1, ""), checkpoint, foreseen(marked+1, "")}, true},
	} {
		cluster := newInstant(1)
		for _, r := range c.records {
			if err := cluster.land(1, r); err != nil {
				t.Fatal(err)
			}
		}
		heads, _ := cluster.Heads(t.Context(), []table.ID{1})
		err := newCollector(cluster.maintainer()).markPacks(t.Context(), newPendingMark(marked, heads), cluster.Epoch())
		if saved := cluster.puts.Load() > 0; err != nil || saved != c.saved {
			t.Errorf("%s: saved is %v (%v)", name, saved, err)
		}
	}
}
