package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
)

const (
	// checkTimingEvery is how soon a node that has slept through a change of the settings ends. Until then
	// the catalog lets it neither join nor advance the epoch.
	checkTimingEvery = 2 * time.Second
	// othersQuietFor is for how long no member may answer, before the settings are changed.
	othersQuietFor = 3 * time.Second
	timingPause    = 100 * time.Millisecond
)

var errOtherTiming = errors.New("this node's settings are not the cluster's")

func (c *Config) timing() catalog.Timing {
	return catalog.Timing{EpochLength: c.EpochLength, EraseWithin: c.EraseWithin}
}

func (n *Node) refuseTiming(clusters catalog.Timing) error {
	return fmt.Errorf("%w: it has %v, and the cluster has %v. Give it the same. To change them, stop every node, "+
		"and start the nodes with --change-settings", errOtherTiming, n.config.timing(), clusters)
}

// admitTiming returns once the cluster has this node's settings, or else why it never will. It waits for the catalog.
func (n *Node) admitTiming(ctx context.Context) error {
	for {
		err := n.tryTiming(ctx)
		if err == nil || errors.Is(err, errOtherTiming) {
			return err
		}
		select {
		case <-time.After(timingPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *Node) tryTiming(ctx context.Context) error {
	own := n.config.timing()
	clusters, err := n.catalog.Timing(ctx)
	switch {
	case err != nil || clusters == own:
		return err
	case clusters != catalog.Timing{} && !n.config.ChangeSettings:
		return n.refuseTiming(clusters)
	case clusters != catalog.Timing{}:
		if runs, err := n.catalog.AnyNodeRuns(ctx, othersQuietFor); err != nil {
			return err
		} else if runs { // That may be one which has made the same change meanwhile.
			return n.checkTiming(ctx)
		}
	}
	// If an earlier release has stored no settings, this node's may be a change or not. So the length of its epochs is unknown.
	if swapped, err := n.catalog.ChangeTiming(ctx, clusters, own); err != nil || !swapped {
		return errors.Join(err, errors.New("the settings may not have been stored"))
	}
	if clusters != (catalog.Timing{}) {
		n.log.Warn("changed the cluster's settings", "from", clusters.String(), "to", own.String())
	}
	return n.checkTiming(ctx) // That reads the new calendar.
}

// checkTiming also stores the settings again, if a restore from an older backup has left none.
func (n *Node) checkTiming(ctx context.Context) error {
	clusters, err := n.catalog.Timing(ctx)
	switch {
	case err != nil || clusters == n.config.timing():
		return err
	case clusters == catalog.Timing{}:
		_, err = n.catalog.SwapTiming(ctx, clusters, n.config.timing())
		return err
	}
	return n.refuseTiming(clusters)
}

// watchTiming returns nil when ctx ends, or an error once the cluster has other settings.
func (n *Node) watchTiming(ctx context.Context) error {
	for ticks := time.Tick(checkTimingEvery); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		if err := n.checkTiming(ctx); errors.Is(err, errOtherTiming) {
			return err
		}
	}
}
