package main

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/table"
)

// quietRate is the most writes a second of a table that gets a past. A busier one's tail is as long as ever within the warm-up.
const quietRate = 30

// age gives each quiet table a random part of the tail that it has when its checkpoint is due.
func (h *holder) age(ctx context.Context) {
	left := map[*tableState]int{}
	for i := 1; i < len(h.tables); i++ {
		t, rate := &h.tables[i], *writes*(h.shares[i]-h.shares[i-1])
		if t.id.Group(table.DefaultGroups) != h.group || rate > quietRate {
			continue
		}
		t.patience = 0.6 + 0.8*rand.Float64()
		epoch := table.EpochLength.Seconds() * t.patience
		limit := maintain.DefaultLimits.TailWriteEpochs * epoch
		due := max(math.Sqrt(limit*rate), min(math.Sqrt(limit*rate**slowdown), quietWrites))
		seconds := rand.Float64() * min(due/rate, float64(maintain.DefaultLimits.TailEpochs)*epoch**slowdown)
		t.writes, t.since = int(seconds*rate+rand.Float64()), time.Now().Add(-time.Duration(seconds*float64(time.Second)))
		left[t] = t.writes
	}
	// Folds leave a tail in lists whose lengths are powers of two, and then a few of one record.
	for length := 1 << 10; length >= tail.JoinEvery; length /= 2 {
		h.addPast(ctx, left, length)
	}
	for range tail.JoinEvery - 1 {
		h.addPast(ctx, left, 1)
	}
}

// addPast gives so many versions to each table that has as many left to get, and folds them.
func (h *holder) addPast(ctx context.Context, left map[*tableState]int, versions int) {
	const swapVersions = 2000
	s := h.newSwap()
	for t := range left {
		if left[t] < versions {
			continue
		}
		if len(s.Versions)+versions > swapVersions {
			h.send(ctx, s)
			s = h.newSwap()
		}
		left[t] -= versions
		for range versions {
			add(s, t, table.Change{Kind: table.Append}, newConvoy(newPack(), 0, 1))
		}
	}
	h.send(ctx, s)
	check(h.Fold(ctx, h.group, math.MaxInt64))
}
