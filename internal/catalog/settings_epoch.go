package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// SwapSettingBefore is SwapSetting, but changes nothing once an epoch has begun.
func (c *Client) SwapSettingBefore(ctx context.Context, key string, old, next []byte, e table.Epoch) (bool, error) {
	req := swapOf(settingPrefix+key, old, next)
	req.Compare = append(req.Compare, compare(epochKey, pb.Compare_LESS, number(uint64(e))))
	resp, err := c.txn(ctx, callTimeout, req)
	return err == nil && resp.Succeeded, err
}
