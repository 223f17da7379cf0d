package maintain

import (
	"context"
	"maps"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// forgetful is a catalog that has forgotten all notes of names but one, and can't read any history.
type forgetful struct{ Catalog }

func (forgetful) Releases(context.Context, table.ID) ([]catalog.Release, error) {
	return []catalog.Release{{Name: "noted", Epoch: 2}}, nil
}

func (forgetful) HasAllReleases(context.Context) (bool, error) { return false, nil }

func (forgetful) ReadID(context.Context, table.ID, uint64) (table.Snapshot, error) {
	return table.Snapshot{}, catalog.ErrUnreadable
}

func TestAnErasedTablesNoteHasAllItsNamesOrSaysThatItMayNot(t *testing.T) {
	const generation = 3
	for until, want := range map[uint64]table.FormerNames{
		generation: {"kept": 1, "noted": 2, "last": 3},
		1:          {"kept": 1, "noted": 2, "last": 3, table.UnknownNames: 3},
	} {
		ctx, objects := t.Context(), &store.Memory{}
		c := &collector{Maintainer: New(Config{Catalog: forgetful{}, Store: objects, Archive: archive.New(objects)})}
		dropped := &table.Snapshot{ID: 1, Root: table.Root{Name: "last", Dropped: 3, Generation: generation}}
		if err := c.Archive.SaveFormerNames(ctx, 1, table.FormerNames{"kept": 1}, until); err != nil {
			t.Fatal(err)
		}
		for try := range 2 { // The second follows an erasure that was cut short.
			if err := c.noteErased(ctx, dropped); err != nil {
				t.Fatal(err)
			}
			note, err := objects.Get(ctx, table.ErasedKey(1), 0, -1)
			if got, _ := table.ParseFormerNames(note); !maps.Equal(got, want) {
				t.Errorf("with names until generation %d, try %d noted %v: %v", until, try, got, err)
			}
			if err := objects.Delete(ctx, []string{table.FormerNamesKey(1)}); err != nil {
				t.Fatal(err)
			}
		}
	}
}
