package maintain

import (
	"log/slog"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestARenewalGoesOnAfterTheOwnersCheckpointHasOvertakenIt(t *testing.T) {
	for _, renews := range []bool{false, true} {
		m := New(Config{Node: maintainerLink{&link{world: newWorld(0, noBug)}}, EpochLength: epochLength, Log: slog.New(slog.DiscardHandler)})
		state := m.table(cold) // which another node owns
		if state.backlog.hurry(cold, time.Now()); renews {
			m.Renew(cold)
		}
		taken := state.backlog
		state.backlog = backlog{}
		m.finish(t.Context(), state, taken, nil, table.ErrSuperseded)
		if due := m.Limits.due(&state.backlog, time.Now(), epochLength); due != renews {
			t.Errorf("with a renewal: %t; tries again: %t", renews, due)
		}
	}
}
