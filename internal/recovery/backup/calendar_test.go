package backup

import (
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

// Without the settings log, the epochs may have been shortened after the backup, whose settings the restore brings back.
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

func TestARestoreCountsTheEpochsSinceItsBackupUntilTheyMayHaveBeenShorter(t *testing.T) {
	s, ctx := newSite(t, openCatalog(t)), t.Context()
	must(t, s.catalog.Overwrite(ctx, catalog.Contents{Cluster: "c", Epoch: 101, View: member.View{Format: table.NewestFormat()}}))
	s.write(1)
	s.checkpoint(0)
	_, err := s.catalog.SwapTiming(ctx, catalog.Timing{}, catalog.Timing{EpochLength: time.Minute, EraseWithin: 9 * time.Hour})
	must(t, err)
	old := s.backup()
	old.Position.Epoch = 11
	old.Settings, err = s.catalog.Settings(ctx, "")
	must(t, err)
	restoreIn := func(now table.Epoch, want time.Duration) {
		t.Helper()
		must(t, rollback.Leave(ctx, s.store, rollback.Marker{Cluster: "c", Position: table.Position{Epoch: now}}))
		s.loseCatalog()
		s.restore(old, true)
		_, err := s.catalog.Timing(ctx)
		must(t, err)
		if got := s.catalog.Calendar().Lasted(1, now, time.Hour); got != want {
			t.Errorf("the epochs before %d count for %v, not %v", now, got, want)
		}
	}
	must(t, s.settings(settingsKey).Tend(ctx))
	_, err = s.catalog.SwapTiming(ctx, catalog.Timing{EpochLength: time.Minute, EraseWithin: 9 * time.Hour}, catalog.Timing{EpochLength: time.Second, EraseWithin: time.Hour})
	must(t, err)
	shortened := s.logged(settingsKey)
	part, err := s.store.Get(ctx, shortened[0], 0, -1)
	must(t, err)
	s.lose(shortened...)
	s.lose(slices.Max(s.keys("settings-ends/"))) // So the change has never reached the store.
	restoreIn(501, 500*time.Minute)
	restoreIn(900, 500*time.Minute) // The backup does not know what settings the first restore had.
	must(t, s.store.Put(ctx, shortened[1], part))
	restoreIn(1000, 100*time.Minute+400*time.Second)
}

// Only a backup, or the old catalog, says how long the epochs were. But a dropped table's time must not begin again.
func TestARestoreWithoutABackupLeavesPastEpochsForTheClockToConfirm(t *testing.T) {
	s, ctx := newSite(t, openCatalog(t)), t.Context()
	s.write(1)
	s.checkpoint(0)
	_, err := s.catalog.SwapTiming(ctx, catalog.Timing{}, catalog.Timing{EpochLength: time.Minute, EraseWithin: 9 * time.Hour})
	must(t, err)
	must(t, rollback.Leave(ctx, s.store, rollback.Marker{Cluster: "c", Position: table.Position{Epoch: 500}}))
	s.loseCatalog()
	s.restore(nil, true)
	_, err = s.catalog.Timing(ctx)
	must(t, err)
	if got := s.catalog.Calendar().Lasted(1, 500, time.Minute); got != 0 {
		t.Errorf("by themselves they count for %v", got)
	}
	if got := s.catalog.Calendar().Guessed(time.Minute).Lasted(1, 500, time.Minute); got != 499*time.Minute {
		t.Errorf("with the clock they count for %v", got)
	}
}
