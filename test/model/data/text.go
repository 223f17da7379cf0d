package data

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"
)

// quotedInJSON reports whether the column's values are JSON strings.
func (c Column) quotedInJSON() bool {
	t := c.Type
	return t != "boolean" && t != "int" && t != "long" && t != "float" && t != "double" && t != "json" && !c.IsNested()
}

// offsetForms are the ways to spell an offset, each with the step in seconds that it can show.
// Go spells offsets of under a minute wrongly, so no step is smaller.
var offsetForms = []struct {
	layout string
	step   int
}{{"Z07:00", 60}, {"-0700", 60}, {"-07", 3600}, {"-07:00:00", 61}, {"-070000", 61}}

// spell is Text, or now and then another spelling that a write takes.
func (r Random) spell(c Column, v Value) string {
	if c.IsNested() {
		return c.nestedText(v, &r)
	}
	text := c.Text(v)
	if !r.OneIn(8) {
		return text
	}
	switch c.Kind() {
	case "int", "long":
		return text + Pick(r, ".0", ".000", "e0", ".0E+0")
	case "json":
		if text[0] == '[' || text[0] == '{' {
			text = text[:1] + " \t" + text[1:]
		}
		return " " + text + " "
	case "uuid":
		return strings.ToUpper(text)
	case "decimal":
		_, scale := c.digits()
		return fmt.Sprintf("%sE-%d", strings.Replace(text, ".", "", 1), scale)
	case "timestamp":
		return strings.Replace(text, "T", " ", 1) + Pick(r, "", "999", "Z", "+00")
	case "timestamptz":
		zone := Pick(r, offsetForms...)
		most := 14 * 3600 / zone.step
		if t := time.UnixMicro(v.(int64)).In(time.FixedZone("", zone.step*(r.IntN(2*most+1)-most))); t.Year() >= 0 && t.Year() <= 9999 {
			return t.Format("2006-01-02" + Pick(r, "T", " ") + "15:04:05.999999" + zone.layout)
		}
	}
	return text
}

var likeThousands = regexp.MustCompile(`^-?[1-9]\d{0,2}\.000$`)

// spellInCSV is spell, but for whole numbers such as 25.000, which are refused since they may be thousands.
func (r Random) spellInCSV(c Column, v Value) string {
	text := r.spell(c, v)
	if isWhole := c.Kind() == "int" || c.Kind() == "long"; isWhole && likeThousands.MatchString(text) {
		return text + "0"
	}
	return text
}

func quote(s string) []byte {
	quoted, _ := json.Marshal(s) // a string cannot fail
	return quoted
}

// NDJSON writes rows with their columns in a random order, and nulls spelt out or left out.
func (r Random) NDJSON(columns []Column, rows []Row) []byte {
	return r.objects(columns, rows, Pick(r, "\n", "\n", "\r\n", "\n\n"))
}

// JSON writes rows as NDJSON does, but as an array. One row may also go as an object alone.
func (r Random) JSON(columns []Column, rows []Row) []byte {
	if len(rows) == 1 && r.OneIn(2) {
		return r.objects(columns, rows, "")
	}
	comma := Pick(r, ",", ", ", "\n,\t")
	return fmt.Appendf(nil, "[%s]", bytes.TrimSuffix(r.objects(columns, rows, comma), []byte(comma)))
}

func (r Random) objects(columns []Column, rows []Row, end string) (body []byte) {
	order, withNulls := r.Perm(len(columns)), r.OneIn(2)
	for _, row := range rows {
		body = append(body, '{')
		for _, c := range order {
			if row[c] == nil && !withNulls {
				continue
			}
			body = append(append(body, quote(columns[c].Name)...), ':')
			switch {
			case row[c] == nil:
				body = append(body, "null"...)
			case columns[c].Kind() == "decimal" && r.OneIn(4):
				body = append(body, columns[c].Text(row[c])...)
			case columns[c].quotedInJSON():
				body = append(body, quote(r.spell(columns[c], row[c]))...)
			default:
				body = append(body, r.spell(columns[c], row[c])...)
			}
			body = append(body, ',')
		}
		body = append(append(bytes.TrimSuffix(body, []byte(",")), '}'), end...)
	}
	return body
}

