package catalog_test

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestTheListsOfLandedObjectsAreBoundedAndFitInTheLargestSwap(t *testing.T) {
	ctx, c := t.Context(), open(t)
	var head table.GroupHead
	const view = 1
	_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: view, Format: table.FormatGuarded}})
	must(t, err)
	land := func(name string, withPart bool) int64 {
		t.Helper()
		writes := []table.Write{{File: table.File{Object: table.PackPrefix + name}}}
		if withPart {
			writes = append(writes, table.Write{Name: table.Name{Kind: table.ByPart}, File: table.File{Object: name}})
		}
		s := &table.Swap{View: view, Parent: head, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1}
		for id := range table.ID(121) { // the most that a holder drafts
			s.Versions = append(s.Versions, table.Version{Table: id + 1, Record: &table.Record{Version: 1, Kind: table.Append, Writes: writes}})
		}
		refusal, next, err := c.Swap(ctx, s)
		if head = next; err != nil || refusal != table.NotRefused {
			t.Fatal(refusal, err)
		}
		return c.SwapSeen()
	}
	skip := func() {
		head.Sequence += catalog.MaxLanded
		must(t, c.SetHead(ctx, 0, head))
	}
	expect := func(when string, want ...string) {
		t.Helper()
		last, err := c.LastSwap(ctx)
		must(t, err)
		var got []string
		for _, object := range last.Landed {
			got = append(got, object.Key)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", when, got, want)
		}
	}

	first := land("1", true)
	land("2", true)
	must(t, c.ForgetLanded(ctx, first))
	expect("after a marker", "2", "packs/2")
	skip()
	land("3", false)
	expect("after many packs", "2", "packs/3")
	skip()
	land("4", true)
	expect("after many swaps", "4", "packs/4")
}
