package maintain

import (
	"context"
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

type withRoom struct {
	store.Store
	room int64
}

func (s withRoom) Room() int64 { return s.room }

func TestCopiesDoNotMakeTheStoreNearlyFull(t *testing.T) {
	for want := range 2 {
		s := newSortable(t)
		done, err := s.m.checkpoint(t.Context(), s.snap.ID, s.results, 0)
		s.check(err)
		s.m.planSorting(done)
		s.m.Store = withRoom{s.m.Store, store.NearlyFull + int64(want)*done.copies[0].files()[0].Size}
		s.m.mu.Lock()
		state := s.m.table(s.snap.ID)
		s.m.startCompactions(t.Context(), state, done)
		s.m.mu.Unlock()
		s.m.jobs.Wait()
		if got := len(state.large.compactions); got != want {
			t.Errorf("with room for %d copies, it has made %d", want, got)
		}
	}
}

// noOptional is an Indexer on a store that has only its reserve.
type noOptional struct{}

func (noOptional) Index(ctx context.Context, _ table.ID, _ func() string, _ []table.DataFile) ([]table.FilterPlace, error) {
	if store.PurposeOf(ctx) == store.Optional {
		return nil, store.ErrFull
	}
	return nil, nil
}

func TestOnlyCompactionsThatFreeSpaceMayUseTheReserve(t *testing.T) {
	for c, want := range map[*compaction]store.Purpose{{live: true}: store.Optional, {sorts: true}: store.Optional, {ofFiles: true}: ""} {
		if got := store.PurposeOf(c.withPurpose(t.Context())); got != want {
			t.Errorf("%+v has the purpose %q", c, got)
		}
	}
	m := New(Config{Indexer: noOptional{}})
	for _, erases := range []bool{false, true} {
		if err := m.compact(t.Context(), &table.Snapshot{}, &compaction{index: new(indexing), erases: erases}); errors.Is(err, store.ErrFull) == erases {
			t.Errorf("an index for which erasure waits (%v) got %v", erases, err)
		}
	}
}

func TestAFullStoreTakesNoRenewal(t *testing.T) {
	for room, want := range map[int64]bool{0: false, store.NearlyFull - 1: true} {
		s := newSortable(t)
		done, err := s.m.checkpoint(t.Context(), s.snap.ID, s.results, 0)
		s.check(err)
		done.snap.Root.Schema = table.Schema{{ID: 99, Name: "added", Type: table.Type{Primitive: table.Long}}}
		s.m.Store = withRoom{s.m.Store, room}
		s.m.Renew(s.snap.ID)
		s.m.mu.Lock()
		state := s.m.table(s.snap.ID)
		s.m.startCompactions(t.Context(), state, done)
		begun := state.large.state == running
		s.m.mu.Unlock()
		if s.m.jobs.Wait(); begun != want {
			t.Errorf("with room for %d bytes, it has begun a renewal: %v", room, begun)
		}
	}
}
