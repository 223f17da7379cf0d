package load

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A file's layout is found in its head, which is its first records.
const (
	headSize    = 256 << 10
	headRecords = 200
	maxTitles   = 30
)

// delimiters are those that a file is tried with.
const delimiters = ",;\t|"

// sepLine is how a file tells Excel its delimiter.
var sepLine = regexp.MustCompile(`^"?(?i:sep)=([\t -!#-~])"?[,;\t|]*(\r\n|\r|\n)`)

// layout is one way to read the head of a CSV file.
type layout struct {
	syntax
	// titles is how many records stand above the table, with the empty ones.
	titles int
	// rows is the table's, from its header on, without the empty ones.
	rows []headRow
}

// headRow has a record's values, with no spaces around them. It is nil if the record can't be split.
type headRow []string

func (r headRow) filled() (n int) {
	for _, value := range r {
		if value != "" {
			n++
		}
	}
	return n
}

func (r headRow) isEmpty() bool { return r != nil && r.filled() == 0 }

// lineEndOf returns the last byte of the first line end that is not in quotes.
func lineEndOf(head []byte) byte {
	if !bytes.Contains(head, []byte("\n")) && bytes.Contains(head, []byte("\r")) {
		return '\r'
	}
	quoted := false
	for i, c := range head {
		switch {
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '\n', c == '\r' && !bytes.HasPrefix(head[i+1:], []byte("\n")):
			return c
		}
	}
	return '\n'
}

// findLayout returns the layout that fits the head best. It refuses to choose between two that fit equally well.
func (d *Dialect) findLayout(head []byte) (layout, error) {
	end := lineEndOf(head)
	best := d.layoutWith(syntax{delimiter: cmp.Or(d.Delimiter, d.likely, ','), lineEnd: end}, head)
	if isAsNamed := d.likely != 0 && len(best.header()) > 1; d.Delimiter != 0 || isAsNamed || d.namesColumns(best.header()) {
		return best, nil
	}
	var rival byte
	for _, delimiter := range []byte(delimiters) {
		switch l := d.layoutWith(syntax{delimiter: delimiter, lineEnd: end}, head); {
		case len(l.header()) < 2, delimiter == best.delimiter:
		case d.namesColumns(l.header()):
			return l, nil
		case l.fit() > best.fit():
			best, rival = l, 0
		case l.fit() == best.fit():
			rival = delimiter
		}
	}
	if d.DecimalComma && best.mayBeOneColumn() {
		rival = ';'
	}
	if rival != 0 {
		return best, fmt.Errorf("its fields can be separated in two ways: give --delimiter %q or --delimiter %q", best.delimiter, rival)
	}
	return best, nil
}

// mayBeOneColumn reports whether every line is a number, if its comma is decimal.
func (l layout) mayBeOneColumn() (hasComma bool) {
	for _, r := range l.rows {
		if _, ok := plainNumber([]byte(strings.Join(r, string(l.delimiter))), ','); !ok {
			return false
		}
		hasComma = hasComma || len(r) > 1
	}
	return hasComma
}

func (d *Dialect) layoutWith(s syntax, head []byte) layout {
	var records [][]byte
	for r := bufio.NewReader(bytes.NewReader(head)); len(records) < headRecords; {
		record, err := s.appendRecord(nil, r)
		if err != nil {
			if len(head) == headSize && len(records) > 1 {
				records = records[:len(records)-1] // The head may end within it.
			}
			break
		}
		records = append(records, record)
	}
	all := s.rowsOf(records)
	l := layout{syntax: s, titles: d.bestHeader(all, d.countTitles(all))}
	records = slices.DeleteFunc(records[l.titles:], s.isEmpty)
	if len(records) > 0 && s.delimiter != ' ' && !d.hasSpacedName() {
		l.spaceAfter = s.allHave(records, bytes.HasPrefix, 1)
		l.spaceBefore = l.spaceAfter && s.allHave(records, bytes.HasSuffix, 0)
	}
	l.rows = l.rowsOf(records)
	return l
}

// allHave reports whether the header and the first rows have a space on one side of every delimiter. Side 1 is after it.
func (s syntax) allHave(records [][]byte, has func(field, space []byte) bool, side int) bool {
	const enough = 10
	for i, record := range records[:min(len(records), enough)] {
		fields := bytes.Split(quotedText.ReplaceAll(trimLineEnd(record), []byte(`"`)), []byte{s.delimiter})
		lacks := func(field []byte) bool { return len(field) > 0 && string(field) != `"` && !has(field, []byte(" ")) }
		showsNone := len(fields) < 2 || !has(fields[side], []byte(" "))
		if isPlainHeader := i == 0 && showsNone; isPlainHeader || slices.ContainsFunc(fields[side:len(fields)-1+side], lacks) {
			return false
		}
	}
	return true
}

