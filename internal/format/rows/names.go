package rows

import (
	"slices"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// What Find returns for a field that is no column.
const (
	// Discarded is to be left out.
	Discarded = -1 - iota
	// Rescued is to be given to Rescue or RescueString.
	Rescued
)

// maxRescued bounds what one write rescues. CSV and Arrow name a field once, but it is rescued under its name in every row.
const maxRescued = 64 << 20

// names is the part of a Builder that applies a table.Intake.
type names struct {
	positions   map[string]int // made when a name first comes out of order
	disowned    []string       // see Disown
	otherNames  bool           // positions has the earlier names too, since one was not found
	rescued     []byte         // the object of the row that is being built, without its closing brace
	rescuedSize int            // of all rows
	rescue      int            // the position of the rescue column, if otherNames is set
}

// Names returns what Find goes by.
func (b *Builder) Names() (table.Schema, table.Intake) { return b.named, b.options.intake }

// Disown makes some of the columns' earlier names unknown, until it is called again. See [table.Intake.Reused].
func (b *Builder) Disown(earlier []string) { b.disowned = earlier }

// IsDisowned reports whether a name is among those.
func (b *Builder) IsDisowned(name []byte) bool {
	return len(b.disowned) > 0 && slices.Contains(b.disowned, string(name))
}

// Find returns the position of the column that a field's name means, Discarded, Rescued, or an error.
// Most writers send columns in order, so guess is tried first.
func (b *Builder) Find(name []byte, guess int) (int, error) {
	if b.filled != nil && table.IsFilledName(string(name)) && b.named.Index(string(name)) >= 0 {
		return Discarded, nil
	}
	if guess < len(b.named) && b.named[guess].Name == string(name) {
		return guess, nil
	}
	if b.positions == nil {
		b.addNames()
	}
	column, known := b.positions[string(name)]
	if !known && !b.otherNames {
		b.addOtherNames()
		column, known = b.positions[string(name)]
	}
	if known && !b.IsDisowned(name) {
		return column, nil
	}
	if fate, taken := b.unknown(); taken && utf8.Valid(name) {
		return fate, nil
	}
	return 0, UnknownColumn(string(name))
}

// unknown returns Discarded or Rescued, if a row may have a field that the table does not know.
func (b *Builder) unknown() (fate int, taken bool) {
	if !b.otherNames {
		b.addNames()
		b.addOtherNames()
	}
	if b.options.ignoreUnknown {
		return Discarded, true
	}
	return Rescued, b.rescue >= 0
}

func (b *Builder) addNames() {
	b.positions = make(map[string]int, len(b.named))
	for i, c := range b.named {
		b.positions[c.Name] = i
	}
}

func (b *Builder) addOtherNames() {
	in, s := &b.options.intake, b.named
	b.otherNames, b.rescue = true, s.Field(in.Rescue)
	for _, earlier := range in.Renamed {
		if column := s.Field(earlier.Field); column >= 0 {
			b.positions[earlier.Name] = column
		}
	}
}

// Rescue adds a field to the row's rescued object. value is JSON text.
func (b *Builder) Rescue(name, value []byte) error {
	object, ok := appendJSON(b.startField(name), value, maxDepth-1)
	if !ok {
		return badField(name, value)
	}
	return b.endField(object)
}

// RescueInstead treats a field as unknown, although it has a column.
func (b *Builder) RescueInstead(name, value []byte) error {
	if fate, taken := b.unknown(); !taken || fate != Rescued {
		return UnknownColumn(string(name))
	}
	return b.Rescue(name, value)
}

// RescueString is Rescue for a string, without quotes or escapes.
func (b *Builder) RescueString(name, value []byte) error {
	if !utf8.Valid(value) {
		return table.Invalidf("the field %s needs valid UTF-8, not %s", excerpt(name), excerpt(value))
	}
	return b.endField(AppendString(b.startField(name), value))
}

func badField(name, value []byte) error {
	return table.Invalidf("expected a JSON value for the field %s, in UTF-8 and less than %d levels deep, but found %s",
		excerpt(name), maxDepth, excerpt(value))
}

func (b *Builder) startField(name []byte) []byte {
	b.noteRescued(name)
	separator := byte(',')
	if len(b.rescued) == 0 {
		separator = '{'
	}
	return append(AppendString(append(b.rescued, separator), name), ':')
}

func (b *Builder) endField(object []byte) error {
	b.rescuedSize += len(object) - len(b.rescued)
	b.rescued = object
	if b.rescuedSize > maxRescued {
		return overLimit{table.Invalidf("a write's rescued fields may take %d MiB, with their names: split it", maxRescued>>20)}
	}
	return nil
}

// endRescued gives the rescue column its value. The row may have given it a null, as one that was read from the table does.
func (b *Builder) endRescued() error {
	v, row := &b.batch.Columns[b.rescue], b.batch.Rows
	if v.Len() == row+1 && v.IsNull(row) {
		v.truncate(row)
	}
	if v.Len() > row {
		return table.Invalidf("column %q is given, but only a row without unknown fields may give it, not one with %s",
			b.batch.Schema[b.rescue].Name, excerpt(b.rescued))
	}
	v.addBytes(append(b.rescued, '}'))
	b.rescued = b.rescued[:0]
	return nil
}
