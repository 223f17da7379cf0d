package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

func openWithWidestRoot(t *testing.T) (*Client, table.Root) {
	etcd := etcdtest.Start(t)
	c, err := Open(Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	columns := make(table.Schema, table.MaxColumns)
	for i := range columns {
		columns[i] = table.Column{Name: fmt.Sprintf("c%0*d", table.MaxColumnNameSize-1, i), Type: table.Type{Primitive: table.Long}}
	}
	return c, table.NewRoot("theirs", columns)
}

func TestATokensDroppedTablesHaveOnlyAShareOfTheRoom(t *testing.T) {
	c, root := openWithWidestRoot(t)
	root.Dropped = 1
	scope := func(only string) context.Context {
		return WithScope(t.Context(), func(name string) bool { return name == only })
	}
	share := growthLimit(8<<30) / droppedShare
	var err error
	for made := int64(0); err == nil && made < 2*share; made += table.MaxColumns * table.MaxColumnNameSize {
		_, err = c.CreateRoot(scope("theirs"), root)
	}
	if !errors.Is(err, table.ErrNoRoom) {
		t.Fatalf("staging one name again and again ended with %v", err)
	}
	for _, ctx := range []context.Context{scope("other"), t.Context()} {
		if _, err := c.CreateRoot(ctx, root); err != nil {
			t.Errorf("another token got %v", err)
		}
	}
}

func TestALargeChangeComesWithEntriesInProportion(t *testing.T) {
	c, root := openWithWidestRoot(t)
	before, _ := c.measure(t.Context())
	err := c.PadLog(t.Context(), &root)
	after, _ := c.measure(t.Context())
	if entries := after.GetRaftIndex() - before.GetRaftIndex(); err != nil || entries < table.MaxColumns*table.MaxColumnNameSize/entryBytes {
		t.Errorf("%d entries, and %v", entries, err)
	}
}

func TestLimitedAdminsTogetherLeaveRoomForTheOperator(t *testing.T) {
	c, _ := openWithWidestRoot(t)
	c.room.last.Store(&pb.StatusResponse{DbSizeQuota: 8 << 30, DbSizeInUse: growthLimit(8<<30) * 4 / 5})
	if err := c.checkShare(WithScope(t.Context(), func(string) bool { return false })); !errors.Is(err, table.ErrNoRoom) {
		t.Errorf("a limited admin without dropped tables got %v", err)
	}
	if err := c.checkShare(t.Context()); err != nil {
		t.Errorf("an admin of all tables got %v", err)
	}
}
