// Package interchange reads and writes rows as CSV and as Arrow IPC streams. NDJSON, which
// is on the main path, is in package rows.
package interchange

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// CSVField is one field of a record. As in PostgreSQL, nothing at all is null and "" is the empty string.
type CSVField struct {
	Value  []byte
	Null   bool
	quoted bool
}

// CSVReader splits RFC 4180 text into records. encoding/csv would change the data: it can't
// tell "" from nothing, drops the \r of a quoted \r\n, and skips a one-column table's nulls.
type CSVReader struct {
	Line int // where the last record began, from 1

	rest     []byte
	newlines int
	fields   []CSVField
}

// NewCSVReader skips a byte order mark, which spreadsheets like to write.
func NewCSVReader(text []byte) *CSVReader {
	return &CSVReader{rest: bytes.TrimPrefix(text, []byte("\ufeff"))}
}

// Next returns a record that is valid until the next call, or io.EOF.
func (r *CSVReader) Next() ([]CSVField, error) {
	if len(r.rest) == 0 {
		return nil, io.EOF
	}
	r.Line, r.fields = r.newlines+1, r.fields[:0]
	for n := 1; ; n++ {
		field, closed := r.field()
		if n <= table.MaxColumns {
			r.fields = append(r.fields, field)
		}
		switch {
		case !closed:
			return nil, table.Invalidf("line %d: field %d opens a quote and never closes it", r.Line, n)
		case r.skip(","):
		case r.skip("\n"), r.skip("\r\n"), len(r.rest) == 0:
			if r.newlines++; n > table.MaxColumns {
				return nil, manyFields{table.Invalidf("line %d has more than %d fields", r.Line, table.MaxColumns)}
			}
			return r.fields, nil
		default:
			return nil, table.Invalidf("line %d: field %d has a stray %q: put the field in quotes, and double the quotes in it",
				r.Line, n, r.rest[0])
		}
	}
}

// manyFields is the one error after which a CSVReader can go on, with the next record.
type manyFields struct{ error }

func (e manyFields) Unwrap() error { return e.error }

// IsTooWide reports whether err is about a record of too many fields, which the reader has passed over.
func IsTooWide(err error) bool { return errors.As(err, new(manyFields)) }

func (r *CSVReader) skip(prefix string) (found bool) {
	r.rest, found = bytes.CutPrefix(r.rest, []byte(prefix))
	return found
}

func (r *CSVReader) field() (f CSVField, closed bool) {
	if !r.skip(`"`) {
		end := 0
		for end < len(r.rest) && !endsField[r.rest[end]] {
			end++
		}
		f, r.rest = CSVField{Value: r.rest[:end], Null: end == 0}, r.rest[end:]
		return f, true
	}
	for end := 0; ; end += 2 {
		next := bytes.IndexByte(r.rest[end:], '"')
		if next < 0 {
			return f, false
		}
		if end += next; bytes.HasPrefix(r.rest[end:], []byte(`""`)) {
			continue
		}
		f.Value, f.quoted, r.rest = r.rest[:end], true, r.rest[end+1:]
		r.newlines += bytes.Count(f.Value, []byte("\n"))
		if next != end {
			f.Value = bytes.ReplaceAll(f.Value, []byte(`""`), []byte(`"`))
		}
		return f, true
	}
}

const csvSpecial = ",\"\r\n"

// endsField marks the bytes of csvSpecial, which bytes.IndexAny would do anew for each field.
var endsField = [256]bool{',': true, '"': true, '\r': true, '\n': true}

// FromCSV parses a body whose first line names its columns, in any order.
func FromCSV(schema table.Schema, body []byte, options ...rows.Option) (rows.File, error) {
	reader := NewCSVReader(body)
	whole := reader.rest
	header, err := reader.Next()
	if errors.Is(err, io.EOF) {
		err = table.Invalidf("the body holds no header line")
	}
	if err != nil {
		return rows.File{}, err
	}
	headerLine, noted := rows.TrimLineEnd(whole[:len(whole)-len(reader.rest)]), false
	names := make([]string, len(header))
	for i := range header {
		names[i] = string(header[i].Value)
	}
	b := rows.NewBuilder(schema, options...)
	targets, badHeader := targetsOfHeader(b, schema, names)
	if badHeader != nil && !b.Diverts() {
		return rows.File{}, fmt.Errorf("line 1: %w", badHeader)
	}
	for {
		start := reader.rest
		record, err := reader.Next()
		switch {
		case errors.Is(err, io.EOF):
			return b.File()
		case err != nil && (!IsTooWide(err) || !b.Diverts()):
			return rows.File{}, err
		case len(record) == 1 && record[0].Null && len(names) > 1:
			continue // a blank line
		}
		if err = cmp.Or(badHeader, err); err == nil {
			err = addRecord(b, schema, targets, record)
		}
		if err != nil {
			note := sameHeaderNote
			if !noted {
				note, noted = headerNote(headerLine), true
			}
			err = b.RejectWithNote(rows.TrimLineEnd(start[:len(start)-len(reader.rest)]), err, note)
		}
		if err != nil {
			return rows.File{}, fmt.Errorf("line %d: %w", reader.Line, err)
		}
	}
}

// target is where the values of one of a body's columns go.
type target struct {
	name   string
	column int // as from rows.Builder.Find
}

// targetsOf finds each named column in the schema.
func targetsOf(b *rows.Builder, schema table.Schema, names []string) ([]target, error) {
	targets := make([]target, len(names))
	for i, name := range names {
		column, err := b.Find([]byte(name), i)
		if err != nil {
			return nil, err
		}
		if column >= 0 && slices.ContainsFunc(targets[:i], func(t target) bool { return t.column == column }) {
			return nil, table.Invalidf("column %q is given twice", schema[column].Name)
		}
		targets[i] = target{name, column}
	}
	return targets, nil
}

