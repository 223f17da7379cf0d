package backup

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// Report tells what a restore has done.
type Report struct {
	Tables  []Outcome    `json:"tables"` // in order of name
	LeftOut []LeftOut    `json:"left_out,omitempty"`
	Format  table.Format `json:"format"`
	// Evidence says how new the stores are.
	Evidence []Evidence `json:"evidence,omitempty"`
	// ResendFrom repeats that of the first Evidence.
	ResendFrom time.Time `json:"resend_from,omitzero"`
	// Promoted says that the store was a mirror. See Cut.
	Promoted bool `json:"promoted,omitempty"`
	// LostOfCut is Cut.Losses.
	LostOfCut []string `json:"lost_of_the_mirror,omitempty"`
	// Topics has, after a promotion, the offset up to which each topic has all records. Its partitions share one count.
	Topics map[string]int64 `json:"last_kept_offsets,omitempty"`
	// KeysForgotten says that some tables of the mirror are so far past ResendFrom that they may have forgotten the keys of that time.
	KeysForgotten bool `json:"keys_forgotten,omitempty"`
	// FormatRaised says that only the store knew of that format, so the release before is now refused.
	FormatRaised bool `json:"format_raised,omitempty"`
	// FormatGuessed says that the store had lost its note of the format, so the newest was taken.
	FormatGuessed bool `json:"format_guessed,omitempty"`
	// Migrated says that the cluster was at format 3, which the restore has raised.
	Migrated bool `json:"migrated,omitempty"`
	// LogHole says where a part of the version log is lost or damaged.
	LogHole string `json:"log_hole,omitempty"`
	// LostPacks counts the packs that are newer than the backup, and may have rows that no restored table has.
	LostPacks int `json:"lost_packs,omitempty"`
	// EmptyPackStores counts those that are empty or no longer the cluster's, if they are enough to have had all copies of writes after the backup.
	EmptyPackStores int `json:"empty_pack_stores,omitempty"`
	// StrayPacks counts the packs with rows that the main store has and the pack stores lack. They are kept, but show that the main store is old.
	StrayPacks int `json:"stray_packs,omitempty"`
	// Foreign is the sources that were passed over.
	Foreign []Foreign `json:"passed_over,omitempty"`
	// OtherCopy says that the restore follows a source which has been changed on another copy of the store.
	OtherCopy bool `json:"follows_another_copy,omitempty"`
	// SetAside is the folder of the store that has copies of what was left out.
	SetAside string `json:"set_aside,omitempty"`
	// Revoked names the tokens of the backup that have since been revoked or have expired, and are not restored.
	Revoked []string `json:"revoked_tokens,omitempty"`
	// NoSettingsLog says that tokens and namespaces are as of the backup, as they are before format 5.
	NoSettingsLog bool `json:"no_settings_log,omitempty"`
	// SettingsGap and UnsignedSettings name objects. See settingslog.State.
	SettingsGap      string `json:"settings_gap,omitempty"`
	UnsignedSettings string `json:"unsigned_settings,omitempty"`
	// LostGraveKey says that there are tables with newest_by, and that the table.GraveKey could not be found.
	LostGraveKey bool `json:"forgets_removed_keys,omitempty"`
	// LostDigestKey says that it could not be found, and that writes' digests depend on it.
	LostDigestKey bool `json:"forgets_digests,omitempty"`
}

// Outcome tells what became of one table.
type Outcome struct {
	Table string `json:"table"`
	// Saved is the table's version in the backup, or nil if the backup does not have it.
	Saved   *uint64 `json:"saved_version"`
	Version uint64  `json:"version"`
	Rows    int64   `json:"rows"`
	// RenumberedFrom, unless it is 0, is the first version that may have had other writes before, after a hole in the log.
	RenumberedFrom uint64 `json:"renumbered_from,omitempty"`
	// Dropped says that it is restored as a dropped table, and Erased that it is not restored.
	Dropped bool `json:"dropped,omitempty"`
	Erased  bool `json:"erased,omitempty"`
	// DroppedIn, unless it is 0, is a lost version that dropped the table. The restore has undone that.
	DroppedIn uint64 `json:"dropped_in,omitempty"`
	// LostDeletes counts the deletes that were begun after Version. Their rows are back.
	LostDeletes int `json:"lost_deletes,omitempty"`
	// LostChanges describes the lost changes to its columns, name and retention, oldest first.
	LostChanges []string `json:"lost_changes,omitempty"`
	// Losses describes the objects and the versions that it has lost.
	Losses []string `json:"losses,omitempty"`
	// Retention is the rule that the backup or the store had for it.
	Retention *Rule `json:"retention,omitempty"`
	// Rescue is the name of its rescue column, which stays on.
	Rescue string `json:"rescue,omitempty"`
	// LostIndexes are objects that the store lacks, and that nodes make again when they miss them.
	LostIndexes []string `json:"lost_indexes,omitempty"`
}

// Rule is a retention rule, and whether the restore has left it on.
type Rule struct {
	Column string `json:"column"`
	Keep   string `json:"keep"`
	On     bool   `json:"on"`
}

// LeftOut is a table that could not be restored. Its objects stay in the store.
type LeftOut struct {
	ID     table.ID `json:"id"`
	Table  string   `json:"table,omitempty"` // the last name that the store knows, if any
	Reason string   `json:"reason"`
	// Already says that the backup did without it too, so that it is not lost by this restore.
	Already bool `json:"already,omitempty"`
}

