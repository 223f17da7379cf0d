package node

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/maintain/backup"
	"github.com/turntable-db/turntable/internal/maintain/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

// upgradeAttempts bounds how often a change of members may get in the way.
const upgradeAttempts = 5

// finishUpgrade raises the cluster's format. The view changes by compare-and-swap, so an older
// node either joins first, and is then seen here, or finds the format raised.
func (n *Node) finishUpgrade(ctx context.Context) error {
	// The proposal checks this too, but only after it has left a note in the store.
	if _, epoch, err := n.catalog.LastID(ctx); err != nil {
		return err
	} else if table.StartOf(ctx).TooLongBefore(epoch) {
		return table.ErrTooLate
	}
	for range upgradeAttempts {
		view, err := n.catalog.View(ctx)
		if err != nil {
			return err
		}
		next, err := view.Upgraded(n.me.NewestFormat)
		if err != nil || next.ID == view.ID {
			return err
		}
		// No member of this view is of the release before, so it can have revoked no more by the time that the view is replaced.
		if err := (backup.Notes{Catalog: n.catalog, Store: n.bucket}).EarlierRevocations(ctx); err != nil {
			return fmt.Errorf("%w: noting the revoked tokens in the store: %w", table.ErrUnavailable, err)
		}
		taken, err := rollback.RaiseFormat(ctx, n.catalog, n.bucket, next)
		if err != nil {
			return err
		}
		if taken {
			n.log.Info("raised the cluster's format", "from", view.Format, "to", next.Format, "view", next.ID)
			n.liveness.onView(next)
			return nil
		}
	}
	return fmt.Errorf("%w: the members keep changing", table.ErrUnavailable)
}
