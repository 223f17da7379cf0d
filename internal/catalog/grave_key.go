package catalog

import (
	"bytes"
	"context"

	"github.com/turntable-db/turntable/internal/table"
)

// GraveKeySetting holds the cluster's table.GraveKey, and must stay out of the store.
// The settings log has SealedGraveKeySetting instead, which only the cluster's secret opens.
const GraveKeySetting, SealedGraveKeySetting = "grave-key", "sealed-grave-key"

// GraveKey returns the cluster's. If it has none yet, that is own, which comes from the present secret. KeepGraveKey must follow.
func (c *Client) GraveKey(ctx context.Context, own table.GraveKey) (table.GraveKey, error) {
	if key, err := c.Setting(ctx, GraveKeySetting); key != nil || err != nil {
		return key, err
	}
	return own, nil
}

// graveKeyLostSetting holds the epoch of the last restore that did not find the key. It comes with table.FormatKeyedDigests.
const graveKeyLostSetting = "grave-key-lost"

// GraveKeyLostIn returns that epoch, or 0.
func (c *Client) GraveKeyLostIn(ctx context.Context) (table.Epoch, error) {
	stored, err := c.Setting(ctx, graveKeyLostSetting)
	if len(stored) == 0 {
		return 0, err
	}
	return table.Epoch(numberAtEnd(stored)), err
}

// LoseGraveKey is for such a restore. It needs all.Epoch.
func (all *Contents) LoseGraveKey() { all.Settings[graveKeyLostSetting] = number(uint64(all.Epoch)) }

// KeepGraveKey makes the cluster's key outlive both a change of the secret and the catalog.
func (c *Client) KeepGraveKey(ctx context.Context, key, own table.GraveKey) error {
	sealed, err := c.Setting(ctx, SealedGraveKeySetting)
	if err != nil || bytes.Equal(own.Open(sealed), key) {
		return err
	}
	req := swapOf(settingPrefix+SealedGraveKeySetting, sealed, own.Seal(key))
	req.Success = andLog(append(req.Success, put(settingPrefix+GraveKeySetting, key))...)
	_, err = c.txn(ctx, callTimeout, req) // If its condition fails, another node has done the same.
	return err
}

// LogGraveKey puts the sealed copy into the settings log again.
func (c *Client) LogGraveKey(ctx context.Context) error {
	sealed, err := c.Setting(ctx, SealedGraveKeySetting)
	if err != nil || sealed == nil {
		return err
	}
	req := swapOf(settingPrefix+SealedGraveKeySetting, sealed, sealed)
	req.Success = andLog(req.Success...)
	_, err = c.txn(ctx, callTimeout, req) // If its condition fails, another node has logged a newer copy.
	return err
}
