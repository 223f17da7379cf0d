package node

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/table"
)

// raiseGroups divides the tables among more groups, and returns once a restore would keep that.
func (n *Node) raiseGroups(ctx context.Context, groups int) error {
	for range upgradeAttempts {
		view, err := n.catalog.View(ctx)
		if err != nil {
			return err
		}
		next, err := view.WithGroups(groups, n.config.Groups)
		if err != nil {
			return err
		}
		if next.ID == view.ID {
			return n.settings.Await(ctx)
		}
		if taken, err := n.catalog.RaiseGroups(ctx, next); err != nil {
			return err
		} else if taken {
			n.log.Info("raised the number of groups", "to", groups, "view", next.ID)
			n.liveness.onView(next)
			return n.settings.Await(ctx)
		}
	}
	return fmt.Errorf("%w: the members keep changing", table.ErrUnavailable)
}
