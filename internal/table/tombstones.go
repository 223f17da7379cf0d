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

// KeyHeader has the table's key, as an object, if consumers get such a tombstone without a value. The Kafka key may be something else.
const KeyHeader = "turntable-key"

// firstTombstonesPart is the number of the first part that has them. It is far above that of any other part.
const firstTombstonesPart = 1 << 20

// TombstonesPart is Part for a file of tombstones. Those come before an update's new rows.
func (n Name) TombstonesPart(i int) Name { return n.Part(firstTombstonesPart + i) }

// HasTombstones reports whether w is such a part.
func (w *Write) HasTombstones() bool {
	return w.Name.Kind == ByPart && w.Name.Sequence >= firstTombstonesPart
}

// Tombstones returns how many r's removal brings. They are its first rows.
func (r *Record) Tombstones() (n int64) {
	for i := 1; r.Change.Removal != nil && i < len(r.Writes) && r.Writes[i].HasTombstones(); i++ {
		n += r.Writes[i].Rows
	}
	return n
}

// LacksTombstones reports whether r, which must be a keyed table's, takes keys and does not say which.
// Those are the deletes and expiries from before FormatTombstones, and those that have given up lost rows.
func (r *Record) LacksTombstones() bool {
	return r.Removed() > 0 && !r.Settles() && r.Rows() == 0
}

const tombstonesExtension = "tombstones"

// NewTombstonesKey is NewPartKey for them. A removal leaves unused ones behind whenever its rows change before it lands.
func NewTombstonesKey(id ID, e Epoch) string {
	return NewObjectKey(id, partFolder, e, tombstonesExtension)
}

// IsTombstonesKey reports whether a key is from NewTombstonesKey.
func IsTombstonesKey(key string) bool { return strings.HasSuffix(key, "."+tombstonesExtension) }

func endsInTombstones(writes []Write) bool {
	return len(writes) > 0 && writes[len(writes)-1].HasTombstones()
}
