package catalog

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/table"
)

// The store may restart on a snapshot between an upload and its swap. So a restart is noted here before the store is checked,
// and a swap is refused unless its holder knows of the last one. A swap that lands before the note has its objects listed, and
// the check looks for them. For one that lands after it, the holder has looked for those that may be older.

// storeStartKey has the epoch in which the store's last start was noted, and that start's id. Its version counts the starts.
const storeStartKey = Prefix + "store-start"

// StoreRestart is the last that has been noted. It is zero during the store's first start.
type StoreRestart struct {
	Count int64
	Noted table.Position
}

// NoteStoreStart records the id of a start of the store, unless that is the last one noted. It works even while other calls are barred.
func (c *Client) NoteStoreStart(ctx context.Context, id string) error {
	for {
		resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{get(storeStartKey), get(epochKey)}})
		if err != nil {
			return err
		}
		starts := c.sawStoreStart(found(resp, 0))
		if noted := valueOf(resp, 0); len(noted) >= 8 && string(noted[8:]) == id {
			return nil
		}
		note := put(storeStartKey, append(number(numberAtEnd(valueOf(resp, 1))), id...))
		noting := &pb.TxnRequest{Compare: []*pb.Compare{storeStartsAtMost(starts)}, Success: []*pb.RequestOp{note}}
		if _, err := c.send(ctx, callTimeout, noting); err != nil {
			return err
		}
	}
}

func storeStartsAtMost(starts int64) *pb.Compare {
	return &pb.Compare{Key: []byte(storeStartKey), Target: pb.Compare_VERSION, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Version{Version: starts + 1}}
}

// sawStoreStart takes what a read of storeStartKey has found, and returns how many starts have been noted.
func (c *Client) sawStoreStart(kvs []*mvccpb.KeyValue) int64 {
	if len(kvs) == 0 {
		return 0
	}
	if kv := kvs[0]; kv.Version > 1 && len(kv.Value) >= 8 {
		// If answers cross, this goes back, and the next swap is refused once.
		c.storeRestart.Store(&StoreRestart{kv.Version - 1, table.Position{Epoch: table.Epoch(binary.BigEndian.Uint64(kv.Value)), Revision: kv.ModRevision}})
	}
	return kvs[0].Version
}

// StoreRestart returns the last that NoteStoreStart or a refused Swap has seen.
func (c *Client) StoreRestart() StoreRestart {
	if r := c.storeRestart.Load(); r != nil {
		return *r
	}
	return StoreRestart{}
}

// Doubts returns the objects of a swap that may have been stored before the restart. It goes by their names, which are chosen first.
func (r StoreRestart) Doubts(s *table.Swap) (keys []string) {
	if r.Count == 0 {
		return nil
	}
	packs, objects := broughtIn(s.Versions)
	slices.Sort(packs)
	for _, key := range slices.Compact(packs) {
		if named, _ := table.ParsePosition(strings.TrimPrefix(key, table.PackPrefix)); named.Revision < r.Noted.Revision {
			keys = append(keys, key)
		}
	}
	for _, key := range objects {
		if epoch, _ := table.EpochOf(key); epoch <= r.Noted.Epoch+table.LeadOf(key) {
			keys = append(keys, key)
		}
	}
	return keys
}
