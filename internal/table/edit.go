package table

import (
	"maps"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// These keep the largest swap within what the catalog takes.
const (
	// MaxEditSteps bounds the changes to columns in one version.
	MaxEditSteps = 100
	// MaxAnnotationBytes bounds Annotations.Size.
	MaxAnnotationBytes = 16 << 10
)

// Annotations is what Iceberg engines have noted about a table. It is kept for them, and means nothing here, but for inferredProperty and Publishing.
type Annotations struct {
	Properties map[string]string
	Comments   map[FieldID]string // on columns
}

// inferredProperty has the last field id of the columns whose types `turntable load` has inferred. It is
// stored with the table's first root, so that no crash can leave those types looking as if they had been chosen.
const inferredProperty = "turntable.inferred-through-field"

// MarkInferred says so of all the columns of a new root.
func (r *Root) MarkInferred() {
	r.Annotations.Properties = map[string]string{inferredProperty: strconv.Itoa(int(r.LastField))}
}

// Inferred returns the present names of those columns.
func (r *Root) Inferred() (names []string) {
	last, _ := strconv.Atoi(r.Annotations.Properties[inferredProperty]) // An engine may have set it to anything.
	for _, c := range r.Schema {
		if int(c.ID) <= last {
			names = append(names, c.Name)
		}
	}
	return names
}

// Size is about how many bytes a takes when it is stored.
func (a Annotations) Size() (n int) {
	const perEntry = 8
	for key, value := range a.Properties {
		n += perEntry + len(key) + len(value)
	}
	for _, comment := range a.Comments {
		n += perEntry + len(comment)
	}
	return n
}

// Check refuses annotations that are too large.
func (a Annotations) Check() error {
	if a.Size() > MaxAnnotationBytes {
		return Invalidf("properties and comments may take %d bytes together, and these take %d", MaxAnnotationBytes, a.Size())
	}
	return nil
}

// Equal reports whether a and b say the same.
func (a Annotations) Equal(b Annotations) bool {
	return maps.Equal(a.Properties, b.Properties) && maps.Equal(a.Comments, b.Comments)
}

// Edit is what an EditTable does: one ALTER TABLE of an engine's, which lands whole or not at all.
type Edit struct {
	// Steps each add, rename, widen or drop a column, in this order of time. They have no generation of their own.
	Steps []Change
	// Annotations replace Former, the root's.
	Annotations, Former Annotations
}

var stepKinds = []Kind{AddColumn, RenameColumn, WidenColumn, DropColumn}

// Steps returns the changes that c consists of, in order: an edit's, or else c itself.
func (c *Change) Steps() []Change {
	if c.Edit != nil {
		return c.Edit.Steps
	}
	return []Change{*c}
}

// Size is the most bytes that e, which may be nil, adds to a swap, in its record and in the root.
func (e *Edit) Size() int {
	if e == nil {
		return 0
	}
	return len(Marshal(e.proto())) + len(e.Steps)*MaxColumnNameSize + e.Annotations.Size()
}

// FieldsSize is the most bytes that the fields of the nested columns which c changes add to a swap, in its record and in the root.
func (c *Change) FieldsSize() (n int) {
	for _, step := range c.Steps() {
		n += 2*step.Column.Type.Fields().Size() + step.Was.Type.Fields().Size()
	}
	return n
}

// edit leaves the generation as it is.
func (r Root) edit(e *Edit) (_ Root, err error) {
	if len(e.Steps) > MaxEditSteps {
		return r, Invalidf("one statement may make %d changes to columns, not %d", MaxEditSteps, len(e.Steps))
	}
	generation := r.Generation
	for _, step := range e.Steps {
		step.Generation = r.Generation
		if r, err = r.Apply(step); err != nil {
			return r, err
		}
	}
	r.Generation, r.Annotations = generation, e.Annotations
	return r, e.Annotations.Check()
}

func (a Annotations) proto() *pb.Annotations {
	if a.Size() == 0 {
		return nil
	}
	p := &pb.Annotations{Properties: a.Properties, Comments: map[int32]string{}}
	for id, comment := range a.Comments {
		p.Comments[int32(id)] = comment
	}
	return p
}

func annotationsFromProto(p *pb.Annotations) Annotations {
	a := Annotations{Properties: p.GetProperties()}
	if len(p.GetComments()) > 0 {
		a.Comments = map[FieldID]string{}
	}
	for id, comment := range p.GetComments() {
		a.Comments[FieldID(id)] = comment
	}
	return a
}

func (e *Edit) proto() *pb.Change_Edit {
	p := &pb.Change_Edit{Annotations: e.Annotations.proto(), Former: e.Former.proto()}
	for i := range e.Steps {
		p.Steps = append(p.Steps, e.Steps[i].Proto())
	}
	return p
}

func editFromProto(p *pb.Change_Edit) (*Edit, error) {
	e := &Edit{Annotations: annotationsFromProto(p.GetAnnotations()), Former: annotationsFromProto(p.GetFormer())}
	for _, stored := range p.GetSteps() {
		step, err := ChangeFromProto(stored)
		if err != nil {
			return nil, err
		} else if !slices.Contains(stepKinds, step.Kind) {
			return nil, ErrMalformed
		}
		e.Steps = append(e.Steps, step)
	}
	return e, CheckKnown(p, p.GetAnnotations(), p.GetFormer())
}
