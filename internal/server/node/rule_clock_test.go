package node

import (
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func TestARulesReadingIsFoundWhereverItsRecordIs(t *testing.T) {
	const versions, archived = 500, 490
	for _, rule := range []uint64{2, 300, 426, 427, archived, archived + 1, versions} {
		snap := table.Snapshot{ID: 1}
		for v := uint64(1); v <= versions; v++ {
			r := table.Record{Kind: table.Append, Epoch: table.Epoch(v), Time: int64(v), Writes: []table.Write{{Name: table.Name{Kind: table.ByProducer, Key: "depot", Sequence: v}}}}
			if v == 1 || v == rule {
				r.Kind, r.Change.Kind = table.SetRetention, table.SetRetention
			}
			r.Follow(snap.Head)
			snap.Head, snap.Tail = r.Head(), append(snap.Tail, r)
		}
		a, m := archive.New(&store.Memory{}), &archive.Manifest{}
		m.Extend(&snap, archived, nil, archive.NewAddition(snap.Tail[:archived]))
		key, err := a.Save(t.Context(), m, func() string { return table.NewObjectKey(1, "manifests", 1, "manifest") })
		if err != nil {
			t.Fatal(err)
		}
		snap.Root.Manifest, snap.Root.Through, snap.Tail = key, archived, snap.Tail[archived:]
		got, err := readingAtRule(t.Context(), a, &snap, table.ExpiryClock{Rules: 2, Epoch: 999, Time: 999})
		if want := (table.ExpiryClock{Rules: 2, Epoch: table.Epoch(rule), Time: int64(rule)}); err != nil || got != want {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}