// Foreign is a catalog or a backup that comes from a restore on another copy of the store, since which this store has gone on.
type Foreign struct {
	Source string `json:"source"`
	// Used says that clients may have used it since, so that passing it over is among the Losses.
	Used bool `json:"used"`
	// Unfinished says that it comes from a restore on this store instead, which was cut short.
	Unfinished bool `json:"unfinished,omitempty"`
}

func (f Foreign) String() string {
	if f.Unfinished {
		return f.Source + " is passed over. It comes from a restore that was cut short, and this store has gone on since."
	}
	return f.Source + " is passed over. It comes from a restore on another copy of the store, as in a rehearsal, and this store has gone on since."
}

// Losses describes all that clients may have been told was saved, and that the restore leaves out or undoes.
func (r *Report) Losses() (losses []string) {
	losses = append(r.doubts(), r.LostOfCut...)
	for _, f := range r.Foreign {
		if f.Used {
			losses = append(losses, f.String()+" Whatever clients did with that copy is left out, and this store's own history is kept. Check --store.")
		}
	}
	if r.OtherCopy {
		losses = append(losses, "the catalog or the backup comes from a restore on another copy of the store, and what was done there replaces this store's own history. "+
			"That is right if this store is an old copy. If that was a rehearsal, do not accept this: restore into an empty catalog, from a backup of the real cluster or from none.")
	}
	for _, o := range r.Tables {
		losses = append(losses, o.allLosses()...)
	}
	for _, t := range r.LeftOut {
		if !t.Already {
			losses = append(losses, t.String())
		}
	}
	if r.UnsignedSettings != "" {
		losses = append(losses, r.UnsignedSettings+" is not signed with this cluster's secret, so the tokens, namespaces, topics and settings that only such objects have are left out. "+
			"If the secret has been changed since nodes last ran, give the former one as --previous-secret-file.")
	}
	if r.SettingsGap != "" {
		losses = append(losses, "the settings log is damaged or has a gap at "+r.SettingsGap+". Any earlier token may have been revoked there, "+
			"so all of those are left out. Namespaces, the number of groups, the settings and Kafka topics may be out of date, so a topic may lead to a former table: "+
			"check `turntable topics` before producers come back. A later backup has what is missing.")
	}
	if r.LostGraveKey {
		losses = append(losses, "if the secret is not the cluster's first, tables with newest_by forget which keys have been removed, so an older row that comes late brings its key back. "+
			"To keep them, give a backup, or the secret with which nodes last ran as --previous-secret-file.")
	}
	if r.LostDigestKey {
		losses = append(losses, "if the secret is not the cluster's first, a repeat of a write from before this restore can't be told from another body under its name, "+
			"so both get 504, and neither lands. To avoid that, give a backup, or the secret with which nodes last ran as --previous-secret-file.")
	}
	if r.StrayPacks > 0 {
		losses = append(losses, fmt.Sprintf("the main store has %d packs that the pack stores lack, so it may be a copy from before the packs were moved. "+
			"Those packs are used, but writes that were checkpointed after that copy was made may be missing.", r.StrayPacks))
	}
	if r.EmptyPackStores > 0 {
		losses = append(losses, fmt.Sprintf("%d pack stores are empty, or not those that the cluster had last, and nodes have run since the backup. "+
			"Writes that no checkpoint has, from before or after it, may have had all their copies there.", r.EmptyPackStores))
	}
	if r.LogHole != "" {
		losses = append(losses, "a part of the version log is lost or damaged, in "+r.LogHole+". It may have had a table's last versions, and later writes may get other versions than they had. "+
			"Those writes also get new Kafka offsets, so consumers may get their records a second time.")
	}
	if r.LostPacks > 0 {
		losses = append(losses, fmt.Sprintf("the store has %d packs that may be newer than the backup, with rows that no checkpoint and no logged version accounts for. "+
			"They may be repeats, copies or failed writes. They can have been acknowledged only if the version log was off or has lost its end.", r.LostPacks))
	}
	return losses
}

func (t LeftOut) String() string {
	return fmt.Sprintf("the table %s (id %d) is left out. It is in no backup given, and %s.", cmp.Or(t.Table, "of unknown name"), t.ID, t.Reason)
}

func (o *Outcome) allLosses() (losses []string) {
	for _, loss := range o.Losses {
		losses = append(losses, fmt.Sprintf("in %s, %s.", o.Table, loss))
	}
	if o.DroppedIn != 0 {
		losses = append(losses, fmt.Sprintf("this brings back a dropped table. %s was dropped in version %d, which is lost. Drop it again.", o.Table, o.DroppedIn))
	}
	if o.LostDeletes > 0 {
		losses = append(losses, fmt.Sprintf("this restore may bring deleted rows back. Deletes that were begun on %s and are lost: %d. "+
			"Send its recent deletes again; their conditions are stored nowhere.", o.Table, o.LostDeletes))
	}
	for _, change := range o.LostChanges {
		losses = append(losses, fmt.Sprintf("in %s, %s.", o.Table, change))
	}
	return losses
}

// LossError is the refusal of a restore whose losses the operator has not accepted.
type LossError struct{ Losses []string }

func (e *LossError) Error() string {
	return "nothing has been changed, because this restore would lose data:\n  - " + strings.Join(e.Losses, "\n  - ") +
		"\nPut back what is missing if you can: a newer backup, the catalog's disk, the objects, or the --pack-stores that the packs were moved to. " +
		"Otherwise run this again with --accept-loss, which keeps everything else."
}
