package maintain

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestRowsExpireThoughTheHoldersClockIsBehind(t *testing.T) {
	const behind = 50 * time.Millisecond
	var looks []time.Time
	m := New(Config{EraseWithin: time.Hour, Log: slog.New(slog.DiscardHandler), Expire: func(_ context.Context, _ string, now time.Time) (bool, error) {
		if looks = append(looks, now); len(looks) == 1 || now.After(time.Now().Add(-behind)) {
			return false, table.ErrOutcomeUnknown // The holder has kept it waiting.
		}
		return false, nil
	}})
	snap := &table.Snapshot{ID: 1, Epoch: 1, Root: table.Root{Name: "t", Retention: table.Retention{Field: 1, Keep: time.Hour}}}
	for range 3 {
		m.mu.Lock()
		m.tendRemovals(t.Context(), snap, true)
		m.mu.Unlock()
		m.jobs.Wait()
		time.Sleep(behind)
	}
	if len(looks) != 3 || !looks[1].Equal(looks[0]) || !looks[2].After(looks[0]) {
		t.Errorf("the looks were for %v, want the first time twice, and then a later one", looks)
	}
}
