package rows

import (
	"encoding/binary"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// This file makes and reads the rows of keyed tables, which have the columns of table.ChangeSchema too.

// OnlyRemovals fails a write with table.ErrTooManyKeys unless all its rows remove keys.
var OnlyRemovals = Option{onlyRemovals: true}

// keyedRows is the part of a Builder that only a keyed table needs.
type keyedRows struct {
	first      int // the position of table.ChangeSchema among the columns
	truncation string
	held       heldKey
}

// keepChanges gives b, which has no rows yet, the columns of table.ChangeSchema.
func (b *Builder) keepChanges() {
	b.named = b.named.Writable()
	b.keyed = &keyedRows{first: len(b.named) - 1}
	b.batch.reset(b.named[:b.keyed.first].Stored())
}

// IsKeyed reports whether the table has a key. Remove and SetSource need one.
func (b *Builder) IsKeyed() bool { return b.keyed != nil }

func (b *Builder) change(column int) *Vector { return &b.batch.Columns[b.keyed.first+column] }

// Remove makes the next row a removal. lacks is its table.ChangeLacks, or 0.
func (b *Builder) Remove(lacks int64) {
	if b.change(table.ChangeDeleted).addInt(1); lacks != 0 {
		b.change(table.ChangeLacks).addInt(lacks)
	}
}

// SetSource gives the next row its source, unless that is empty.
func (b *Builder) SetSource(source table.Source) {
	if source != "" {
		b.change(table.ChangeSource).addBytes([]byte(source))
	}
}

// removalHas reports whether a removal has a real value in c.
func removalHas(c *table.Column, lacks int64) bool {
	return c.KeyPart != 0 && lacks < table.LacksKey || c.NewestBy && lacks == 0
}

// endChange leaves a removal only the values that it needs.
func (b *Builder) endChange() error {
	row, deleted := b.batch.Rows, b.change(table.ChangeDeleted)
	if err := b.Slot(b.keyed.first).fill(row); err != nil {
		return err
	} else if err := b.checkHeldKey(); err != nil {
		return err
	}
	if deleted.Int(row) == 0 {
		if deleted.truncate(row); b.options.onlyRemovals { // A false is stored as a null.
			return overLimit{table.ErrTooManyKeys}
		}
		return nil
	}
	lacks, source := b.change(table.ChangeLacks), b.change(table.ChangeSource)
	lacks.padTo(row + 1)
	source.padTo(row + 1)
	if lacks.Int(row) == table.LacksKey {
		all, err := (&table.Truncation{Row: table.RowID(b.rows), Source: table.Source(source.Bytes(row))}).InWrite(b.keyed.truncation)
		if err != nil {
			return err
		}
		b.keyed.truncation = all
	}
	for i := range b.keyed.first {
		if s := b.Slot(i); !removalHas(s.column, lacks.Int(row)) {
			s.v.truncate(row)
			if err := s.makeUp(); err != nil {
				return err
			}
		}
	}
	return nil
}

// runIsPlain reports whether endChange would have nothing to do for the rows of a run.
func (b *Builder) runIsPlain() bool {
	return b.keyed == nil || !b.options.onlyRemovals && b.change(table.ChangeDeleted).Len() <= b.batch.Rows
}

// makeUp gives a required slot some value, since engines can't open a file in which it is null.
func (s Slot) makeUp() error {
	switch t := s.v.Type; {
	case !s.column.Required:
	case t.IsNested():
		for f := 0; t.Primitive == table.Struct && f < len(t.Fields()); f++ {
			if err := s.Field(f).makeUp(); err != nil {
				return err
			}
		}
		return s.End()
	case isSixteenBytes(t):
		s.v.addBytes(make([]byte, wideSize))
	case t.Primitive == table.JSON:
		s.v.addBytes([]byte("{}"))
	case hasBytes(t):
		s.v.addBytes(nil)
	default:
		s.v.addInt(0)
	}
	return nil
}

// AppendKey appends a row's key, given the vectors of its columns. Two keys are equal only if those bytes are, and widening a column does not change them.
func AppendKey(dst []byte, key []Vector, row int) []byte {
	for i := range key {
		if v := &key[i]; hasBytes(v.Type) {
			dst = append(binary.AppendUvarint(dst, uint64(len(v.Bytes(row)))), v.Bytes(row)...)
		} else {
			dst = binary.BigEndian.AppendUint64(dst, uint64(v.nums[row]))
		}
	}
	return dst
}

// Rank returns that of a value of newest_by.
func (v *Vector) Rank(row int) table.Rank {
	const sign = 1 << 63
	n := v.nums[row]
	if n < 0 && isFloat(v.Type) {
		n = -(n & (sign - 1))
	}
	return table.Rank(n) ^ sign
}

// OfChanges returns a Selection like s, which NewSelection has made for a keyed table, that also has table.DeletedColumn.
// A removal is null wherever it was given no value.
func (s *Selection) OfChanges() *Selection {
	if s.changes {
		return s
	}
	deleted := s.source.Index(table.DeletedColumn)
	with := &Selection{source: s.source, fields: s.fields, conditions: slices.Clone(s.conditions), columns: slices.Clone(s.columns[:s.asked]), changes: true}
	hasID := s.columns[s.asked-1] == s.ids()
	if at := s.asked; !slices.Contains(with.columns, deleted) {
		if hasID {
			at-- // Clients find the id at the end.
		}
		with.columns = slices.Insert(with.columns, at, deleted)
	}
	for i, c := range s.conditions { // A made-up value must count as a null.
		switch column := &s.source[c.column]; {
		case !isOwn(column):
		case !c.holdsForNull():
			with.conditions = append(with.conditions, isGiven(column, deleted))
		case column.Required:
			with.conditions[i] = isGiven(column, deleted)
			with.conditions[i].op ^= absent | present
		}
	}
	with.conditions = append(with.conditions, lacksLessThan(table.LacksAll, deleted))
	with.complete(s.versions(), deleted, deleted+table.ChangeLacks)
	for i := range with.output {
		with.output[i].Required = with.output[i].Required && !isOwn(&with.output[i])
	}
	if hasID {
		with.output[with.asked-1].Name = table.RowColumn
	}
	return with
}

// isOwn is false for the columns that Turntable adds to a table's, or fills. A removal has real values in those.
func isOwn(c *table.Column) bool { return !c.ID.IsHidden() && !isLineage(c.ID) && !c.IsFilled() }

// isGiven returns the condition under which c has no made-up value. deleted is the position of table.ChangeSchema.
func isGiven(c *table.Column, deleted int) condition {
	switch {
	case c.KeyPart != 0:
		return lacksLessThan(table.LacksKey, deleted)
	case c.NewestBy:
		return lacksLessThan(table.LacksNewestBy, deleted)
	}
	return condition{column: deleted, op: absent}
}

func lacksLessThan(lacks int64, deleted int) condition {
	c := condition{column: deleted + table.ChangeLacks, op: absent | less, values: newVector(table.ChangeSchema[table.ChangeLacks].Type)}
	c.values.addInt(lacks)
	return c
}

// blanking returns each, for batches in which it first makes the made-up values null if s is OfChanges.
func (s *Selection) blanking(each func(*Batch) error) func(*Batch) error {
	if !s.changes {
		return each
	}
	return func(b *Batch) error {
		deleted, lacks := &b.Columns[len(b.Columns)-2], &b.Columns[len(b.Columns)-1]
		if !deleted.hasValue() {
			return each(b)
		}
		blanked, removals := b.Slice(0, b.Rows), deleted.appendValued(nil)
		for c := range s.asked {
			if v := &blanked.Columns[c]; isOwn(&s.output[c]) {
				v.nulls = slices.Clone(v.nulls) // They may be shared.
				for _, row := range removals {
					v.nulls[row] = !removalHas(&s.output[c], lacks.Int(int(row)))
				}
			}
		}
		return each(blanked)
	}
}

// KeyRows is a batch that a Selection of Keys has picked.
type KeyRows struct {
	Rows int
	Key  []Vector

	newestBy *Vector // may be nil
	change   []Vector
	ids      *Vector
}

// Keys returns a Selection of what KeyRowsOf needs. Unless filtered, it has only those of s's conditions that are on the key,
// and so picks all rows of a key or none. s must be from NewSelection, for a keyed table.
func (s *Selection) Keys(filtered, withSource bool) *Selection {
	keys := &Selection{source: s.source, fields: s.fields}
	for _, c := range s.conditions {
		if filtered || s.source[c.column].KeyPart != 0 {
			keys.conditions = append(keys.conditions, c)
		}
	}
	keys.columns = []int{s.ids()}
	for _, c := range s.source.Key() {
		keys.columns = append(keys.columns, s.source.Field(c.ID))
	}
	if c := slices.IndexFunc(s.source, func(c table.Column) bool { return c.NewestBy }); c >= 0 {
		keys.columns = append(keys.columns, c)
	}
	deleted := s.source.Index(table.DeletedColumn)
	if keys.columns = append(keys.columns, deleted, deleted+table.ChangeLacks); withSource {
		keys.columns = append(keys.columns, deleted+table.ChangeSource)
	}
	return keys.complete(s.versions())
}

// Events narrows a Selection of Keys to the rows that have a source.
func (s *Selection) Events() *Selection {
	hasSource := condition{column: s.source.Index(table.DeletedColumn) + table.ChangeSource, op: present}
	return (&Selection{source: s.source, fields: s.fields, conditions: append(slices.Clip(s.conditions), hasSource)}).Keys(true, true)
}

// RemovalsFrom narrows a Selection of Keys, made withSource, to the removals of keys whose sources do not sort before this one.
func (s *Selection) RemovalsFrom(source table.Source) *Selection {
	deleted := s.source.Index(table.DeletedColumn)
	from := condition{column: deleted + table.ChangeSource, op: greater | equal, values: newVector(table.ChangeSchema[table.ChangeSource].Type)}
	from.values.addBytes([]byte(source))
	conditions := append(slices.Clip(s.conditions), condition{column: deleted, op: present}, lacksLessThan(table.LacksKey, deleted), from)
	return (&Selection{source: s.source, fields: s.fields, conditions: conditions}).Keys(true, true)
}

// IsFiltered reports whether s has conditions.
func (s *Selection) IsFiltered() bool { return len(s.conditions) > 0 }

// NamesKeys reports whether each column of the key has a condition with "eq" or "in".
func (s *Selection) NamesKeys() bool { return s.namesKeys(MaxListed) }

// NamesOneKey is NamesKeys for conditions with one value.
func (s *Selection) NamesOneKey() bool { return s.namesKeys(1) }

func (s *Selection) namesKeys(most int) bool {
	for i := range s.source {
		if s.source[i].KeyPart != 0 && !slices.ContainsFunc(s.conditions, func(c condition) bool { return c.column == i && c.op == equal && c.count() <= most }) {
			return false
		}
	}
	return true
}

// KeyRowsOf takes a batch with the columns of a Selection of Keys.
func KeyRowsOf(b *Batch) *KeyRows {
	end := 1
	for b.Schema[end].KeyPart != 0 {
		end++
	}
	k := &KeyRows{Rows: b.Rows, ids: &b.Columns[0], Key: b.Columns[1:end], change: b.Columns[end:]}
	if b.Schema[end].NewestBy {
		k.newestBy, k.change = &k.change[0], k.change[1:]
	}
	return k
}

// ID returns a row's.
func (k *KeyRows) ID(row int) table.RowID { return table.RowID(k.ids.Int(row)) }

// Rank is 0 if the table has no newest_by.
func (k *KeyRows) Rank(row int) table.Rank {
	if k.newestBy == nil {
		return 0
	}
	return k.newestBy.Rank(row)
}

// Removes reports whether a row is a removal.
func (k *KeyRows) Removes(row int) bool { return !k.change[table.ChangeDeleted].IsNull(row) }

// Lacks returns a row's table.ChangeLacks, or 0.
func (k *KeyRows) Lacks(row int) int64 { return k.change[table.ChangeLacks].Int(row) }

// Source is empty unless the Selection was made withSource.
func (k *KeyRows) Source(row int) table.Source {
	if len(k.change) <= table.ChangeSource || k.change[table.ChangeSource].Type.Primitive != table.Binary {
		return ""
	}
	return table.Source(k.change[table.ChangeSource].Bytes(row))
}

// FewKeys gathers the keys of some rows, for as long as a lookup could seek them all.
type FewKeys struct{ key []Vector }

// Add is false if they have become too many.
func (f *FewKeys) Add(k *KeyRows) bool {
	for i := range k.Key {
		if i == len(f.key) {
			f.key = append(f.key, *newVector(k.Key[i].Type))
		}
		if f.key[i].addRange(&k.Key[i], 0, k.Rows); f.key[i].Len() > maxKeys || f.key[i].held() > OrdinaryBytes {
			return false
		}
	}
	return true
}

// IsEmpty reports whether it has none.
func (f *FewKeys) IsEmpty() bool { return f.key == nil }

// Narrow gives a new Selection of Keys conditions that all of f's keys meet, and few others.
func (f *FewKeys) Narrow(keys *Selection) {
	for i := range f.key {
		given, column := &f.key[i], keys.columns[1+i]
		c, order := condition{column: column, op: equal, values: newVector(given.Type)}, given.appendValued(nil)
		compare := func(a, b int32) int { return given.compareRows(int(a), given, int(b)) }
		slices.SortFunc(order, compare)
		for _, row := range slices.CompactFunc(order, func(a, b int32) bool { return compare(a, b) == 0 }) {
			if c.values.addFrom(given, int(row)); isKey(given.Type) {
				c.keys = append(c.keys, given.key(keys.source[column].ID, int(row)))
			}
		}
		keys.conditions = append(keys.conditions, c)
	}
}