// targetsOfHeader is targetsOf for the first line of CSV, which must name some column.
func targetsOfHeader(b *rows.Builder, schema table.Schema, names []string) ([]target, error) {
	targets, err := targetsOf(b, schema, names)
	if err != nil {
		return nil, err
	}
	// A line that names none is more likely a row, or has another separator. Its rows would have only nulls.
	onlyRescues := targets[0].column == rows.Rescued && len(schema.Ordinary()) == 1
	if !onlyRescues && !slices.ContainsFunc(targets, func(t target) bool { return t.column >= 0 }) {
		return nil, table.Invalidf("the header, which begins with %.60q, names none of the table's columns. It must name them, with commas between", names[0])
	}
	return targets, nil
}

func addRecord(b *rows.Builder, schema table.Schema, targets []target, record []CSVField) error {
	if len(record) != len(targets) {
		return table.Invalidf("it has %d fields, but the header has %d", len(record), len(targets))
	}
	for i, field := range record {
		var err error
		switch column := targets[i].column; {
		case field.Null:
		case column >= 0 && field.quoted && isInteger(schema[column].Type) && hasLeadingZero(field.Value):
			err = table.Invalidf("column %q (%s) would drop the start of the string %.40q", schema[column].Name, schema[column].Type, field.Value)
		case column >= 0:
			// Some tools quote every field, so "" is null too where it can't be a value.
			if kind := schema[column].Type.Primitive; len(field.Value) > 0 || kind == table.String || kind == table.Binary {
				err = AddText(b.Slot(column), field.Value)
			}
		case column == rows.Rescued:
			err = b.RescueString([]byte(targets[i].name), field.Value)
		}
		if err != nil {
			return err
		}
	}
	return b.EndRow()
}

// AddText takes what JSON would, and also the True and FALSE that pandas and spreadsheets write.
func AddText(to rows.Slot, text []byte) error {
	if to.Type().Primitive == table.Boolean {
		text = bytes.ToLower(text)
	}
	if MayGroupThousands(text) && isInteger(to.Type()) {
		return table.Invalidf("column %q (%s) cannot take %q, whose point may be decimal or stand between thousands", to.Name(), to.Type(), text)
	}
	return to.Text(text)
}

func isInteger(t table.Type) bool { return t.Primitive == table.Int || t.Primitive == table.Long }

func hasLeadingZero(text []byte) bool {
	text = bytes.TrimPrefix(text, []byte("-"))
	return len(text) > 1 && text[0] == '0' && '0' <= text[1] && text[1] <= '9'
}

// MayGroupThousands reports whether a number is spelt like 25.000, which is 25000 in much of Europe.
func MayGroupThousands(text []byte) bool {
	point := len(text) - len(".000")
	if point < 1 || text[point] != '.' {
		return false
	}
	const digits = "0123456789"
	lead := bytes.TrimLeft(text[:point], "+-")
	return len(lead) >= 1 && len(lead) <= 3 && lead[0] != '0' && len(bytes.Trim(lead, digits))+len(bytes.Trim(text[point+1:], digits)) == 0
}

// AppendCSVField appends one field that is not null.
func AppendCSVField(dst, value []byte) []byte {
	if len(value) > 0 && !bytes.ContainsAny(value, csvSpecial) {
		return append(dst, value...)
	}
	return append(appendDoubled(append(dst, '"'), value), '"')
}

// appendLongField appends what AppendCSVField would, a piece at a time.
func appendLongField(dst []byte, v *rows.Vector, i int, spill func([]byte) []byte) []byte {
	quote := ""
	if v.Type.Primitive != table.Binary && bytes.ContainsAny(v.Bytes(i), csvSpecial) {
		quote = `"`
	}
	dst = append(dst, quote...)
	for piece := range v.TextPieces(i) {
		dst = spill(appendDoubled(dst, piece))
	}
	return append(dst, quote...)
}

// appendNestedField appends a value's JSON in quotes. It makes that in text, which it returns for the next value.
func appendNestedField(dst, text []byte, v *rows.Vector, i int, spill func([]byte) []byte) (_, _ []byte) {
	dst = append(dst, '"')
	text = v.StreamJSON(text, i, func(piece []byte) []byte {
		dst = spill(appendDoubled(dst, piece))
		return piece[:0]
	})
	return append(appendDoubled(dst, text), '"'), text
}

func appendDoubled(dst, value []byte) []byte {
	for _, c := range value {
		if c == '"' {
			dst = append(dst, '"')
		}
		dst = append(dst, c)
	}
	return dst
}

// WriteCSV writes a header line and then the rows.
func WriteCSV(w io.Writer, schema table.Schema, batches Batches) error {
	var out, text []byte
	for _, column := range schema {
		out = append(AppendCSVField(out, []byte(column.Name)), ',')
	}
	out[len(out)-1] = '\n'
	if _, err := w.Write(out); err != nil {
		return err
	}
	return writeEach(w, batches, func(batch *rows.Batch, out []byte, spill func([]byte) []byte) []byte {
		for i := range batch.Rows {
			for c := range batch.Columns {
				switch v := &batch.Columns[c]; {
				case v.IsNull(i):
				case v.Type.IsNested():
					out, text = appendNestedField(out, text[:0], v, i, spill)
				case v.IsLong(i):
					out = appendLongField(out, v, i, spill)
				default:
					text = v.AppendText(text[:0], i)
					out = AppendCSVField(out, text)
				}
				if len(out) > rows.TextPiece {
					out = spill(out)
				}
				out = append(out, ',')
			}
			out[len(out)-1] = '\n'
		}
		return out
	})
}