// FromNDJSON reads rows that have exactly these columns, in order.
func FromNDJSON(columns []Column, body []byte) (rows []Row, err error) {
	if !utf8.Valid(body) || len(body) > 0 && body[len(body)-1] != '\n' {
		return nil, errors.New("the body is not whole lines of UTF-8")
	}
	for line := range bytes.Lines(body) {
		row, err := fromJSON(columns, line)
		if err != nil {
			return nil, fmt.Errorf("row %d, %.300q: %w", len(rows), line, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// fromJSON cuts up the line itself, since encoding/json's tokens would take most of the test's time.
func fromJSON(columns []Column, line []byte) (row Row, err error) {
	if !json.Valid(line) || line[0] != '{' {
		return nil, errors.New("it is no JSON object")
	}
	row, line = make(Row, len(columns)), line[1:]
	for c, column := range columns {
		var name string
		if name, _, line = cutJSON(line); name != column.Name {
			return nil, fmt.Errorf("column %d is %q, want %q", c, name, column.Name)
		}
		if row[c], line, err = column.cutValue(line); err != nil {
			return nil, err
		}
	}
	if string(line) != "\n" {
		return nil, errors.New("it has more columns")
	}
	return row, nil
}

// cutValue takes a value of c, and the separator after it, off the rest of valid JSON.
func (c Column) cutValue(b []byte) (v Value, rest []byte, err error) {
	if c.IsNested() && b[0] != 'n' {
		if v, rest, err = c.cutNested(b); err != nil {
			return nil, nil, err
		}
		return v, rest[1:], nil
	}
	cut := cutJSON
	if c.Type == "json" {
		cut = cutRawJSON
	}
	text, quoted, rest := cut(b)
	if !quoted && text == "null" {
		return nil, rest, nil
	}
	if v, err = c.Parse(text); err != nil || quoted != c.quotedInJSON() {
		return nil, nil, errors.Join(fmt.Errorf("%q has no %s", c.Name, c.Type), err)
	}
	return v, rest, nil
}

// cutJSON takes a name or a value, and the separator after it, off the rest of a valid object.
func cutJSON(b []byte) (text string, quoted bool, rest []byte) {
	if b[0] != '"' {
		end := bytes.IndexAny(b, ",}]")
		if end < 0 {
			return "", false, b
		}
		return string(b[:end]), false, b[end+1:]
	}
	end, escapes := 1, false
	for ; b[end] != '"'; end++ {
		if b[end] == '\\' {
			end, escapes = end+1, true
		}
	}
	if text = string(b[1:end]); escapes {
		_ = json.Unmarshal(b[:end+1], &text) // the line is valid
	}
	return text, true, b[end+2:]
}

// cutRawJSON is cutJSON for a value that is to stay JSON text.
func cutRawJSON(b []byte) (text string, quoted bool, rest []byte) {
	var raw json.RawMessage
	_ = json.NewDecoder(bytes.NewReader(b)).Decode(&raw) // the line is valid
	return string(raw), false, b[len(raw)+1:]
}

// CSV writes a header and rows, with the columns in a random order.
func (r Random) CSV(columns []Column, rows []Row) (body []byte) {
	order, quoteAll, end := r.Perm(len(columns)), r.OneIn(4), Pick(r, "\n", "\r\n")
	field := func(text string) {
		if quoteAll || text == "" || strings.ContainsAny(text, ",\"\r\n") {
			text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
		body = append(append(body, text...), ',')
	}
	for _, c := range order {
		field(columns[c].Name)
	}
	for _, row := range rows {
		body = append(body[:len(body)-1], end...)
		for _, c := range order {
			if row[c] == nil {
				body = append(body, ',')
			} else {
				field(r.spellInCSV(columns[c], row[c]))
			}
		}
	}
	return append(body[:len(body)-1], end...)
}

var quotedCSV = regexp.MustCompile(`^"[^"]*(""[^"]*)*"`)

// FromCSV reads a header with exactly these columns, and rows. encoding/csv can't tell "" from a null.
func FromCSV(columns []Column, body []byte) (rows []Row, err error) {
	for header := true; header || len(body) > 0; header = false {
		row := make(Row, len(columns))
		for c, column := range columns {
			end, separator := bytes.IndexAny(body, ",\"\r\n"), byte(',')
			text := string(body[:max(end, 0)])
			if end == 0 && body[0] == '"' {
				end = len(quotedCSV.Find(body))
				text = strings.ReplaceAll(string(body[1:max(1, end-1)]), `""`, `"`)
			}
			if c == len(columns)-1 {
				separator = '\n'
			}
			switch {
			case end < 0 || end == len(body) || body[end] != separator:
				err = fmt.Errorf("%.80q lacks its %q", body, separator)
			case header && text != column.Name:
				err = fmt.Errorf("the header has %q", text)
			case !header && end > 0:
				row[c], err = column.Parse(text)
			}
			if err != nil {
				return nil, fmt.Errorf("row %d, column %q: %w", len(rows), column.Name, err)
			}
			body = body[end+1:]
		}
		if !header {
			rows = append(rows, row)
		}
	}
	return rows, nil
}
