package load

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// valuePattern has numbers, dates, times and UUIDs, however they are spelt.
	valuePattern = regexp.MustCompile(`^[-+]?[.,]?\d[-+\d.,:/ TZ]*([eE][-+]?\d+)?$|^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)
	digitRun     = regexp.MustCompile(`\d+`)
	mailAddress  = regexp.MustCompile(`^\S+@\S+\.\S+$`)
)

// isValue reports whether a field is more likely a value than a column's name.
func isValue(field string) bool { return valuePattern.MatchString(field) }

// shapeOf is the same for P1 and P27, for true and false, and for any two addresses.
func shapeOf(field string) string {
	switch {
	case strings.EqualFold(field, "true"), strings.EqualFold(field, "false"):
		return "true"
	case mailAddress.MatchString(field), strings.Contains(field, "://"):
		return "@"
	}
	return digitRun.ReplaceAllString(field, "0")
}

// checkIsHeader refuses a first row that may be data, and a second one that may belong to the header.
func (d *Dialect) checkIsHeader(l layout) error {
	if d.Header || d.NoHeader || d.namesColumns(l.header()) {
		return nil
	}
	if slices.ContainsFunc(l.rows[min(1, len(l.rows)):], func(r headRow) bool { return len(r) > 1 && slices.Equal(r, l.header()) }) {
		return fmt.Errorf("the line that begins with %.40q comes again further down, as if files had been joined. "+
			"Load them one by one, or give --header or --no-header to take the later one for a row", l.header()[0])
	}
	for at, name := range l.header() {
		below, shape := l.column(at, 1), shapeOf(name)
		likeTheRest := len(below) > 0 && every(below, func(v string) bool { return shapeOf(v) == shape })
		if isValue(name) || likeTheRest {
			return fmt.Errorf("%.40q looks like a value, and not like a column's name. "+
				"Give --no-header if this line is a row, or --header if it names the columns", name)
		}
	}
	if len(l.rows) < 4 || len(l.rows[1]) != len(l.header()) || len(d.table.Columns) > 0 {
		return nil
	}
	var words []string
	for _, at := range l.valueColumns(2) {
		if field := l.rows[1][at]; isValue(field) {
			return nil
		} else if field != "" && !slices.Contains(usualMarkers, field) && !slices.Contains(d.Nulls, field) {
			words = append(words, field)
		}
	}
	if hasGaps := l.rows[1].filled() < l.rows[2].filled(); len(words) > 1 || len(words) == 1 && hasGaps {
		return fmt.Errorf("the row below the header has %.40q above numbers or dates, so it looks like units or a second header. "+
			"Remove it, or give --header if only this line is the header", words[0])
	}
	return nil
}

// namesFor names the columns of a file without a header: as the table's, in their order, or else by their places.
func (d *Dialect) namesFor(width int) (names []string) {
	for i := range width {
		if i < len(d.table.Columns) {
			names = append(names, d.table.Columns[i].Name)
		} else {
			names = append(names, fmt.Sprint("column", i+1))
		}
	}
	return names
}
