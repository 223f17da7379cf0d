package load

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/format/interchange"
)

// csvFile turns the records of a file as it was saved into those that the nodes take.
type csvFile struct {
	Dialect
	syntax
	names []string
	// spare is how many fields without a name follow those, because the lines end with delimiters.
	spare int
	// These count what was passed over.
	titles, emptyRows, totalRows int64

	marks  []markEvidence // see doubts.go
	sums   []columnSum    // see totals.go
	strays strays
	// usualGap is how many empty lines each line end makes.
	usualGap int

	withEmptyRows uint64 // how many more batches keep them: see form
}

// readCSV reads up to the first row, and makes in's records those of r.
func (in *input) readCSV(r *bufio.Reader, head []byte, d Dialect) error {
	if sep := sepLine.FindSubmatch(head); sep != nil {
		d.Delimiter, head, in.lines = cmp.Or(d.Delimiter, sep[1][0]), head[len(sep[0]):], 1
		_, _ = r.Discard(len(sep[0])) // It is in the buffer.
	}
	l, err := d.findLayout(head)
	if err != nil {
		return err
	}
	f := &csvFile{Dialect: d, syntax: l.syntax}
	for range l.titles {
		title, _ := f.appendRecord(nil, r) // It was read from the head before.
		if in.lines += bytes.Count(title, []byte("\n")); !f.isEmpty(title) {
			f.titles++
		}
	}
	f.joinsCRs = len(l.header()) == 1 // Only there is a blank line a row.
	if f.lineEnd == '\r' && bytes.Contains(head, []byte("\r\r\n")) {
		f.usualGap = 1
	}
	if err := cmp.Or(d.checkIsHeader(l), f.readHeader(in, r, l)); err != nil {
		return fmt.Errorf("line %d: %w", in.lines+1, err)
	}
	f.marks, f.sums = make([]markEvidence, len(f.names)), make([]columnSum, len(f.names))
	for i, name := range f.names {
		kind := typeIn(f.table, name)
		f.marks[i].isNumeric = isNumeric(kind)
		f.marks[i].awaitsColumn = kind == "" && len(f.table.Columns) > 0 && f.diverts && f.table.Rescue == ""
	}
	in.csv = f
	in.readRecords(func(dst []byte) ([]byte, error) { return f.appendRecord(dst, r) })
	in.appendRecord = f.standardizing(in.appendRecord)
	return nil
}

func (f *csvFile) readHeader(in *input, r *bufio.Reader, l layout) error {
	if len(l.rows) == 0 {
		return nil
	}
	if f.NoHeader {
		width := len(l.header())
		for width > max(1, len(f.table.Columns)) && l.column(width-1, 0) == nil {
			width, f.spare = width-1, f.spare+1
		}
		var err error
		if f.names, err = f.namesFor(l, max(width, 1)); err != nil {
			return err
		}
		for _, name := range f.names {
			in.header = append(interchange.AppendCSVField(in.header, []byte(name)), ',')
		}
		in.header[len(in.header)-1] = '\n'
		in.headerLines, in.lines = 1, in.lines-1 // Each batch has a line that the input lacks.
		return nil
	}
	record, err := f.appendRecord(nil, r)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !utf8.Valid(record) || bytes.Count(record, []byte{0}) > len(record)/3 {
		return errors.New("the header is not valid UTF-8. " + encodingAdvice)
	}
	fields, err := f.split(nil, record)
	for len(fields) > 1 && isBlank(fields[len(fields)-1]) {
		fields, f.spare = fields[:len(fields)-1], f.spare+1
	}
	// If only some rows have one more delimiter than the header, their values may have slipped.
	endsOtherwise := func(r headRow) bool { return len(r) != len(fields)+1 || r[len(fields)] != "" }
	if f.spare == 0 && len(l.rows) > 2 && !slices.ContainsFunc(l.rows[1:], endsOtherwise) {
		f.spare = 1
	}
	for i, field := range fields {
		name := valueOf(field)
		if bare := bytes.TrimSpace(name); len(bare) < len(name) && typeIn(f.table, string(name)) == "" {
			if field[0] != '"' || typeIn(f.table, string(bare)) != "" {
				name, fields[i] = bare, interchange.AppendCSVField(nil, bare)
			}
		}
		f.names = append(f.names, string(name))
	}
	in.header = append(f.appendStandard(nil, fields, nil), record[len(trimLineEnd(record)):]...)
	in.headerLines = bytes.Count(record, []byte("\n"))
	return err
}

