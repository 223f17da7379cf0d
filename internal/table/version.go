package table

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Incarnation identifies one start, or one rejoin, of one node. The catalog hands
// them out, from 1, and never gives one twice.
type Incarnation uint64

// IncarnationsPerEpoch makes a restore's new epoch, which no earlier restore had, the source of
// incarnations that no node had: that would take a million joins in every half minute.
const IncarnationsPerEpoch = 1_000_000

// RestoredIn returns the epoch of the last restore before i was given out, or 0 if there was none.
func (i Incarnation) RestoredIn() Epoch { return Epoch(i / IncarnationsPerEpoch) }

// IsRestore reports whether i is a restore's own, and no node's.
func (i Incarnation) IsRestore() bool { return i != 0 && i%IncarnationsPerEpoch == 0 }

// Ticket is a place in the line for a group's turn.
type Ticket struct {
	Counter     uint64
	Incarnation Incarnation
}

// Less reports whether t is served before u.
func (t Ticket) Less(u Ticket) bool {
	return cmp.Or(cmp.Compare(t.Counter, u.Counter), cmp.Compare(t.Incarnation, u.Incarnation)) < 0
}

// IsZero reports whether t is no ticket at all.
func (t Ticket) IsZero() bool { return t == Ticket{} }

func (t Ticket) String() string { return fmt.Sprintf("%d.%d", t.Counter, t.Incarnation) }

// Epoch is the cluster's coarse logical time: one counter in the catalog, which a node
// may advance once it has watched it stand still for an epoch's length. Every object is
// named after the epoch it was uploaded in, and a swap is refused if it brings in an
// object whose epoch has closed. So garbage collection needs no clock: what is unreferenced after
// its epoch closed is unreferenced for good.
type Epoch uint64

const (
	// EpochLength is the least time between two advances, unless a test shortens it.
	EpochLength = 30 * time.Second
	// OpenEpochs is how many epochs are open at once, the current one included.
	OpenEpochs = 3
	// NameEpochs is for how many epochs after its landing a repeat of a write with a name that expires
	// may begin: over 15 minutes, and longer than any copy of the write stays committable. See KeyEpochs.
	NameEpochs = 34
)

// ClosedAt reports whether objects of epoch e can no longer be committed in epoch now.
func (e Epoch) ClosedAt(now Epoch) bool { return now >= e+OpenEpochs }

// Kind is what a version did.
type Kind uint8

// The kinds of version. Only an Append and an Update add rows, but for tombstones.go.
const (
	Append Kind = iota + 1
	AddColumn
	Checkpoint
	// These are the alterations: see alter.go.
	RenameColumn
	WidenColumn
	DropColumn
	RenameTable
	DropTable
	UndropTable
	EraseTable
	Delete
	Expire
	SetRetention
	SetRescue // an alteration too
	// Update removes rows and adds others. It lands only if all that it removes are still there.
	Update
	// EditTable is an alteration too: see edit.go.
	EditTable
)

func (k Kind) String() string {
	switch k {
	case Append:
		return "append"
	case AddColumn:
		return "add_column"
	case Checkpoint:
		return "checkpoint"
	case RenameColumn, WidenColumn, DropColumn, RenameTable, DropTable, UndropTable, EraseTable:
		return alterationNames[k-RenameColumn]
	case Delete:
		return "delete"
	case Expire:
		return "expire"
	case SetRetention:
		return "set_retention"
	case SetRescue:
		return "set_rescue"
	case Update:
		return "update"
	case EditTable:
		return "edit_table"
	}
	return "unknown"
}

// RowID is a row's place in its table's order, counted from 0. No compaction changes it.
type RowID int64

