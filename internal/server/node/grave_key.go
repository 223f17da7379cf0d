package node

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/table"
)

// loadGraveKey keeps trying until the catalog has the key. Reads go on meanwhile, since a full catalog would not take it.
func (n *Node) loadGraveKey() {
	own, k := n.config.Trust.GraveKey(), &n.gravesKey
	n.persist(func() error {
		if k.key == nil {
			since, err := n.catalog.GraveKeyLostIn(n.ctx)
			if err != nil {
				return err
			}
			if k.key, err = n.catalog.GraveKey(n.ctx, own); err != nil {
				return err
			}
			n.writes.SetDigestKey(table.GraveKey(k.key).DigestKey(since))
			close(k.loaded)
		}
		return n.catalog.KeepGraveKey(n.ctx, k.key, own)
	})
	if n.migrated { // An earlier release leaves the key out of the snapshots that it makes of the settings log.
		n.persist(func() error { return n.catalog.LogGraveKey(n.ctx) })
	}
}

// graveKey is scan.Config.GraveKey.
func (n *Node) graveKey(ctx context.Context) (_ table.GraveKey, allowed bool, _ error) {
	key, err := n.gravesKey.await(ctx)
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", table.ErrUnavailable, err)
	}
	return key, n.writes.Status().View.Format.Allows(table.FormatGraveKey), nil
}
