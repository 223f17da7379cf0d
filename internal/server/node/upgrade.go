package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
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
		taken, err := rollback.RaiseFormat(ctx, n.catalog, n.bucket, next)
		if err != nil {
			return err
		}
		if taken {
			n.log.Info("raised the cluster's format", "from", view.Format, "to", next.Format, "view", next.ID)
			n.liveness.onView(next)
			_ = n.settings.Tend(ctx) // Otherwise the tokens reach the store a few seconds later.
			return nil
		}
	}
	return fmt.Errorf("%w: the members keep changing", table.ErrUnavailable)
}

var errOlderNodesRun = fmt.Errorf("the cluster is at a format below %d and some of its nodes are running, so %w. "+
	"Stop every node, and then start this release. To upgrade without a stop, go by way of 4b71e2c3 and "+
	"run its `turntable finish-upgrade` first; docs/reference/storage.md says more", table.OldestFormat, table.ErrUnsupportedFormat)

// migrate raises a cluster of format 3, 4 or 5 to table.OldestFormat, unless one of its nodes runs.
//
// That check only spares the operator an outage, and safety does not rest on it. The one transaction that raises the format also
// fences every member, and from then on the catalog refuses each request of a release that lacks the format.
func (n *Node) migrate(ctx context.Context) error {
	runs, err := n.catalog.AnyNodeRuns(ctx, othersQuietFor)
	if err != nil {
		return err
	}
	view, err := n.catalog.View(ctx)
	switch {
	case err != nil || view.Format.Allows(table.OldestFormat): // Another node was quicker.
		return err
	case runs:
		return errOlderNodesRun
	}
	// The catalog takes a view only from a node that has the cluster's settings.
	if err := n.admitTiming(ctx); errors.Is(err, errOtherTiming) {
		return fmt.Errorf("%w. Until then %w", err, table.ErrUnsupportedFormat)
	} else if err != nil {
		return err
	}
	if err := n.noteRevocations(ctx, view.Format); err != nil {
		return err
	}
	// Only the last members of the old format show whether the stored key is in use.
	if _, err := n.catalog.ProducerKey(ctx, n.config.Trust.ProducerKey()); err != nil {
		return err
	}
	next := view.Migrated(n.me.Name)
	if taken, err := rollback.RaiseFormat(ctx, n.catalog, n.bucket, next); err != nil {
		return err
	} else if !taken {
		return errors.New("the members changed while the format was being raised")
	}
	n.log.Warn("raised the format of the stopped cluster; releases without that format are refused from now on", "from", view.Format, "to", next.Format)
	n.migrated = true
	return n.noteRevocations(ctx, view.Format) // A node that only seemed stopped may have revoked more.
}

// noteRevocations keeps a restore from bringing back the tokens that were revoked at format 3, of which the store was not told.
func (n *Node) noteRevocations(ctx context.Context, from table.Format) error {
	if from != table.FormatShortRoots {
		return nil
	}
	if err := (backup.Notes{Catalog: n.catalog, Store: n.bucket}).EarlierRevocations(ctx); err != nil {
		return fmt.Errorf("%w: noting the revoked tokens in the store: %w", table.ErrUnavailable, err)
	}
	return nil
}
