package httpapi

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/remove"
)

// A restore that can't rule out a lost version gives the table a new generation. Where its table.Renewal allows,
// a request for the former one is taken to name the new one. The holder then lands it in no other, as usual.

// renewed returns the generation in which a request may land, by the Renewal that this node has last read.
func (h *handler) renewed(meant scan.Generation, isDelete bool) scan.Generation {
	if r, ok := h.renewals.Load(meant.Table); ok {
		meant.Number = r.(table.Renewal).For(meant.Number, isDelete)
	}
	return meant
}

// readRenewal is for a request whose generation has turned out to be over.
func (h *handler) readRenewal(ctx context.Context, id table.ID) error {
	if h.Setting == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	setting, err := h.Setting(ctx, table.RenewalSetting(id))
	if err == nil && setting == nil {
		h.renewals.Delete(id)
	} else if err == nil {
		h.renewals.Store(id, table.ParseRenewal(setting))
	}
	return err
}

// deleteInRenewed is Remover.Delete, which also lands in a generation that stands for the request's.
func (h *handler) deleteInRenewed(ctx context.Context, q remove.Request) (remove.Result, error) {
	result, err := h.Remover.Delete(ctx, q)
	if !errors.Is(err, scan.ErrAltered) || errors.Is(err, table.ErrOutcomeUnknown) || mayNameVersions(&q) {
		return result, err
	}
	meant, invalid := scan.ParseGeneration(q.Generation)
	if invalid != nil {
		return result, err
	}
	if err := h.readRenewal(ctx, meant.Table); err != nil {
		return result, err
	}
	if now := h.renewed(meant, true); now != meant {
		q.Generation = now.String()
		return h.Remover.Delete(ctx, q)
	}
	return result, err
}

// mayNameVersions is true of the deletes that could take other rows after a restore, which gives lost versions' numbers to new ones.
func mayNameVersions(q *remove.Request) bool {
	return q.Content != table.OfRows || slices.ContainsFunc(q.Where, func(condition string) bool {
		return strings.Contains(strings.ToLower(condition), "_turntable_")
	})
}
