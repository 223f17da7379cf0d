package catalog_test

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestASharedGenerationIsThePresentOneWhateverHasHappenedSinceTheLast(t *testing.T) {
	c, _ := withReaderOf(t, 2, catalog.Config{})
	rename := func(s *table.Snapshot, name string) {
		c.land(s, table.Change{Kind: table.RenameTable, Alteration: table.Alteration{OldName: s.Root.Name, Name: name, FreeAt: c.Revision()}})
	}
	// These keep a call in flight, which must not answer a question that came after it began.
	var others sync.WaitGroup
	done := make(chan struct{})
	defer others.Wait()
	defer close(done)
	for _, name := range []string{"t0", "t1"} {
		others.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					_, _, _ = c.Generation(t.Context(), name)
				}
			}
		})
	}
	check := func(name string) {
		want, wantErr := c.Read(t.Context(), name, catalog.NoTail)
		id, number, err := c.Generation(t.Context(), name)
		if wantErr != nil && !errors.Is(err, table.ErrNotFound) || wantErr == nil && (err != nil || id != want.ID || number != want.Root.Generation) {
			t.Fatalf("%s has the generation %d.%d and %v, but a read finds %d.%d and %v", name, id, number, err, want.ID, want.Root.Generation, wantErr)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 40 {
		switch s, other := &c.tables[step%2], &c.tables[1-step%2]; random.IntN(3) {
		case 0:
			name, others := s.Root.Name, other.Root.Name
			rename(s, "aside")
			check(name)
			rename(other, name)
			rename(s, others)
		case 1:
			c.land(s, checkpointOf(s))
		default:
			c.land(s, anAppend)
		}
		for _, name := range []string{"t0", "t1", "aside"} {
			check(name)
		}
	}
}
