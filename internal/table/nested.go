package table

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"weak"
)

// A value of a nested type is a run of entries, and each entry has a value for each of the type's fields. A struct has
// one entry. A list has any number, with the one field "element", and so has a map, with "key" and "value".

// Bounds on a nested type. Its fields also count as columns towards MaxColumns.
const (
	// MaxDepth is within what Arrow's readers take. They stop at 64 levels, and count two for a map.
	MaxDepth = 24
	// maxPathSize bounds the names on the way to a field, which a Parquet footer repeats for each row group.
	maxPathSize = 1024
)

// nesting is what a nested Type holds. Equal ones are one object, so that types can be compared with ==.
type nesting struct {
	fields     Schema
	positions  map[string]int
	count      int // of the fields at all depths
	plainNames bool
}

var nestings = struct {
	sync.Mutex
	byKey map[string]weak.Pointer[nesting]
}{byKey: map[string]weak.Pointer[nesting]{}}

// StructOf returns the type of a struct with these fields.
func StructOf(fields ...Column) Type { return Type{Primitive: Struct}.WithFields(fields) }

// ListOf returns the type of a list whose elements may be null.
func ListOf(element Type) Type {
	return Type{Primitive: List}.WithFields(Schema{{Name: "element", Type: element}})
}

// MapOf returns the type of a map whose values may be null.
func MapOf(key, value Type) Type {
	return Type{Primitive: Map}.WithFields(Schema{{Name: "key", Type: key, Required: true}, {Name: "value", Type: value}})
}

// WithFields returns a nested type of t's kind with other fields.
func (t Type) WithFields(fields Schema) Type {
	var key []byte
	for _, f := range fields { // An inner nesting lives as long as the outer one does, so its address stands for it.
		key = fmt.Appendf(key, "%d%q%t %d %d %d %p;", f.ID, f.Name, f.Required, f.Type.Primitive, f.Type.Precision, f.Type.Scale, f.Type.nesting)
	}
	nestings.Lock()
	defer nestings.Unlock()
	if t.nesting = nestings.byKey[string(key)].Value(); t.nesting == nil {
		t.nesting = newNesting(fields)
		nestings.byKey[string(key)] = weak.Make(t.nesting)
		runtime.AddCleanup(t.nesting, forgetNesting, string(key))
	}
	return t
}

func newNesting(fields Schema) *nesting {
	n := &nesting{fields: slices.Clip(slices.Clone(fields)), positions: make(map[string]int, len(fields)), count: fields.Width(), plainNames: true}
	for i, f := range fields {
		n.positions[f.Name] = i
		n.plainNames = n.plainNames && !strings.ContainsFunc(f.Name, func(r rune) bool { return r < ' ' || r == '"' || r == '\\' })
	}
	return n
}

func forgetNesting(key string) {
	nestings.Lock()
	defer nestings.Unlock()
	if nestings.byKey[key].Value() == nil {
		delete(nestings.byKey, key)
	}
}

// IsNested reports whether t is a struct, a list or a map.
func (t Type) IsNested() bool { return t.nesting != nil }

// Repeats reports whether t is a list or a map.
func (t Type) Repeats() bool { return t.Primitive == List || t.Primitive == Map }

// Fields returns those of a nested type, and none for another. The caller must not change them.
func (t Type) Fields() Schema {
	if t.nesting == nil {
		return nil
	}
	return t.nesting.fields
}

// FieldNamed returns the position of one of a nested type's fields.
func (t Type) FieldNamed(name []byte) (position int, found bool) {
	position, found = t.nesting.positions[string(name)]
	return position, found
}

// HasPlainNames reports whether JSON spells the names of a nested type's fields without escapes.
func (t Type) HasPlainNames() bool { return t.nesting.plainNames }

// Width counts t's fields at all depths.
func (t Type) Width() int {
	if t.nesting == nil {
		return 0
	}
	return t.nesting.count
}

// Width counts the columns, and their fields at all depths.
func (s Schema) Width() int {
	n := len(s)
	for i := range s {
		n += s[i].Type.Width()
	}
	return n
}

// Leaves returns the columns and fields that are not nested, in the order in which a data file has them.
func (s Schema) Leaves() Schema { return s.leaves(true) }

// SingleLeaves is Leaves without those in lists and maps. A row has at most one value in each.
func (s Schema) SingleLeaves() Schema { return s.leaves(false) }

func (s Schema) leaves(repeated bool) (leaves Schema) {
	if s.Width() == len(s) {
		return s
	}
	for _, c := range s {
		if !c.Type.IsNested() {
			leaves = append(leaves, c)
		} else if repeated || !c.Type.Repeats() {
			leaves = append(leaves, c.Type.Fields().leaves(repeated)...)
		}
	}
	return leaves
}

// StructFields returns the fields that a read can name as it does a column, under names such as "address.zip".
// Where two have one name, or a column has it, the first counts.
func (s Schema) StructFields() (fields Schema) {
	add := func(c *Column) {
		if c.Type.Primitive != Struct {
			return
		}
		for _, f := range c.Type.Fields() {
			f.Name, f.Required = c.Name+"."+f.Name, c.Required && f.Required
			fields = append(fields, f)
		}
	}
	for i := range s {
		add(&s[i])
	}
	for i := 0; i < len(fields); i++ { //nolint:intrange // It grows meanwhile.
		add(&fields[i])
	}
	return fields
}

// Format returns the lowest format at which a cluster may have a table with these columns.
func (s Schema) Format() Format {
	if s.HasFilled() {
		return FormatFilled
	}
	return OldestFormat
}

// checkFields reports why c, whose Name is its whole path, can't have its type at that depth.
func (c Column) checkFields(depth int) error {
	fields, seen := c.Type.Fields(), map[string]bool{}
	switch key := c.Type.Primitive == Map; {
	case len(c.Name) > maxPathSize:
		return Invalidf("the names on the way to the field %.64q... may take %d bytes together", c.Name, maxPathSize)
	case !c.Type.IsNested():
		return nil
	case depth >= MaxDepth:
		return errTooDeep
	case len(fields) == 0:
		return Invalidf("the struct %q needs a field", c.Name)
	case key && slices.Contains([]Primitive{Float, Double, JSON, Struct, List, Map}, fields[0].Type.Primitive):
		return Invalidf("the keys of the map %q can't be %s", c.Name, fields[0].Type)
	}
	for i, f := range fields {
		if err := f.checkShape(i); err != nil {
			return fmt.Errorf("in %q: %w", c.Name, err)
		}
		name := foldedByJava(f.Name)
		if f.Name = c.Name + "." + f.Name; seen[name] {
			return Invalidf("the field %q is listed twice; names must differ by more than case", f.Name)
		}
		seen[name] = true
		if err := f.checkFields(depth + 1); err != nil {
			return err
		}
	}
	return nil
}

var errTooDeep = Invalidf("a type may nest %d levels deep", MaxDepth)

func (s Schema) checkWidth() error {
	if width := s.Width(); width > MaxColumns {
		return Invalidf("a table can have at most %d columns, counting the fields in them, not %d", MaxColumns, width)
	}
	return nil
}
