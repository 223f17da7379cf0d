package archive

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestIDsThatANodeCannotHoldAreNotFetched(t *testing.T) {
	f := newFixture(t)
	var odd table.RowSetBuilder
	for id := range table.RowID(1 << 18) {
		odd.Add(2*id + 1)
	}
	removal := Removal{Kind: table.Delete, Version: 1, Rows: odd.Finish()}
	must(0, f.AddRemovals(t.Context(), f.m, new(Hidden), []Removal{removal}, Periods{Length: 10}, newKey))
	stored := f.m.Removed.Deleted[0].Size
	for memory, want := range map[int64]error{stored: table.ErrUnavailable, 4 * stored: nil} {
		node, before := New(f.spy), f.spy.gets.Load()
		node.IDRoom = NewIDRoom(memory)
		if _, err := node.RemovedAt(t.Context(), f.m, 1); !errors.Is(err, want) || err != nil && f.spy.gets.Load() != before {
			t.Errorf("with %d bytes for a list of %d, it got %v after %d requests", memory, stored, err, f.spy.gets.Load()-before)
		}
	}
}

func TestLargeFetchesOfIDsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := NewIDRoom(1 << 30)
		release := must(room.Take(t.Context(), 200<<20))
		must(room.Take(t.Context(), smallIDs))()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := room.Take(ctx, 200<<20); err == nil {
			t.Error("two ran at once")
		}
		release()
		must(room.Take(t.Context(), 200<<20))()
	})
}
