package packs_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore can take a cluster off its pack stores, and so can a move that fails to leave its note.
func TestAClusterThatHasLeftItsPackStoresNotesThat(t *testing.T) {
	former := packs.List{{Name: "a", URL: "a"}, {Name: "b", URL: "b"}, {Name: "c", URL: "c"}}
	for _, hadStores := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			main, state := &store.Memory{}, catalog.State{Cluster: "ours", Position: table.Position{Epoch: 9}}
			if hadStores {
				check(t, main.Put(t.Context(), table.PackMovesPrefix+table.Position{Epoch: 1}.String(), former.Setting()))
			}
			s := packs.New(packs.Config{Main: main, Catalog: &memoryCatalog{state: state}, Log: slog.Default()})
			check(t, s.Admit(t.Context(), state))
			life, end := context.WithTimeout(t.Context(), time.Minute)
			defer end()
			s.NoteLists(life)
			var sizes []int64
			for o := range main.List(t.Context(), table.PackMovesPrefix, "") {
				sizes = append(sizes, o.Size)
			}
			if hadStores && (len(sizes) != 2 || sizes[1] != 0) || !hadStores && sizes != nil {
				t.Errorf("with pack stores before %v, the notes have the sizes %v", hadStores, sizes)
			}
		})
	}
}
