package archive

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func emptyHeap(bool) int64 { return 0 }

func TestIDsAreRefusedWhileTheHeapAndOtherWorkLeaveNoRoom(t *testing.T) {
	const mib = 1 << 20
	var live, garbage int64
	room := NewIDRoom(1024*mib, func(collect bool) int64 {
		if collect {
			garbage = 0
		}
		return live + garbage
	})
	fits := func(stored int64) bool {
		release, err := room.Take(t.Context(), stored)
		if err == nil {
			release()
		} else if !errors.Is(err, table.ErrUnavailable) {
			t.Fatal(err)
		}
		return err == nil
	}
	if live, garbage = 400*mib, 500*mib; !fits(200 * mib) {
		t.Error("garbage has kept ids out")
	}
	if live = 890 * mib; fits(200*mib) || fits(4*mib) || !fits(mib/4) {
		t.Error("with a full heap, just the smallest lists should be fetched")
	}
	live = 880 * mib
	release := must(room.Take(t.Context(), 6*mib))
	if fits(6 * mib) {
		t.Error("two fetches have been promised the same room")
	}
	if release(); !fits(6 * mib) {
		t.Error("the room has not come back")
	}
}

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
		node.IDRoom = NewIDRoom(memory, emptyHeap)
		if _, err := node.RemovedAt(t.Context(), f.m, 1); !errors.Is(err, want) || err != nil && f.spy.gets.Load() != before {
			t.Errorf("with %d bytes for a list of %d, it got %v after %d requests", memory, stored, err, f.spy.gets.Load()-before)
		}
	}
}

func TestLargeFetchesOfIDsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := NewIDRoom(1<<30, emptyHeap)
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

func TestCheckpointsEncodeLargeRemovalsInTurnAndWithFewCopies(t *testing.T) {
	var some table.RowSetBuilder
	for id := table.RowID(0); id < 10*smallIDs; id += 15 {
		some.Add(id)
	}
	removals := []Removal{{Kind: table.Delete, Version: 1, Rows: some.Finish()}}
	f := newFixture(t)
	f.IDRoom = NewIDRoom(64<<20, emptyHeap)
	add := func(ctx context.Context) error {
		return f.AddRemovals(ctx, new(Manifest), new(Hidden), removals, Periods{Length: 10}, newKey)
	}

	release := must(f.IDRoom.takeToEncode(t.Context(), removals))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := add(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("beside another table's, it got %v", err)
	}
	release()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must(0, add(t.Context()))
	runtime.ReadMemStats(&after)
	if copies := float64(after.TotalAlloc-before.TotalAlloc) / float64(removals[0].Rows.Size()); copies > 7.5 {
		t.Errorf("it made %.1f copies of the ids", copies)
	}
}
