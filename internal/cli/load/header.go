package load

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/table"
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
		return errJoined(l.header()[0])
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

func errJoined(firstName string) error {
	return fmt.Errorf("the header, which begins with %.40q, comes again further down, as if files had been joined. "+
		"Load them one by one, or give --header or --no-header to take the later one for a row", firstName)
}

// checkNamesAColumn refuses a header that would fill no column, unless the table has only its rescue column.
func (f *csvFile) checkNamesAColumn(t client.Table) error {
	d := Dialect{table: t}
	if onlyRescues := len(ordinaryNames(t)) == 1 && t.Rescue != ""; onlyRescues || len(f.names) == 0 || d.namesColumns(f.names) {
		return nil
	}
	return fmt.Errorf("its header, which begins with %.40q, names no column of %s. Correct the names, or give --no-header if this line is a row", f.names[0], t.Name)
}

// ordinaryNames returns those of the columns that the nodes don't fill.
func ordinaryNames(t client.Table) (names []string) {
	for _, c := range t.Columns {
		if !table.IsFilledName(c.Name) {
			names = append(names, c.Name)
		}
	}
	return names
}

// namesFor names the columns of a file without a header: as the table's, in their order, or else by their places.
// Spark and Hive leave out the columns that the directories give.
func (d *Dialect) namesFor(l layout, width int) ([]string, error) {
	var names []string
	for _, c := range d.table.Columns {
		names = append(names, c.Name)
	}
	if ordinary := ordinaryNames(d.table); width < len(names) {
		names = ordinary
	} else if at := slices.IndexFunc(names, table.IsFilledName); at >= 0 {
		return nil, fmt.Errorf("without a header, field %d would go to the column %s, which the nodes fill, and be discarded. "+
			"Add a header, or leave only the fields of the table's %d own columns", at+1, names[at], len(ordinary))
	}
	own := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return d.partitionOf(name) >= 0 })
	if len(own) == width {
		return own, d.checkLacksPartitions(l, names[:width])
	}
	hasAll := width >= len(names) && l.column(width-1, 0) != nil
	for len(names) < width {
		names = append(names, fmt.Sprint("column", len(names)+1))
	}
	for i, name := range names[:width] {
		at := d.partitionOf(name)
		if at < 0 || hasAll {
			continue
		}
		given, values := d.partitions[at].value, l.column(i, 0)
		if isLost := len(values) == 0 && given != hiveNull; isLost || !every(values, func(v string) bool { return v == given }) {
			return nil, fmt.Errorf("without a header, field %d would go to the column %q, to which its directory gives another value. "+
				"Add a header, or give --partition-columns=false if the field is that column", i+1, name)
		}
	}
	return names[:width], nil
}

// checkLacksPartitions refuses a file that may have a directory's column, and lack the table's last ones instead.
func (d *Dialect) checkLacksPartitions(l layout, names []string) error {
	for i, name := range names {
		at := d.partitionOf(name)
		if at < 0 {
			continue
		}
		given, values := d.partitions[at].value, l.column(i, 0)
		isGiven := func(v string) bool { return strings.TrimLeft(v, "0") == strings.TrimLeft(given, "0") } // as for month=01
		if (len(values) > 0 || given == hiveNull) && every(values, isGiven) {
			return fmt.Errorf("without a header, field %d may be the column %q, whose directory has the same value, or a later column. "+
				"Add a header, or give --partition-columns=false if the field is that column", i+1, name)
		}
	}
	return nil
}

// partitionOf returns the place of the partition that fills a column, or -1.
func (d *Dialect) partitionOf(column string) int {
	return slices.IndexFunc(d.partitions, func(p partition) bool { return p.column == column || d.table.EarlierNames[p.column] == column })
}
