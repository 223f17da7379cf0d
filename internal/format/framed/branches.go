package framed

import (
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A row does not always show which branch of an Avro union a value had: the double 2.0 looks like the long 2, and a struct
// takes the fields of any record. So the branches of unions with several types are kept beside the row, for consumers.

// unionPlace is one union of a schema, within one of the record's own fields. So a dropped column does not shift the branches of the others.
type unionPlace struct{ field, union int32 }

// branch is the one that a value had. A null has none.
type branch struct {
	unionPlace
	index int32
	// isBare says that the row has the value itself, although its union is tagged.
	isBare bool
}

// unwrapped returns the position of the value that a type is to be given. It leaves out the {"BRANCH": value} of a tagged union,
// unless the type is json or has a field for that branch. So a column goes on taking its values when their union gains another type.
func (t *tape) unwrapped(at int32, to table.Type) int32 {
	if !t.values[at].isTag || to.Primitive == table.JSON {
		return at
	}
	inner, hasField := &t.values[at+1], false
	if to.Primitive == table.Struct {
		_, hasField = to.FieldNamed(inner.name)
	}
	for i := at + 2; i < inner.end && hasField; i = t.values[i].end {
		hasField = string(t.values[i].name) != string(inner.name) // Otherwise it is for the record's field of that name.
	}
	if hasField {
		return at
	}
	return at + 1
}

// unwrap is unwrapped for a value that consumers will get back. A node that reads no notes takes it for the union's first type.
func (t *tape) unwrap(out *rows.Builder, at int32, to table.Type) int32 {
	tag := &t.values[at]
	if isKnown := out.TrustsNotes() || tag.isFirst; !isKnown || t.unwrapped(at, to) == at {
		return at
	}
	t.branches[tag.n].isBare = true
	return at + 1
}

// noteBranches gives a row three notes for each branch.
func (t *tape) noteBranches(out *rows.Builder) {
	for _, b := range t.branches {
		tag := 2 * b.index
		if b.isBare {
			tag++
		}
		out.Note(rows.BranchNotes, uint64(b.field), uint64(b.union), uint64(tag))
	}
}

// sortBranches undoes that.
func (e *Encoder) sortBranches(notes []int32) {
	clear(e.branchesAt)
	for ; len(notes) >= 3; notes = notes[3:] {
		b := branch{unionPlace{notes[0], notes[1]}, notes[2] / 2, notes[2]%2 == 1}
		e.branchesAt[b.unionPlace] = append(e.branchesAt[b.unionPlace], b)
	}
}

// takeBranch returns that of a union's next value, if the row has kept it.
func (e *Encoder) takeBranch(union int32) (_ branch, kept bool) {
	place := unionPlace{e.field, union}
	all := e.branchesAt[place]
	if len(all) == 0 {
		return branch{}, false
	}
	e.branchesAt[place] = all[1:]
	return all[0], true
}

// nextBranch is takeBranch for Avro.
func (e *Encoder) nextBranch(union *avroType) (branch, bool) {
	b, kept := e.takeBranch(union.number)
	return b, kept && b.index >= 0 && int(b.index) < len(union.inner)
}

// A google.protobuf.Value is null in a row if it is unset, and if it holds null. Those count as two branches, under its field's number.
const unset, holdsNull = 0, 1

// noteNull comes after such a field has been added.
func (t *tape) noteNull(f *messageField) {
	b, v := branch{unionPlace: unionPlace{t.field, int32(f.number)}, index: unset}, &t.values[len(t.values)-1]
	if string(v.text) == "null" {
		b.index = holdsNull
	} else if v.kind != null {
		return
	}
	t.branches = append(t.branches, b)
}

func (e *Encoder) appendNull(dst []byte, f *messageField) []byte {
	const nullValue = "\x08\x00" // on the wire
	if b, _ := e.takeBranch(int32(f.number)); b.index == holdsNull {
		return enclose(append(dst, nullValue...), len(dst), f)
	}
	return dst
}
