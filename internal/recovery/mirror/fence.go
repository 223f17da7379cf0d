package mirror

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// heededSetting has the ID of the last copy whose promotion has stopped this cluster. A restore of the catalog keeps it,
// so that a mirror which is started again does not undo an operator's decision to go on.
const heededSetting = "promotion-heeded"

const stopByHand = "If the first region's nodes still run, stop them: what they take now is not in that cluster"

// stopFirstRegion tells the source that its copy has been promoted, and returns a sentence on the outcome.
// It waits for a catalog that is down, since that region may come back.
func (m *mirror) stopFirstRegion(ctx context.Context, h *head) string {
	if !h.isPromotedBy(m.SettingsKey) {
		return "That promotion is a rehearsal's, or is not signed with this secret, so it stops no node. " + stopByHand
	}
	for {
		outcome, err := m.fence(ctx, h)
		if err == nil {
			return outcome
		}
		mayPass := m.proven || errors.Is(err, table.ErrUnavailable)
		if m.Once || !mayPass || ctx.Err() != nil {
			return fmt.Sprintf("The first region could not be told (%v). %s", err, stopByHand)
		}
		m.Log.Warn("the copy has been promoted, and the first region is stopped as soon as it answers", "error", err)
		duration.Sleep(ctx, tick)
	}
}

func (m *mirror) fence(ctx context.Context, h *head) (outcome string, _ error) {
	source, err := m.OpenSource(ctx, m.progress.countToCluster)
	if err != nil {
		return "", err
	}
	defer source.Close()
	state, err := source.Catalog.State(ctx)
	if err != nil {
		return "", err
	}
	origin, err := originOf(ctx, source)
	if err != nil {
		return "", err
	}
	if state.Cluster != h.Cluster || origin != h.Origin {
		return "This cluster is not the one that it was a copy of, and goes on", nil
	}
	heeded, err := source.Catalog.Setting(ctx, heededSetting)
	if err != nil {
		return "", err
	} else if string(heeded) == h.ID {
		return "The first region has been told of that before", nil
	}
	if err := rollback.StopForPromotion(ctx, source.Catalog, source.Main); errors.Is(err, rollback.ErrMismatch) {
		return "The catalog does not go with the first region's store. It may be the new cluster's, and is left alone. " + stopByHand, nil
	} else if err != nil {
		return "", err
	}
	_, err = source.Catalog.SwapSetting(ctx, heededSetting, heeded, []byte(h.ID))
	return "The first region's nodes now refuse all reads and writes", err
}
