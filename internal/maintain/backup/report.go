package backup

import (
	"github.com/turntable-db/turntable/internal/table"
)

// Report tells what a restore has done.
type Report struct {
	Tables  []Outcome    `json:"tables"` // in order of name
	LeftOut []LeftOut    `json:"left_out,omitempty"`
	Format  table.Format `json:"format"`
	// FormatRaised says that only the store knew of that format, so the release before is now refused.
	FormatRaised bool `json:"format_raised,omitempty"`
}

// Outcome tells what became of one table.
type Outcome struct {
	Table string `json:"table"`
	// Saved is the table's version in the backup, or nil if the backup does not have it.
	Saved   *uint64 `json:"saved_version"`
	Version uint64  `json:"version"`
	Rows    int64   `json:"rows"`
	// Dropped says that it is restored as a dropped table, and Erased that it is not restored.
	Dropped bool `json:"dropped,omitempty"`
	Erased  bool `json:"erased,omitempty"`
	// DroppedIn, unless it is 0, is a lost version that dropped the table. The restore has undone that.
	DroppedIn uint64 `json:"dropped_in,omitempty"`
	// LostDeletes counts the deletes that were begun after Version. Their rows are back.
	LostDeletes int `json:"lost_deletes,omitempty"`
	// LostChanges describes the lost changes to its columns, name and retention, oldest first.
	LostChanges []string `json:"lost_changes,omitempty"`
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
}
