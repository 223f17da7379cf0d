package table

import "slices"

// A keyed table shows one row for each key. Its writes are appends like any other's, so it stores every change,
// and readers leave out those that have been superseded. See settlement.go, and docs/tables.md.

const (
	// MaxKeyColumns is the most columns that a key may have.
	MaxKeyColumns = 16
	// MaxKeys is the most keys that a table may have by default, with the removed ones that it remembers. To find the superseded
	// rows means reading every key, so beyond this a scan or an engine's load would wait for too long.
	MaxKeys = 50_000_000
)

// DeletedColumn is the field by which a row removes its key.
const DeletedColumn = "_turntable_deleted"

// The positions in ChangeSchema.
const (
	// ChangeDeleted is true or null. Such a row has made-up values in the required columns that it was not given.
	ChangeDeleted = iota
	// ChangeLacks is null, or one of the values below.
	ChangeLacks
	// ChangeSource is null, or the row's Source.
	ChangeSource
)

// What a row with DeletedColumn may lack.
const (
	LacksNewestBy = iota + 1 // a Kafka tombstone
	LacksKey                 // a truncation
	LacksAll                 // a record that is ignored. It is stored only so that it takes its place in its stream, and no read shows it.
)

// MaxChangeFields is how many ids are set aside for ChangeSchema.
const MaxChangeFields = 4

const firstChangeField = firstKafkaField - MaxChangeFields

// ChangeSchema is the hidden columns of a keyed table. Stored rows have them after the table's own, and before the Kafka columns.
var ChangeSchema = Schema{
	ChangeDeleted: {ID: firstChangeField, Name: DeletedColumn, Type: Type{Primitive: Boolean}},
	ChangeLacks:   {ID: firstChangeField + 1, Name: "_turntable_lacks", Type: Type{Primitive: Int}},
	ChangeSource:  {ID: firstChangeField + 2, Name: "_turntable_source", Type: Type{Primitive: Binary}},
}

// IsHidden reports whether id is of ChangeSchema or of KafkaSchema.
func (id FieldID) IsHidden() bool {
	return id >= firstChangeField && id < firstKafkaField+MaxKafkaFields
}

// IsKeyed reports whether a table with these columns has a key.
func (s Schema) IsKeyed() bool {
	for i := range s { // Every write asks, and slices.ContainsFunc would copy each column.
		if s[i].KeyPart != 0 {
			return true
		}
	}
	return false
}

// Key returns the columns of the key, in its order.
func (s Schema) Key() Schema {
	key := slices.DeleteFunc(slices.Clone(s), func(c Column) bool { return c.KeyPart == 0 })
	slices.SortFunc(key, func(a, b Column) int { return int(a.KeyPart) - int(b.KeyPart) })
	return key
}

// KeyNames returns what WithKey was given, under the columns' present names.
func (s Schema) KeyNames() (key []string, newestBy string) {
	for _, c := range s.Key() {
		key = append(key, c.Name)
	}
	if i := slices.IndexFunc(s, func(c Column) bool { return c.NewestBy }); i >= 0 {
		newestBy = s[i].Name
	}
	return key, newestBy
}

// LastWriteWins reports whether the table has a key and no newest_by, so that the order of its writes decides which rows it shows.
func (s Schema) LastWriteWins() bool {
	return s.IsKeyed() && !slices.ContainsFunc(s, func(c Column) bool { return c.NewestBy })
}

// Writable returns the columns that a write may name: for a keyed table, DeletedColumn too.
func (s Schema) Writable() Schema {
	if !s.IsKeyed() || s[len(s)-1].ID.IsHidden() {
		return s
	}
	return append(slices.Clip(s), ChangeSchema[ChangeDeleted])
}

// Stored returns the columns that every stored row has: for a keyed table, ChangeSchema too.
func (s Schema) Stored() Schema {
	if !s.IsKeyed() {
		return s
	}
	return slices.Concat(s, ChangeSchema)
}

// WithKey returns a new table's columns with a key and newest_by, either of which may be empty.
func (s Schema) WithKey(key []string, newestBy string) (Schema, error) {
	if len(key) > MaxKeyColumns {
		return nil, Invalidf("a key may have %d columns, not %d", MaxKeyColumns, len(key))
	}
	s = slices.Clone(s)
	for part, name := range key {
		c, err := s.requiredFor("the key", name, Boolean, Int, Long, Decimal, Date, Timestamp, Timestamptz, String, UUID, Binary)
		if err != nil {
			return nil, err
		} else if c.KeyPart != 0 {
			return nil, Invalidf("the key has column %q twice", name)
		}
		c.KeyPart = uint8(part + 1)
	}
	if newestBy == "" {
		return s, nil
	}
	c, err := s.requiredFor("newest_by", newestBy, Int, Long, Float, Double, Date, Timestamp, Timestamptz)
	if err != nil {
		return nil, err
	} else if len(key) == 0 || c.KeyPart != 0 {
		return nil, Invalidf("newest_by needs a key, and a column that is not in it")
	}
	c.NewestBy = true
	return s, nil
}

func (s Schema) requiredFor(use, name string, types ...Primitive) (*Column, error) {
	i := s.Index(name)
	if i < 0 || !s[i].Required {
		return nil, Invalidf("%s needs a required column, and the table has none called %.300q", use, name)
	}
	var names []string
	for _, p := range types {
		if p == s[i].Type.Primitive {
			return &s[i], nil
		}
		names = append(names, primitiveNames[p])
	}
	return nil, Invalidf("%s needs one of the types %v, and column %q is a %s", use, names, name, s[i].Type)
}

// FullProperty is set on a table while it has too many keys. Setting it is an alteration, so every door learns of it at once.
const FullProperty = "turntable.too-many-keys"

// IsFull reports whether a keyed table takes only removals.
func (r *Root) IsFull() bool { return r.Keyed && r.Annotations.Properties[FullProperty] != "" }

// ErrTooManyKeys refuses a write to a table that IsFull.
var ErrTooManyKeys = Invalidf("the table has too many keys, with the removed ones that it remembers: it may have %d million, unless the nodes have another --max-keys. "+
	"It takes only removals and deletes until it has fewer", MaxKeys/1_000_000)
