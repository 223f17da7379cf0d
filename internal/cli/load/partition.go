package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

// hiveNull is how Hive and Spark spell a null in a directory's name.
const hiveNull = "__HIVE_DEFAULT_PARTITION__"

// partition is a directory named COLUMN=VALUE. In Hive's layout the files below it leave
// that column out, so the path is the only place where its value is.
type partition struct{ column, value string }

// partitionsOf reads an absolute path, so that the answer does not depend on the directory
// in which the command is run. If a column is named twice, the inner directory counts.
func partitionsOf(absolute string) (all []partition) {
	for dir := range strings.SplitSeq(filepath.ToSlash(filepath.Dir(absolute)), "/") {
		if column, value, found := strings.Cut(dir, "="); found && column != "" {
			p := partition{unescape(column), unescape(value)}
			all = append(slices.DeleteFunc(all, func(outer partition) bool { return outer.column == p.column }), p)
		}
	}
	return all
}

func unescape(s string) string {
	if plain, err := url.PathUnescape(s); err == nil {
		return plain
	}
	return s // a % that escapes nothing stands for itself
}

// addPartitions makes the input's directories count as values of their columns.
func (g *inference) addPartitions(in *input) error {
	for _, p := range in.partitions {
		c := g.column(p.column)
		if p.value != hiveNull && p.value != "" && !c.narrow([]byte(p.value), anyText) {
			return fmt.Errorf("no one type holds both the directory's %q and the earlier values of column %q", p.value, p.column)
		}
	}
	return nil
}

// fillPartitions adds the partition columns to every row that does not have them itself.
// It must be called before the first batch is read.
func (in *input) fillPartitions(t client.Table) error {
	for _, p := range in.partitions {
		kind := typeIn(t, p.column)
		if kind == "" {
			return fmt.Errorf("its directory gives a value for the column %q, which %s does not have. "+
				"Add it with `turntable add-column`, or leave it out with --partition-columns=false", p.column, t.Name)
		}
		if !utf8.ValidString(p.value) { // JSON would replace its bytes.
			return fmt.Errorf("its directory's value for the column %q is not valid UTF-8: %.40q", p.column, p.value)
		}
		switch value := p.valueAs(kind); in.format {
		case client.CSV:
			in.fillCSV(p.column, value)
		case client.NDJSON:
			in.fillNDJSON(p.column, value)
		default: // see parquetFile.start
		}
	}
	return nil
}

// valueAs returns nil, a string, or the json.RawMessage of a number or a boolean. What does
// not fit the type stays a string, for the node to refuse.
func (p partition) valueAs(kind string) any {
	if p.value == hiveNull || p.value == "" && kind != "string" {
		return nil
	}
	switch kind {
	case "int", "long", "float", "double", "boolean":
		if n, err := strconv.ParseInt(p.value, 10, 64); err == nil { // month=01 is usual
			return json.RawMessage(strconv.FormatInt(n, 10))
		}
		if text := []byte(strings.ToLower(p.value)); json.Valid(text) {
			return json.RawMessage(text)
		}
	}
	return p.value
}

// editRecords passes each record, without its line end, through edit.
func (in *input) editRecords(edit func(record []byte) []byte) {
	read := in.appendRecord
	in.appendRecord = func(dst []byte) ([]byte, error) {
		start := len(dst)
		dst, err := read(dst)
		if err != nil {
			return dst, err
		}
		return append(append(dst[:start], edit(trimLineEnd(dst[start:]))...), '\n'), nil
	}
}

func trimLineEnd(record []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(record, []byte("\n")), []byte("\r"))
}

func (in *input) fillCSV(column string, value any) {
	names, err := interchange.NewCSVReader(in.header).Next()
	// The node reports a header that can't be read.
	if err != nil || slices.ContainsFunc(names, func(f interchange.CSVField) bool { return string(f.Value) == column }) {
		return
	}
	in.header = append(interchange.AppendCSVField(append(trimLineEnd(in.header), ','), []byte(column)), '\n')
	field := []byte{','}
	if value != nil {
		field = interchange.AppendCSVField(field, fmt.Appendf(nil, "%s", value))
	}
	in.editRecords(func(record []byte) []byte {
		if len(record) == 0 && len(names) > 1 {
			return record // a blank line; under a header of one column it would be a null
		}
		return append(record, field...)
	})
}

func (in *input) fillNDJSON(column string, value any) {
	key, _ := json.Marshal(column) // a string always can be
	text, _ := json.Marshal(value) // and so can all that valueAs returns
	in.editRecords(func(record []byte) []byte {
		rest, isObject := bytes.CutPrefix(bytes.TrimSpace(record), []byte("{"))
		if !isObject || hasField(record, column) {
			return record
		}
		comma := []byte(",")
		if bytes.HasPrefix(bytes.TrimSpace(rest), []byte("}")) {
			comma = nil
		}
		return slices.Concat([]byte("{"), key, []byte(":"), text, comma, rest)
	})
}

func hasField(object []byte, name string) bool {
	// Most rows need no parsing: the name is nowhere in them, not even behind an escape.
	if !bytes.Contains(object, []byte(name)) && !bytes.Contains(object, []byte(`\`)) {
		return false
	}
	var fields map[string]json.RawMessage
	return json.Unmarshal(object, &fields) == nil && fields[name] != nil
}