// Record is one version of a table. Its parent is always Version-1.
type Record struct {
	Future  Future
	Version uint64
	Kind    Kind
	Time    int64 // Unix microseconds; never below the parent's. For people, not for safety.
	Ticket  Ticket
	Node    string // the holder's name
	Epoch   Epoch  // at least the epoch of each write's oldest object
	// FirstRow is the id of its first row, and TableRows how many rows the table has after it.
	FirstRow  RowID
	TableRows int64
	Rejects   RejectCounts // after it
	// Writes are in the order that their rows are read. A version that is no Append starts with
	// one without rows, so that it too lands exactly once. See Removal for its file. Only an
	// Update and a removal with tombstones have more, which are that one's parts.
	Writes []Write
	Change Change // unless Kind is Append

	// These are zero before FormatLanes, and in the archived history. See lane.go.
	Cursor Cursor
	MadeIn Epoch // had begun before its swap
	// Anchor is 0 unless the version is foreseen. It is then the catalog's revision at the table's last anchor, or at a later swap.
	Anchor int64
}

// Restorer is the Node of a version that a restore has made.
const Restorer = "restore"

// RestoredGenerations is at most the generation of a table that has lost versions in a restore, and above any other's.
const RestoredGenerations = 1_000_000

// HasLostSince reports whether a restore after epoch e has found that the table may have lost something.
// Such a restore raises the generation to its own epoch times RestoredGenerations.
func (r *Root) HasLostSince(e Epoch) bool { return Epoch(r.Generation/RestoredGenerations) > e }

// Change is what a version other than an Append does to the table's root.
type Change struct {
	Kind Kind
	// By is the name of the token that asked for it. It is empty for what maintenance does.
	By string

	// Generation is that of the root which an AddColumn or an alteration was made for.
	Generation uint64
	Column     Column // AddColumn, as RenameColumn or WidenColumn leaves it, and SetRescue unless that turns it off
	Alteration

	// Checkpoint: Manifest replaces Base, and covers the versions up to Through.
	Base, Manifest string
	Through        uint64
	Unerased       Epoch // becomes the root's

	Removal   *Removal  // Delete, Expire, Update
	Retention Retention // SetRetention
	Edit      *Edit     // EditTable
	// Rules, unless it is 0, is the root's after a SetRetention, which lands only if that is one more than before.
	Rules uint64
	// Renumbering may come with a new name, or with a restore's edit.
	Renumbering *Renumbering
}

// Head sums up a table's newest version. It is not stored: the catalog always keeps that
// version's record, and a table without any record is at version 0.
type Head struct {
	Version uint64
	Ticket  Ticket
	Time    int64
	Rows    int64
	NextRow RowID
	Rejects RejectCounts
}

// Rows returns how many rows r adds.
func (r *Record) Rows() (n int64) {
	for i := range r.Writes {
		n += r.Writes[i].Rows
	}
	return n
}

// Apart returns a record for each write of some records that has rows, with only its version and its first
// row's id besides. So some writes can be left out, and the rows of the others keep their ids.
func Apart(records []Record) (apart []Record) {
	for i := range records {
		next := records[i].FirstRow
		for _, w := range records[i].Writes {
			if w.Rows > 0 {
				apart = append(apart, Record{Version: records[i].Version, FirstRow: next, Writes: []Write{w}})
			}
			next += RowID(w.Rows)
		}
	}
	return apart
}

// Follow makes r, whose writes are set, the version after h.
func (r *Record) Follow(h Head) {
	r.Version, r.Time = h.Version+1, max(r.Time, h.Time)
	r.FirstRow, r.TableRows = h.NextRow, h.Rows+r.Rows()-r.Removed()
	added := r.rejected()
	r.Rejects = RejectCounts{Received: h.Rejects.Received + added, Held: h.Rejects.Held + added - r.RemovedOf(OfRejects)}
}

// Head returns the table's head once r has landed.
func (r *Record) Head() Head {
	return Head{Version: r.Version, Ticket: r.Ticket, Time: r.Time, Rows: r.TableRows, NextRow: r.FirstRow + RowID(r.Rows()), Rejects: r.Rejects}
}

