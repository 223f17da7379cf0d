package store

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"
)

// A revoked token leaves no trace from which a node that starts could tell that the store has yet to hear of it.
// So revocations that have to wait are noted in the catalog, until some node has told the store.

// Settings is what that needs of *catalog.Client.
type Settings interface {
	Setting(ctx context.Context, key string) ([]byte, error)
	SwapSetting(ctx context.Context, key string, old, next []byte) (bool, error)
}

const (
	// untoldSetting has up to maxNoted holders, one on each line.
	untoldSetting, maxNoted = "untold-revocations", 8192
	// A revocation is noted once it has waited for so long.
	noteAfter = 250 * time.Millisecond
)

// untoldNote is what one node knows of that setting.
type untoldNote struct {
	*Vendor
	catalog Settings
	// queued is its last value whose holders have all been given to Revoke. clear says that it was last found empty, or emptied.
	queued []byte
	clear  bool
}

// KeepUntold lets the revocations that wait for the store outlive this node, and takes up those of earlier nodes, until ctx ends.
func (v *Vendor) KeepUntold(ctx context.Context, catalog Settings) {
	note := untoldNote{Vendor: v, catalog: catalog}
	for ticks := time.Tick(noteAfter); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			note.update(ctx, now)
		}
	}
}

// update leaves what fails to the next call.
func (n *untoldNote) update(ctx context.Context, now time.Time) {
	n.mu.Lock()
	untold := n.untold[:min(len(n.untold), maxNoted)]
	n.mu.Unlock()
	if idle := len(untold) == 0; idle && n.clear {
		return
	} else if !idle && now.Sub(untold[0].at) < noteAfter {
		return
	}
	noted, err := n.catalog.Setting(ctx, untoldSetting)
	if n.clear = false; err != nil {
		return
	}
	holders := strings.Fields(string(noted))
	if !bytes.Equal(noted, n.queued) {
		for _, holder := range holders {
			n.Revoke(holder)
		}
		n.queued = noted
		return
	}
	var next []byte
	if len(untold) > 0 {
		for _, r := range untold {
			holders = append(holders, r.holder)
		}
		slices.Sort(holders)
		holders = slices.Compact(holders)
		next = []byte(strings.Join(holders[:min(len(holders), maxNoted)], "\n"))
	}
	if !bytes.Equal(noted, next) {
		if swapped, _ := n.catalog.SwapSetting(ctx, untoldSetting, noted, next); !swapped {
			return
		}
	}
	n.queued, n.clear = next, next == nil
}