func isBlank(field []byte) bool { return len(bytes.TrimSpace(valueOf(field))) == 0 }

// standardizing leaves a record as it is if a node can take it, so that its batch is the same in every release.
func (f *csvFile) standardizing(read func([]byte) ([]byte, error)) func([]byte) ([]byte, error) {
	var record []byte
	var fields [][]byte
	asItIs := f.delimiter == ',' && !f.spaceAfter && f.spare == 0 && len(f.Nulls) == 0
	blankIsNull := len(f.names)+f.spare == 1
	return func(dst []byte) (_ []byte, err error) {
		if record, err = read(record[:0]); err != nil {
			return dst, err
		}
		text := trimLineEnd(record)
		lineEnd := record[len(text):]
		switch {
		case !blankIsNull && f.withEmptyRows == 0 && f.isEmpty(record):
			if bytes.IndexByte(text, f.delimiter) >= 0 {
				f.emptyRows++
			}
			if len(f.names) == 1 {
				return dst, nil
			}
			return append(dst, lineEnd...), nil // A node passes over it, and the lines keep their numbers.
		case len(f.names) == 0:
			return dst, fmt.Errorf("its first %d lines are empty: remove them", headRecords)
		case asItIs:
			return append(dst, record...), nil
		}
		if fields, err = f.split(fields[:0], record); err != nil {
			return dst, err
		}
		for len(fields) > len(f.names) && len(fields) <= len(f.names)+f.spare && isBlank(fields[len(fields)-1]) {
			fields = fields[:len(fields)-1]
		}
		return append(f.appendStandard(dst, fields, f.Nulls), lineEnd...), nil
	}
}

// review looks at each batch once, and stops at what can be read in two ways.
func (f *csvFile) review(body []byte) ([]byte, error) {
	body, err := editRows(body, func(line int, fields [][]byte, last bool) (bool, error) {
		own := fields[:min(len(fields), len(f.names))]
		if len(fields) == 1 && len(fields[0]) == 0 {
			f.strays.gap++
		}
		if len(own) < len(f.names) && !f.SkipTotals {
			return false, nil
		}
		signs := f.signsOfTotal(own)
		if isTotal, err := f.isTotal(own, signs, last); err != nil {
			return false, err
		} else if isTotal {
			f.totalRows++
			for i := range f.sums {
				f.sums[i].endGroup()
			}
			clear(fields)
			return true, nil
		}
		if len(own) < len(f.names) {
			return false, nil
		}
		if err := cmp.Or(f.checkIsNoTotal(own, signs), f.checkIsRow(own, last)); err != nil {
			return false, err
		}
		for i, field := range own {
			value := bytes.TrimSpace(withinQuotes(field))
			f.marks[i].add(value, line)
			f.sums[i].add(&f.Dialect, value)
		}
		return false, nil
	})
	return body, cmp.Or(err, f.checkMarks())
}

// passedOver says what was not loaded, or nothing.
func (f *csvFile) passedOver() string {
	var parts []string
	for i, n := range []int64{f.titles, f.emptyRows, f.totalRows} {
		if what := []string{"title line", "empty row", "total"}[i]; n == 1 {
			parts = append(parts, "1 "+what)
		} else if n > 1 {
			parts = append(parts, fmt.Sprintf("%d %ss", n, what))
		}
	}
	return strings.Join(parts, ", ")
}
