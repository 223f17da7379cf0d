package backup

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func (b *Backup) inSettingsLog() settingslog.Position {
	return settingslog.Position{RestoredIn: b.RestoredIn, Revision: b.SettingsRevision}
}

// markersBeforeLog is how many markers nodes may leave at a format with a settings log before they have stored any of that.
const markersBeforeLog = 3

// hadSettingsLog reports whether anything but the log itself shows that the cluster has had one.
func (s *sources) hadSettingsLog() bool {
	markers := 0
	for _, m := range s.markers {
		if m.Logged != (table.Position{}) { // which came with the same format
			markers++
		}
	}
	return markers > markersBeforeLog || slices.ContainsFunc(s.all, func(b *Backup) bool { return b.SettingsRevision != 0 })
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
	if !log.Found && !log.EndKnown && s.mayLackVersions() && s.hadSettingsLog() {
		log.SkipGap(settingslog.Prefix + "*")
	}
	all.SetLogged(log.Values)
	for _, key := range [][]byte{from.Settings[catalog.ProducerKeySetting], o.ProducerKey} { // A snapshot may be older than that setting.
		if all.Settings[catalog.ProducerKeySetting] == nil && key != nil {
			all.Settings[catalog.ProducerKeySetting] = key
		}
	}
	mayHaveHadKey := all.Settings[catalog.SealedGraveKeySetting] != nil || log.Gap != "" || log.Unsigned != ""
	report.LostGraveKey = !findGraveKey(all.Settings, from, o.GraveKeys) && mayHaveHadKey
	report.SettingsGap, report.UnsignedSettings = log.Gap, log.Unsigned
	continued := log.BeganEarlier || log.Found && from.SettingsRevision != 0
	s.lostSettingsLog = !log.Found && (log.EndKnown || log.Gap != "")
	report.NoSettingsLog = !log.Snapshot && !continued && !s.lostSettingsLog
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
