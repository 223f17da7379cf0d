package catalog

import (
	"context"
	"time"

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

// allSettingsTimeout leaves time for the tokens, which may come to tens of megabytes.
const allSettingsTimeout = time.Minute

// Settings reads those whose keys start with prefix, all as of one moment.
func (c *Client) Settings(ctx context.Context, prefix string) (map[string][]byte, error) {
	all, _, err := c.SettingsAndRevision(ctx, prefix)
	return all, err
}

// SettingsAndRevision also returns the revision of the last change that they have of those for the settings log, or 0.
func (c *Client) SettingsAndRevision(ctx context.Context, prefix string) (map[string][]byte, int64, error) {
	unlogged := getAll(unloggedPrefix)
	unlogged.GetRequestRange().KeysOnly = true
	resp, err := c.txn(ctx, allSettingsTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{getAll(settingPrefix + prefix), get(settingsLoggedKey), unlogged}})
	if err != nil {
		return nil, 0, err
	}
	all := map[string][]byte{}
	for _, kv := range found(resp, 0) {
		all[string(kv.Key[len(settingPrefix):])] = kv.Value
	}
	return all, max(int64(numberAtEnd(valueOf(resp, 1))), lastChange(resp, 2)), nil
}

// SwapSetting replaces a setting if it still has the value old. Nil means absent, on
// either side. After an error the outcome is unknown.
func (c *Client) SwapSetting(ctx context.Context, key string, old, next []byte) (bool, error) {
	resp, err := c.txn(ctx, callTimeout, swapOf(settingPrefix+key, old, next))
	return err == nil && resp.Succeeded, err
}

func swapOf(key string, old, next []byte) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{is(key, old)}, Success: []*pb.RequestOp{putOrRemove(key, next)}}
}

func putOrRemove(key string, value []byte) *pb.RequestOp {
	if value == nil {
		return remove(key, "")
	}
	return put(key, value)
}

// Floor does one plain compare-and-swap that writes a scratch key: the least that any
// commit could cost, which the benchmark measures beside the real thing.
func (c *Client) Floor(ctx context.Context, key string) error {
	key = scratchPrefix + key
	write := []*pb.RequestOp{put(key, number(1))}
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Compare: []*pb.Compare{is(key, number(1))}, Success: write, Failure: write})
	return err
}
