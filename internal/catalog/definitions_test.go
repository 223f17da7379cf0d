package catalog

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

const smallQuota = 4 << 20

// openWithTails returns a client that takes its catalog for half full, and the root of a wide table.
// The catalog has over a MiB of tails, and so many settings of 8 KiB.
func openWithTails(t *testing.T, settings int) (*Client, table.Root) {
	c, root := openWithWidestRoot(t)
	_, err := c.do(t.Context(), put(groupKey(0), number(1)), put(versionKey(1, 1), make([]byte, 1<<20)))
	for i := range settings {
		_, failed := c.do(t.Context(), put(fmt.Sprint(settingPrefix, i), make([]byte, 8<<10)))
		err = errors.Join(err, failed)
	}
	if err != nil {
		t.Fatal(err)
	}
	c.room.last.Store(&pb.StatusResponse{DbSizeQuota: smallQuota, DbSizeInUse: smallQuota / 2})
	return c, root
}

func TestOnlyDefinitionsTakeTheRoomForDefinitions(t *testing.T) {
	for settings, want := range map[int]bool{40: true, 128: false} {
		if c, _ := openWithTails(t, settings); c.definitionsFit(t.Context(), 1) != want {
			t.Errorf("with %d KiB of definitions in a room of 1 MiB, more fit: %v", 8*settings, !want)
		}
	}
}

func TestABurstOfChangesIsRefusedBesideLongTails(t *testing.T) {
	for name, change := range map[string]func(*Client, *table.Root) error{
		"columns": func(c *Client, root *table.Root) error { return c.PadLog(t.Context(), root) },
		"tables": func(c *Client, root *table.Root) error {
			_, err := c.do(t.Context(), append(putTable(1, root), putChange())...)
			return err
		},
	} {
		c, root := openWithTails(t, 0)
		before := c.definitionsFit(t.Context(), 1)
		if err := change(c, &root); err != nil || !before || c.definitionsFit(t.Context(), 1) {
			t.Errorf("%s: want room only before a large change; there was some before: %v, and the change got %v", name, before, err)
		}
	}
}

func TestACatalogThatRefusesWritesRefusesDefinitions(t *testing.T) {
	c, _ := openWithTails(t, 0)
	if c.room.last.Store(&pb.StatusResponse{DbSizeQuota: smallQuota, DbSizeInUse: smallQuota * 4 / 5}); c.definitionsFit(t.Context(), 1) {
		t.Error("definitions may take the room that is kept for checkpoints")
	}
}
