package catalog

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// "The name is free" is no condition for a swap, because it can come true again after it has
// failed, and a late copy of a refused rename would then land. The condition is instead "the
// name has been free ever since revision R", which once false stays false.

// releasedKey is shared by many names, so that there are at most 256 of these keys.
func releasedKey(name string) string {
	return fmt.Sprintf("%s%02x", releasedPrefix, byte(table.Checksum([]byte(name))))
}

// FreeAt returns a revision at which no table had a canonical name, or else table.ErrExists.
func (c *Client) FreeAt(ctx context.Context, name string) (int64, error) {
	resp, err := c.do(ctx, get(namePrefix+name))
	if err != nil {
		return 0, err
	}
	if valueOf(resp, 0) != nil {
		return 0, fmt.Errorf("table %s %w", name, table.ErrExists)
	}
	return resp.Header.Revision, nil
}

// addNaming adds to a swap's transaction what a version does to the names.
func addNaming(req *pb.TxnRequest, v table.Version) {
	change := &v.Record.Change
	if old := change.Releases(); old != "" {
		// A late copy of the request will find no table. It must not be the latest about the free name then, or it would overtake a later creation.
		req.Success = append(req.Success, remove(namePrefix+old, ""), put(releasedKey(old), nil), put(string(AboutFreeName(old)), nil))
	}
	if change.Name != "" {
		// Nor may a later request have been told that no table has the name. Its sender takes this change to be settled.
		req.Compare = append(req.Compare, is(namePrefix+change.Name, nil), unchangedSince(change.FreeAt, releasedKey(change.Name), ""),
			unchangedSince(change.FreeAt, string(AboutFreeName(change.Name)), ""))
		req.Success = append(req.Success, putName(v.Table, change.Name)...)
	}
}

func claimsName(s *table.Swap) bool {
	return slices.ContainsFunc(s.Versions, func(v table.Version) bool { return v.Record.Change.Name != "" })
}

func putName(id table.ID, name string) []*pb.RequestOp {
	namespace, _ := table.SplitName(name)
	return []*pb.RequestOp{put(namePrefix+name, number(uint64(id))), put(namespacePrefix+namespace, nil)}
}

// Forget deletes the keys of a table whose EraseTable version has landed. It needs no turn,
// since no version can follow that one.
func (c *Client) Forget(ctx context.Context, id table.ID) error {
	if err := c.NoteEnd(ctx, id); err != nil {
		return err
	}
	_, err := c.do(ctx, remove(rootKey(id), rootKey(id+1)), removeThrough(id, NoTail), remove(keptKey(id), ""),
		remove(settingPrefix+table.PublicationSetting(id), ""), remove(settingPrefix+table.RenewalSetting(id), ""),
		remove(settingPrefix+table.PublishedSetting(id), ""),
		remove(settingPrefix+table.AncestrySetting(id), ""), remove(settingPrefix+table.ExpiryClockSetting(id), ""))
	return err
}
