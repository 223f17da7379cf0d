package load

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
)

// Reports and joined files have lines that are as wide as their rows, and are no rows. They stop the load.

// strays is what the rows so far say about such lines.
type strays struct {
	hasRows bool
	// gap counts the empty lines since the last row.
	gap     int
	hasLone bool // some row has had only one value
}

// checkIsRow takes each record that has a field for every name.
func (f *csvFile) checkIsRow(fields [][]byte, last bool) error {
	if !f.Header && !f.NoHeader && f.repeatsHeader(fields) {
		return errJoined(f.names[0])
	}
	var value []byte
	filled := 0
	for _, field := range fields {
		if text := withinQuotes(field); len(text) > 0 {
			value, filled = text, filled+1
		}
	}
	before, lone := f.strays, filled == 1
	f.strays = strays{hasRows: true, hasLone: before.hasLone || lone}
	belowGap := before.gap > f.usualGap
	if len(fields) == 1 {
		return nil
	}
	for i, field := range fields {
		if !f.Multiline && f.joinsRows(i, field) {
			return fmt.Errorf(`column %q seems to have ditto marks or inch marks ("), which would join rows into one value. `+
				"Write the values without them, or give --multiline to read the marks as quotes", f.names[i])
		}
	}
	if f.KeepTotals || !before.hasRows {
		return nil
	}
	isText := belowGap && f.hasWordsForNumbers(fields)
	if lone && !isValue(string(value)) {
		switch words := len(bytes.Fields(value)); {
		case belowGap:
			isText = isText || words > 1
		case last && !before.hasLone:
			isText = words > 2 && !f.sums[0].hasPhrase && len(withinQuotes(fields[0])) > 0
		}
	}
	if isText {
		return fmt.Errorf("%.60q looks like a note or another table below the rows. Remove it, or give --keep-totals to load it as a row",
			bytes.Join(fields, []byte(",")))
	}
	return nil
}

// anyLineEnd matches those besides a plain line feed. That includes CR CR LF, which Windows' text mode makes of CR LF.
var anyLineEnd = regexp.MustCompile(`\r+\n?`)

// joinsRows reports whether the quotes of a record's i-th field seem to be text, since its lines would then all be whole rows.
// Real fields of several lines often have commas, so only tabs are enough. With other delimiters each quote must be a ditto mark, which stands alone.
func (f *csvFile) joinsRows(i int, field []byte) bool {
	text := withinQuotes(field)
	if len(text) == len(field) || !bytes.ContainsAny(text, "\r\n") {
		return false
	}
	text = anyLineEnd.ReplaceAll(bytes.Trim(text, " "), []byte("\n"))
	delimiter := []byte{f.delimiter}
	perLine := len(f.names) + f.spare - 1
	for line := range bytes.SplitSeq(slices.Concat(bytes.Repeat(delimiter, i), text, bytes.Repeat(delimiter, perLine-i)), []byte("\n")) {
		if bytes.Count(line, delimiter) != perLine {
			return false
		}
	}
	isEdge := func(c byte) bool { return c == f.delimiter || c == '\n' }
	areDittos := isEdge(text[0]) && isEdge(text[len(text)-1])
	return areDittos || f.delimiter == '\t'
}

// repeatsHeader is false if the line is sure to become a reject, as the user has asked for.
func (f *csvFile) repeatsHeader(fields [][]byte) bool {
	for i, name := range f.names {
		if !bytes.Contains(fields[i], []byte(name)) || string(bytes.Trim(fields[i], "\ufeff\" ")) != name {
			return false
		}
	}
	return !f.diverts || !slices.ContainsFunc(f.marks, func(e markEvidence) bool { return e.isNumeric })
}

// hasWordsForNumbers reports whether a row has no number or date, and text in a column that has had only numbers.
func (f *csvFile) hasWordsForNumbers(fields [][]byte) (found bool) {
	for i, field := range fields {
		value, c := string(bytes.TrimSpace(withinQuotes(field))), &f.sums[i]
		if isValue(value) {
			return false
		}
		nodeJudges := f.marks[i].isNumeric
		found = found || value != "" && !nodeJudges && !c.hasText && c.all.addends > 0 && !slices.Contains(usualMarkers, value)
	}
	return found
}
