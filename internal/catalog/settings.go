package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Setting reads one of the small values that the cluster shares, or nil if it is absent.
func (c *Client) Setting(ctx context.Context, key string) ([]byte, error) {
	resp, err := c.do(ctx, get(settingPrefix+key))
	if err != nil {
		return nil, err
	}
	return valueOf(resp, 0), nil
}

// SettingSince returns a setting and the revision of its last change, which is 0 if it is
// absent. If that is still known, the value is not sent.
func (c *Client) SettingSince(ctx context.Context, key string, known int64) (value []byte, revision int64, err error) {
	key = settingPrefix + key
	resp, err := c.retry(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: known}}},
		Failure: []*pb.RequestOp{get(key)},
	})
	if err != nil || resp.Succeeded {
		return nil, known, err
	}
	if kvs := found(resp, 0); len(kvs) > 0 {
		return kvs[0].Value, kvs[0].ModRevision, nil
	}
	return nil, 0, nil
}

// Settings reads those whose keys start with prefix.
func (c *Client) Settings(ctx context.Context, prefix string) (map[string][]byte, error) {
	resp, err := c.do(ctx, getAll(settingPrefix+prefix))
	if err != nil {
		return nil, err
	}
	all := map[string][]byte{}
	for _, kv := range found(resp, 0) {
		all[string(kv.Key[len(settingPrefix):])] = kv.Value
	}
	return all, nil
}

// SwapSetting replaces a setting if it still has the value old. Nil means absent, on
// either side. After an error the outcome is unknown.
func (c *Client) SwapSetting(ctx context.Context, key string, old, next []byte) (bool, error) {
	key = settingPrefix + key
	change := put(key, next)
	if next == nil {
		change = remove(key, "")
	}
	resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Compare: []*pb.Compare{is(key, old)}, Success: []*pb.RequestOp{change}})
	return err == nil && resp.Succeeded, err
}

// Floor does one plain compare-and-swap that writes a scratch key: the least that any
// commit could cost, which the benchmark measures beside the real thing.
func (c *Client) Floor(ctx context.Context, key string) error {
	key = scratchPrefix + key
	write := []*pb.RequestOp{put(key, number(1))}
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Compare: []*pb.Compare{is(key, number(1))}, Success: write, Failure: write})
	return err
}