// quotedText takes in the doubled quotes within it.
var quotedText = regexp.MustCompile(`(?:"[^"]*")+`)

func (s syntax) rowsOf(records [][]byte) []headRow {
	all := make([]headRow, len(records))
	for i, record := range records {
		if fields, err := s.split(nil, record); err == nil {
			for _, field := range fields {
				all[i] = append(all[i], string(bytes.TrimSpace(valueOf(field))))
			}
		}
	}
	return all
}

// countTitles finds the header. What stands above it must be narrower, and something else must set it apart:
// an empty row, a # before it, the table's own names, or numbers and dates that begin only below it.
func (d *Dialect) countTitles(all []headRow) int {
	first := max(0, slices.IndexFunc(all, func(r headRow) bool { return !r.isEmpty() }))
	if len(all) == 0 || d.NoHeader || d.namesColumns(all[first]) {
		return first
	}
	widest := 1
	for i := first + 1; i < min(len(all), maxTitles); i++ {
		above, l := all[i-1], layout{rows: slices.DeleteFunc(slices.Clone(all[i:]), headRow.isEmpty)}
		if above == nil {
			break
		}
		if isDetail := above.filled() == 2 && strings.HasSuffix(above[0], ":") && !strings.HasSuffix(above[1], ":"); !isDetail {
			widest = max(widest, above.filled())
		}
		if all[i].filled() <= widest {
			continue
		}
		overValues := widest == 1 && !slices.ContainsFunc(all[i], isValue) && l.valueColumns(1) != nil
		goesOn := widest > 1 && !l.outgrows(layout{rows: all[first:i]}, widest)
		if setApart := above.isEmpty() && !goesOn || widest == 1 && strings.HasPrefix(above[0], "#") || overValues; d.namesColumns(all[i]) || setApart && len(l.rows) > 1 && l.fit() > 0.5 {
			return i
		}
	}
	return first
}

// outgrows is false if the rows may just go on from those above, which have that width, with a remark beside the first.
func (l layout) outgrows(above layout, width int) bool {
	wider := 0
	for _, r := range l.rows[1:] {
		if r.filled() > width {
			wider++
		}
	}
	return 2*wider >= len(l.rows) || !slices.ContainsFunc(l.header(), isValue) && l.valueColumns(1) != nil && above.valueColumns(1) == nil
}

// bestHeader prefers a later, wider row that names more columns, since a title such as "depot,Leeds" names one too.
func (d *Dialect) bestHeader(all []headRow, at int) int {
	for i := at + 1; i < min(len(all), maxTitles) && !d.NoHeader; i++ {
		if all[i].filled() < all[at].filled() {
			continue
		}
		if named := d.countNamed(all[at]); named == 0 || named == all[at].filled() && named > 1 {
			break
		} else if isApart := all[i].filled() > all[at].filled() || all[i-1].isEmpty(); isApart && d.countNamed(all[i]) > named {
			at = i
		}
	}
	return at
}

func (d *Dialect) countNamed(r headRow) (n int) {
	for _, name := range r {
		if typeIn(d.table, name) != "" {
			n++
		}
	}
	return n
}

func (d *Dialect) namesColumns(r headRow) bool { return d.countNamed(r) > 0 }

// hasSpacedName reports whether the table has kept the space after a delimiter as part of a name.
func (d *Dialect) hasSpacedName() bool {
	for _, c := range d.table.Columns {
		if strings.HasPrefix(c.Name, " ") {
			return true
		}
	}
	return false
}

func (l layout) header() headRow {
	if len(l.rows) == 0 {
		return nil
	}
	return l.rows[0]
}

// fit is the share of the rows that are as wide as the header, or 0 if that has no delimiter.
func (l layout) fit() float64 {
	fitting := 0
	for _, r := range l.rows {
		if len(r) == len(l.header()) && len(r) > 1 {
			fitting++
		}
	}
	return float64(fitting) / float64(max(len(l.rows), 1))
}

// column returns a column's values from a row on.
func (l layout) column(at, from int) (values []string) {
	for _, r := range l.rows[min(from, len(l.rows)):] {
		if at < len(r) && r[at] != "" {
			values = append(values, r[at])
		}
	}
	return values
}

// valueColumns returns the columns that have only numbers and dates from a row on.
func (l layout) valueColumns(from int) (found []int) {
	for at := range l.header() {
		if values := l.column(at, from); len(values) > 0 && every(values, isValue) {
			found = append(found, at)
		}
	}
	return found
}

func every(values []string, test func(string) bool) bool {
	return !slices.ContainsFunc(values, func(v string) bool { return !test(v) })
}
