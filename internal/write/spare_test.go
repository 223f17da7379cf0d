package write

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The store may have restarted on a snapshot between any two of an update's uploads.
func TestAnEntryIsNotSentIfTheStoreNoLongerHasOneOfItsObjects(t *testing.T) {
	objects := []string{table.NewPartKey(1, 1), table.NewPartKey(1, 1), table.NewMarkerKey(1, 1, 1)}
	part := func(i int) table.Write {
		return table.Write{Name: table.Name{}.Part(i), File: table.File{Object: objects[i]}}
	}
	for missing := range len(objects) + 1 {
		bucket := &store.Memory{}
		for i, key := range objects {
			if i != missing && bucket.Put(t.Context(), key, nil) != nil {
				t.Fatal(key)
			}
		}
		s := Service{config: Config{Store: bucket}}
		s.status.Store(&member.Status{View: member.View{Format: table.FormatGuarded}})
		err := s.LeaveSpare(t.Context(), &table.Change{Kind: table.Update, Removal: &table.Removal{Marker: objects[2]}}, []table.Write{part(0), part(1)})
		if missing < len(objects) && !errors.Is(err, table.ErrUnavailable) || missing == len(objects) && err != nil {
			t.Errorf("without object %d: %v", missing, err)
		}
		if _, err := bucket.Get(t.Context(), table.SpareKey(objects[2]), 0, 0); err != nil {
			t.Errorf("the marker's spare: %v", err)
		}
	}
}
