package catalog_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// stampedTable has had one checkpoint, and one append after it. The store has the stamp of those, and of nothing later.
type stampedTable struct {
	*changer
	tails   *catalog.Tails
	stamped atomic.Int64
}

func newStampedTable(t *testing.T) *stampedTable {
	s := new(stampedTable)
	s.changer, s.tails = withReader(t, catalog.Config{BeforeShowing: func(ctx context.Context, revision int64) error {
		for ; revision > s.stamped.Load(); time.Sleep(time.Millisecond) {
			if err := errors.Join(ctx.Err(), t.Context().Err()); err != nil {
				return err
			}
		}
		return nil
	}})
	one := &s.tables[0]
	s.land(one, anAppend)
	s.land(one, checkpointOf(one))
	s.land(one, anAppend)
	s.stamped.Store(s.Revision())
	s.anchor = s.Revision()
	_, err := s.tails.Read(catalog.Showing(t.Context()), "t0", 0)
	must(t, err)
	return s
}

// waits reports whether a read does not end while the store lacks a stamp.
func (s *stampedTable) waits(read func(context.Context, string, uint64) (table.Snapshot, error)) bool {
	ctx, cancel := context.WithTimeout(catalog.Showing(s.t.Context()), 300*time.Millisecond)
	defer cancel()
	_, err := read(ctx, "t0", 0)
	return err != nil
}

func TestAReaderGetsTheEarlierRootUntilAForeseenCheckpointIsStamped(t *testing.T) {
	s := newStampedTable(t)
	one, ctx := &s.tables[0], catalog.Showing(t.Context())
	earlier := one.Root
	s.land(one, checkpointOf(one))
	s.land(one, anAppend)
	got, err := s.tails.ReadPromptly(ctx, "t0", 0)
	if must(t, err); got.Head != one.Head || got.Root.Manifest != earlier.Manifest || uint64(len(got.Tail)) != one.Head.Version-earlier.Through {
		t.Fatalf("it got version %d, the manifest %q and %d records", got.Head.Version, got.Root.Manifest, len(got.Tail))
	}
	if !s.waits(s.tails.Read) {
		t.Error("the new root was shown without its stamp")
	}
	for s.stamped.Store(s.Revision()); got.Root.Manifest != one.Root.Manifest; {
		got, err = s.tails.ReadPromptly(ctx, "t0", 0)
		must(t, err)
	}
}

func TestAnEarlierRootHidesNoChangeAndShowsNoneWithoutItsStamp(t *testing.T) {
	for name, change := range map[string]func(*stampedTable, *table.Snapshot){
		"a checkpoint that is an anchor": func(s *stampedTable, one *table.Snapshot) {
			s.anchor = 0
			s.land(one, checkpointOf(one))
		},
		"an append that is an anchor": func(s *stampedTable, one *table.Snapshot) {
			s.land(one, checkpointOf(one))
			s.anchor = 0
			s.land(one, anAppend)
		},
		"an anchor that is not stamped": func(s *stampedTable, one *table.Snapshot) {
			s.land(one, anAppend)
			s.anchor = s.Revision()
			s.land(one, checkpointOf(one))
		},
		"a new column": func(s *stampedTable, one *table.Snapshot) {
			s.land(one, checkpointOf(one))
			s.land(one, table.Change{Kind: table.AddColumn, Column: table.Column{Name: "more", Type: schema[0].Type}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStampedTable(t)
			if change(s, &s.tables[0]); !s.waits(s.tails.ReadPromptly) {
				t.Error("it was shown without its stamp")
			}
		})
	}
}
