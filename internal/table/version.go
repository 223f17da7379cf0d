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

// Ticket is a place in the line for a table's turn.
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
// object whose epoch has closed. So clean-up needs no clock: what is unreferenced after
// its epoch closed is unreferenced for good.
type Epoch uint64

const (
	// EpochLength is the least time between two advances, unless a test shortens it.
	EpochLength = 30 * time.Second
	// OpenEpochs is how many epochs are open at once, the current one included.
	OpenEpochs = 3
	// NameEpochs is for how many epochs after its landing a ByKey or ByNode name must be
	// remembered: over 15 minutes, and longer than any copy of the write stays committable.
	NameEpochs = 34
)

// ClosedAt reports whether objects of epoch e can no longer be committed in epoch now.
func (e Epoch) ClosedAt(now Epoch) bool { return now >= e+OpenEpochs }

// Kind is what a version did.
type Kind uint8

// The kinds of version. Only an Append adds rows.
const (
	Append Kind = iota + 1
	AddColumn
	Checkpoint
)

func (k Kind) String() string {
	switch k {
	case Append:
		return "append"
	case AddColumn:
		return "add_column"
	case Checkpoint:
		return "checkpoint"
	}
	return "unknown"
}

// Record is one version of a table. Its parent is always Version-1.
type Record struct {
	Version uint64
	Kind    Kind
	Time    int64 // Unix microseconds; never below the parent's. For people, not for safety.
	Ticket  Ticket
	Node    string // the holder's name
	Epoch   Epoch  // at least the epoch of every object that the version brings in
	// Writes are in the order that their rows are read. A version that is no Append has
	// exactly one, without rows or a file, so that it too lands exactly once.
	Writes []Write
	Change Change // unless Kind is Append
}

// Change is what a version other than an Append does to the table's root.
type Change struct {
	Kind Kind

	Column Column // AddColumn

	// Checkpoint: Manifest replaces Base, and covers the versions up to Through.
	Base, Manifest string
	Through        uint64
}

// Head is a table's version pointer: the one value that every swap compares and replaces.
type Head struct {
	Version uint64
	Ticket  Ticket
	Time    int64
	Rows    int64
}

// After returns the head once r, its child, has landed.
func (h Head) After(r *Record) Head {
	next := Head{Version: r.Version, Ticket: r.Ticket, Time: r.Time, Rows: h.Rows}
	for i := range r.Writes {
		next.Rows += r.Writes[i].Rows
	}
	return next
}

// Root is the part of a table that appends leave alone.
type Root struct {
	Schema Schema
	// Manifest is the object that lists the merged files, history and write names of the
	// versions up to Through. It is empty before the first checkpoint.
	Manifest string
	Through  uint64
}

// Apply returns the root after c, or the reason why c cannot follow r.
func (r Root) Apply(c Change) (Root, error) {
	switch c.Kind {
	case AddColumn:
		name := folded(c.Column.Name)
		if slices.ContainsFunc(r.Schema, func(old Column) bool { return folded(old.Name) == name }) {
			return r, ErrExists
		}
		if c.Column.Required {
			return r, Invalidf("column %q must be optional: older rows have no value for it", c.Column.Name)
		}
		r.Schema = append(slices.Clip(r.Schema), c.Column)
		return r, c.Column.validate(len(r.Schema) - 1)
	case Checkpoint:
		if c.Base != r.Manifest || c.Through < r.Through {
			return r, ErrSuperseded
		}
		r.Manifest, r.Through = c.Manifest, c.Through
	case Append:
	}
	return r, nil
}

// Snapshot is a table as one atomic read of the catalog found it.
type Snapshot struct {
	Table string
	Head  Head
	Root  Root
	// Tail is the newest records, oldest first, without gaps, ending at Head. It starts
	// after Root.Through, or after the version that the reader asked from if that is later.
	Tail  []Record
	Epoch Epoch // the cluster's, at that moment
}
