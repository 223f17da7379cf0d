package catalog

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The tokens may come to tens of megabytes, and the other settings are small. So whoever reads the settings often reads the two apart.

// TokenSettings is SettingsAndRevision for the tokens.
func (c *Client) TokenSettings(ctx context.Context) (map[string][]byte, int64, error) {
	return c.SettingsAndRevision(ctx, strings.TrimPrefix(tokenPrefix, settingPrefix))
}

// SettingsButTokens reads all the others, as of one moment.
func (c *Client) SettingsButTokens(ctx context.Context) (map[string][]byte, error) {
	ranges := []*pb.RequestOp{getRange(settingPrefix, tokenPrefix), getRange(endOf(tokenPrefix), endOf(settingPrefix))}
	resp, err := c.do(ctx, ranges...)
	if err != nil {
		return nil, err
	}
	all := map[string][]byte{}
	for i := range ranges {
		for _, kv := range found(resp, i) {
			all[string(kv.Key[len(settingPrefix):])] = kv.Value
		}
	}
	return all, nil
}
