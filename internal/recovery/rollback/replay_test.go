package rollback_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

func TestAReplayThatHasStoppedBarsAllNodesUntilAnotherHasEndedIt(t *testing.T) {
	t.Parallel()
	const writes = 150 // more than one swap takes
	f, ctx := newForgetful(t), t.Context()
	c := f.start().Catalog
	id, err := c.CreateRoot(ctx, table.NewRoot("default.scans", table.Schema{{Name: "parcel", Type: table.Type{Primitive: table.String}}}))
	must(t, err)
	lander(t, c)(appendOf())
	var convoys []table.Convoy
	for n := range uint64(writes) {
		e := commit.Entry{Change: table.Change{Kind: table.Append}, Write: table.Write{Name: table.Name{Kind: table.ByKey, Key: strconv.FormatUint(n, 10)}, Rows: 1}}
		cursor := table.Cursor{Lane: table.Lane{Revision: 1}, Convoy: n + 1}
		convoys = append(convoys, table.Convoy{Table: id, Cursor: cursor, Entries: [][]byte{e.Describe(1)}, Offsets: []int64{0}})
	}
	must(t, f.bucket.Put(ctx, table.PackPrefix+table.Position{Epoch: 1, Revision: 1}.String()+"-a", table.MarshalIndex(convoys)))

	standing, err := c.Standing(ctx)
	must(t, err)
	if claimed, err := c.ClaimReplay(ctx, standing, catalog.ReplayClaim{By: 2}); !claimed {
		t.Fatal(err)
	}
	soon, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	if s, err := f.client().ReadID(soon, id, 0); err == nil {
		t.Errorf("a node reads version %d meanwhile", s.Head.Version)
	}

	c = f.start().Catalog
	s, err := c.ReadID(ctx, id, 0)
	must(t, err)
	view, err := c.View(ctx)
	must(t, err)
	if s.Head.Version != 1+writes || s.Head.Ticket.Incarnation != view.Issued || len(view.Members) > 0 {
		t.Errorf("the table's head is %+v, in the view %+v", s.Head, view)
	}
}
