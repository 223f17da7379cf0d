package framed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A record's fields go to columns by their names, but a name may later pass to another column, and so may the role of the rescue column.
// So each row keeps its binding, which says by their ids where its fields went. It follows the frame in table.KafkaFrame:
//
//	the schema's fingerprint, and the rescue column's id
//	for each column that took a field: its id, and twice the number of the field's name, counted from 1
//
// All are varints. A number that is odd is followed by the length and the text of the column's own name at the time,
// under which the unknown fields of its structs were rescued.
//
// A column's unit may change too. So for each that has one there follows a 0, which is no column's id, and twice the sum of the unit and of units times the id.

// units is more than any table.Unit.
const units = 16

// fieldNames is those at the top of one type of record. They are sorted, so that nothing stored depends on how a registry spells its schema.
type fieldNames struct {
	sorted   []string
	checksum uint64 // 0 if there are none
}

func sortedOnce(list func() []string) func() fieldNames {
	return sync.OnceValue(func() fieldNames {
		sorted := slices.Compact(slices.Sorted(slices.Values(list())))
		return fieldNames{sorted, uint64(table.Checksum([]byte(strings.Join(sorted, "\x00"))))}
	})
}

// number returns 0 for a name that is not among them.
func (n fieldNames) number(name string) uint64 {
	if i, found := slices.BinarySearch(n.sorted, name); found {
		return uint64(i + 1)
	}
	return 0
}

// fingerprint is odd for JSON.
func (r *recordType) fingerprint() uint64 {
	if r.decode == nil {
		return 2*r.names().checksum + 1
	}
	return 2 * r.names().checksum
}

// reused returns the columns' earlier names that the schema has for other fields.
func (r *recordType) reused(columns table.Schema, intake table.Intake) []string {
	return intake.Reused(columns, func(name string) bool { return r.names().number(name) != 0 })
}

// appendBinding takes what reused returns.
func (r *recordType) appendBinding(dst []byte, columns table.Schema, intake table.Intake, reused []string) []byte {
	names, earlier := r.names(), map[table.FieldID]uint64{}
	for _, e := range intake.Renamed {
		if number := names.number(e.Name); number != 0 && !slices.Contains(reused, e.Name) {
			earlier[e.Field] = number
		}
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.fingerprint()), uint64(intake.Rescue))
	isOpen := r.decode == nil || len(names.sorted) == 0 // JSON, or a map of Avro's, may have any field.
	for i := range columns {
		c := &columns[i]
		number, byEarlierName := earlier[c.ID]
		if !byEarlierName {
			number = names.number(c.Name)
		}
		undeclared := number == 0 && isOpen
		if needsName := byEarlierName || undeclared; needsName && intake.Rescue != 0 && c.Type.IsNested() {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.ID)), 2*number+1)
			dst = append(binary.AppendUvarint(dst, uint64(len(c.Name))), c.Name...)
		} else if number != 0 {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.ID)), 2*number)
		}
		if c.Unit != 0 {
			dst = binary.AppendUvarint(append(dst, 0), 2*(uint64(c.ID)*units+uint64(c.Unit)))
		}
	}
	return dst
}

// binder makes the bindings of one batch's records.
type binder struct {
	known map[*recordType]newBinding
	frame []byte
}

type newBinding struct {
	stored []byte
	reused []string
}

// bind gives the next row its frame and its binding, and has out go by that.
func (b *binder) bind(out *rows.Records, r *recordType, record, body []byte) {
	binding, isKnown := b.known[r]
	if !isKnown {
		columns, intake := out.Names()
		binding.reused = r.reused(columns, intake)
		if binding.stored = r.appendBinding(nil, columns, intake, binding.reused); len(b.known) < MaxSchemas {
			b.known[r] = binding
		}
	}
	b.frame = append(append(b.frame[:0], record[:len(record)-len(body)]...), binding.stored...)
	out.SetFrame(b.frame)
	out.Disown(binding.reused)
}

// binding is a stored one, applied to a table's present columns.
type binding struct {
	record     *recordType
	frameBytes int // that come before it
	columns    []boundColumn
	rescue     int // the position of the column that has the row's rescued fields, or -1
	// nested has the type, and the name in the record, of each column that may have had fields rescued, by the name under which they were.
	nested map[string]table.Column
	units  map[table.FieldID]table.Unit // as they were
}

type boundColumn struct {
	// name is that of the schema's field if isBound, and otherwise the column's own.
	name    string
	isBound bool
	// isUsurper says that the column has got the name of one of the schema's fields since the record came.
	isUsurper bool
}

func (r *recordType) parseBinding(stored []byte, columns table.Schema) (*binding, error) {
	in, names, broken := bytes.NewBuffer(stored), r.names(), false
	next := func() uint64 {
		n, err := binary.ReadUvarint(in)
		broken = broken || err != nil
		return n
	}
	switch then, now := next(), r.fingerprint(); {
	case then&now&1 != 0 && min(then, now) == plainJSON.fingerprint(): // One of the two nodes has no registry, which JSON can do without.
		names = fieldNames{}
	case then != now: // Another registry has given the id to another schema.
		return nil, errMisfit
	}
	b := &binding{record: r, rescue: columns.Field(table.FieldID(next())), nested: map[string]table.Column{}, units: map[table.FieldID]table.Unit{}}
	for _, c := range columns {
		b.columns = append(b.columns, boundColumn{name: c.Name, isUsurper: names.number(c.Name) != 0})
	}
	for in.Len() > 0 && !broken {
		id, tag, formerName := table.FieldID(next()), next(), ""
		if id == 0 {
			b.units[table.FieldID(tag/2/units)] = table.Unit(tag / 2 % units)
			continue
		}
		c := columns.Field(id)
		if tag%2 == 1 {
			formerName = string(in.Next(int(min(next(), uint64(len(stored))))))
		}
		if c < 0 {
			continue // It has been dropped.
		} else if number := tag / 2; 0 < number && number <= uint64(len(names.sorted)) {
			b.columns[c] = boundColumn{name: names.sorted[number-1], isBound: true}
		}
		if name := b.columns[c].name; columns[c].Type.IsNested() {
			b.nested[cmp.Or(formerName, name)] = table.Column{Name: name, Type: columns[c].Type}
		}
	}
	if broken {
		return nil, errMisfit
	}
	return b, nil
}
