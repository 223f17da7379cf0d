package backup

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/maintain/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

// The epochs may have been shortened after the backup, whose settings the restore brings back.
func TestARestoreCountsOnlyTheEpochsWhoseLengthItKnows(t *testing.T) {
	s, ctx := newSite(t, openCatalog(t)), t.Context()
	s.write(1)
	s.checkpoint(0)
	_, err := s.catalog.SwapTiming(ctx, catalog.Timing{}, catalog.Timing{EpochLength: time.Minute, EraseWithin: 9 * time.Hour})
	must(t, err)
	old := s.backup()
	old.Position.Epoch = 11
	old.Settings, err = s.catalog.Settings(ctx, "")
	must(t, err)
	must(t, rollback.Leave(ctx, s.store, rollback.Marker{Cluster: "c", Position: table.Position{Epoch: 500}}))

	for b, want := range map[*Backup]time.Duration{old: 10 * time.Minute, nil: 0} {
		s.loseCatalog()
		s.restore(b, true)
		_, err := s.catalog.Timing(ctx)
		must(t, err)
		if got := s.catalog.Calendar().Lasted(1, 500, time.Hour); got != want {
			t.Errorf("the epochs before the restore count for %v, not %v", got, want)
		}
	}
}
