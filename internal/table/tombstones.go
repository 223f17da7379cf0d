package table

import "strings"

// A key never leaves a keyed table without a change that says so. A delete, an expiry or an engine's update brings a tombstone
// for each key that it takes, as parts of its own version. A tombstone is a row with DeletedColumn that LacksNewestBy.
// Its key has no row by then, so it changes no read and leaves no grave. It is there for those who keep a copy of the table.
// journal/r7-copies-of-keyed-tables.md has the reasons.

// FormatTombstones lets a Delete or an Expire have parts.
const FormatTombstones = FormatContracts

// CauseHeader marks such a tombstone in the place of a Kafka record, since one from a producer does leave a grave. Its value is the version's Kind.
const CauseHeader = "turntable-cause"

// Tombstones returns how many rows a Delete or an Expire brings. An Update has its own before its new rows, and they count among those.
func (r *Record) Tombstones() int64 {
	if r.Kind != Delete && r.Kind != Expire {
		return 0
	}
	return r.Rows()
}

// LacksTombstones reports whether r, which must be a keyed table's, takes keys and does not say which.
// Those are the deletes and expiries from before FormatTombstones, and those that have given up lost rows.
func (r *Record) LacksTombstones() bool {
	return r.Removed() > 0 && !r.Settles() && r.Rows() == 0
}

const tombstonesExtension = "tombstones"

// NewTombstonesKey is NewPartKey for a Delete or an Expire. Those leave unused parts behind whenever their rows change before they land.
func NewTombstonesKey(id ID, e Epoch) string {
	return NewObjectKey(id, partFolder, e, tombstonesExtension)
}

// IsTombstonesKey reports whether a key is from NewTombstonesKey.
func IsTombstonesKey(key string) bool { return strings.HasSuffix(key, "."+tombstonesExtension) }

func endsInTombstones(writes []Write) bool {
	return len(writes) > 0 && IsTombstonesKey(writes[len(writes)-1].File.Object)
}
