package backup

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/maintain/settingslog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func (b *Backup) inSettingsLog() settingslog.Position {
	return settingslog.Position{RestoredIn: b.RestoredIn, Revision: b.SettingsRevision}
}

// rollSettings takes contents that have the newest source's tokens, namespaces and settings, and brings those up to date.
// It returns the epoch before which none was shorter than the settings say.
func (s *sources) rollSettings(ctx context.Context, objects store.Store, all *catalog.Contents, o Options, report *Report) (table.Epoch, error) {
	// An old catalog whose revision has been raised may pass for the newest source.
	from := s.newest()
	for _, b := range s.all {
		if from.inSettingsLog().Before(b.inSettingsLog()) {
			from = b
		}
	}
	saved := catalog.Contents{Settings: from.Settings, Traces: from.Traces, Groups: all.Groups}
	log := settingslog.State{Position: from.inSettingsLog(), Values: saved.Logged()}
	if err := (settingslog.Reader{Store: objects, Cluster: all.Cluster, Keys: o.SettingsKeys}).Replay(ctx, &log); err != nil {
		return 0, err
	}
	all.SetLogged(log.Values)
	report.SettingsGap, report.UnsignedSettings = log.Gap, log.Unsigned
	continued := log.BeganEarlier || log.Found && from.SettingsRevision != 0
	report.NoSettingsLog = !log.Snapshot && !continued
	for _, b := range s.all {
		// Without the log, an earlier restore may have lost what only an older source has. All revocations then have notes.
		if !log.Found && from.SettingsRevision == 0 && b.RestoredIn < from.RestoredIn {
			catalog.AddOlderSettings(all.Settings, b.Settings)
			all.Traces = append(all.Traces, b.Traces...)
		}
	}
	revoked, err := listRevoked(ctx, objects)
	if err != nil {
		return 0, err
	}
	catalog.RemoveTokens(all.Settings, revoked)
	for _, b := range s.all {
		if log.Gap == "" {
			report.Revoked = append(report.Revoked, catalog.EndedTokens(b.Settings, all.Settings)...)
		}
	}
	slices.Sort(report.Revoked)
	report.Revoked = slices.Compact(report.Revoked)

	// If the epochs were shortened unseen, and counted at their former length, promises in time would end early.
	known := s.newest().position().Epoch
	if report.NoSettingsLog || log.Gap != "" || log.Unsigned != "" {
		return known, nil
	}
	until := s.lastMarker().Epoch
	for name := range s.restores {
		if epoch, seen, _ := parseRestore(name); epoch > log.RestoredIn { // It may have brought back other settings.
			until = min(until, seen.Epoch)
		}
	}
	return max(known, until), nil
}