// Root is the part of a table that appends leave alone.
type Root struct {
	Name   string // canonical
	Schema Schema
	Intake Intake
	// Keyed is Schema.IsKeyed, for those who have the root without its columns.
	Keyed bool
	// ShedOrder is set only by ShedColumns, and is never stored. See SortedBy.
	ShedOrder string
	// LastField is the highest field id that the table has ever used.
	LastField FieldID
	// Generation counts the table's alterations.
	Generation uint64
	// Dropped, unless it is 0, is the epoch in which the table was dropped. No name leads to it then.
	Dropped Epoch
	// Erased says that it can no longer be brought back, and gets no more versions.
	Erased bool
	// Manifest is the object that lists the data files, history and dedup index of the
	// versions up to Through. It is empty before the first checkpoint.
	Manifest string
	Through  uint64
	// Unerased, unless it is 0, says that the archive still has values of rows that were removed
	// in the epoch before it, or later. It spares maintenance a look at every manifest.
	Unerased    Epoch
	Retention   Retention
	Annotations Annotations
	// Rules counts the changes of Retention since FormatGuarded. They leave the generation alone, which spares
	// readers and writers. So this is what keeps a late copy of one from undoing the next.
	Rules uint64
	Jumps Jumps
}

// NewRoot returns the root of a new table, whose columns it numbers from 1.
func NewRoot(name string, columns Schema) Root {
	r := Root{Name: name, Keyed: columns.IsKeyed()}
	r.Schema = columns.mapIDs(func(FieldID) FieldID { r.LastField++; return r.LastField })
	return r
}

// Size is at least how many bytes its columns, their earlier names and its annotations take when it is stored.
func (r *Root) Size() int {
	return r.Intake.renamedBytes() + r.Intake.droppedBytes() + r.Annotations.Size() + r.Schema.Size()
}

// Size is at least how many bytes the columns take when they are stored.
func (s Schema) Size() (n int) {
	const bytesPerColumn = 80 // besides its name
	for i := range s {
		if n += bytesPerColumn + len(s[i].Name); s[i].Type.IsNested() {
			n += s[i].Type.Fields().Size()
		}
	}
	return n
}

// Apply returns the root after c, or the reason why c cannot follow r.
func (r Root) Apply(c Change) (Root, error) {
	if r.Erased || c.Kind != Append && c.Kind != Checkpoint && c.Generation != r.Generation {
		return r, ErrStale
	}
	r.Intake = r.Intake.After(&c)
	switch c.Kind {
	case RenameColumn, WidenColumn, DropColumn, RenameTable, DropTable, UndropTable, EraseTable, SetRescue, EditTable:
		return r.alter(c)
	case AddColumn:
		name := folded(c.Column.Name)
		if slices.ContainsFunc(r.Schema, func(old Column) bool { return folded(old.Name) == name }) {
			return r, ErrExists
		}
		if c.Column.Required {
			return r, Invalidf("column %q must be optional: older rows have no value for it", c.Column.Name)
		}
		column, err := r.number(c.Column, c.NewFields())
		r.Schema = append(slices.Clip(r.Schema), column)
		return r, cmp.Or(err, column.validate(len(r.Schema)-1), r.Schema.checkWidth())
	case Checkpoint:
		if c.Base != r.Manifest || c.Through < r.Through {
			return r, ErrSuperseded
		}
		r.Manifest, r.Through, r.Unerased = c.Manifest, c.Through, c.Unerased
	case SetRetention:
		r.Retention, r.Rules = c.Retention, max(r.Rules, c.Rules)
		return r, c.Retention.check(r.Schema)
	case Expire:
		if byRule := !r.Retention.IsZero() && c.Removal.Rule == r.Retention; !byRule && !c.IsPurge() {
			return r, ErrSuperseded // the rule has changed, and may now keep these rows
		}
	case Append, Delete, Update:
	}
	return r, nil
}

// Snapshot is a table as one atomic read of the catalog found it.
type Snapshot struct {
	ID   ID
	Head Head
	Root Root
	// Tail is the newest records, oldest first, without gaps, ending at Head. It starts
	// after Root.Through, or after the version that the reader asked from if that is later.
	Tail  []Record
	Epoch Epoch // the cluster's, at that moment
	// Changed is the catalog's revision of the table's last change but for foreseen versions.
	Changed int64
}
