package load

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// The decimal mark and the order of day and month are never guessed: a later row could prove the
// guess wrong when earlier ones have landed. This file finds the values that need a flag.

// readings is a set of those flags.
type readings uint8

const (
	decimalComma readings = 1 << iota
	decimalPoint
	dayFirst
	monthFirst
)

func (r readings) advice() string {
	var choices []string
	for i, choice := range []string{
		"--decimal-comma if numbers are written as in 1.234,5", "--decimal-point if numbers are written as in 1,234.5",
		"--day-first if the day comes before the month", "--month-first if the month comes before the day",
	} {
		if r&(1<<i) != 0 {
			choices = append(choices, choice)
		}
	}
	return "Give " + strings.Join(choices, ", or ")
}

// flagsFor returns the flags, of the pairs that are still open, that would turn a value into one of a type.
func (d *Dialect) flagsFor(kind string, value []byte) (flags readings) {
	switch {
	case isNumeric(kind) && !d.DecimalComma && !d.DecimalPoint:
		if plain, ok := plainNumber(value, '.'); ok && len(plain) == len(value) {
			return 0
		} else if ok {
			flags |= decimalPoint
		}
		if _, ok := plainNumber(value, ','); ok {
			flags |= decimalComma
		}
	case isTemporal(kind) && !d.DayFirst && !d.MonthFirst:
		if !bytes.Equal(withDayFirst.date(value), value) {
			flags |= dayFirst
		}
		if !bytes.Equal(withMonthFirst.date(value), value) {
			flags |= monthFirst
		}
	}
	return flags
}

var withNoFlag, withDayFirst, withMonthFirst = Dialect{}, Dialect{DayFirst: true}, Dialect{MonthFirst: true}

func (d *Dialect) readings() (given readings) {
	for i, isSet := range [...]bool{d.DecimalComma, d.DecimalPoint, d.DayFirst, d.MonthFirst} {
		if isSet {
			given |= 1 << i
		}
	}
	return given
}

// otherReadings follows which flags would make numbers or dates of all of a new column's values.
type otherReadings struct {
	given    readings // by the user, who may have taken the wrong one of a pair
	ruledOut readings
	example  string // the first value that needs one
}

func (o *otherReadings) left() readings {
	return (decimalComma | decimalPoint | dayFirst | monthFirst) &^ o.ruledOut
}

func (o *otherReadings) add(d *Dialect, value []byte) {
	if o.left() == 0 {
		return
	}
	o.given = d.readings()
	flags := withNoFlag.flagsFor("double", value)
	// 1.2.10 is more likely a release than a day.
	isRelease := len(value) < len("01.02.10") && bytes.Count(value, []byte(".")) == 2
	if o.left()&(dayFirst|monthFirst) != 0 && !isRelease {
		flags |= withNoFlag.flagsFor("date", withNoFlag.date(value))
	}
	if flags != 0 && o.example == "" {
		o.example = string(value)
	}
	if _, ok := plainNumber(value, '.'); ok {
		flags |= decimalPoint
	}
	if _, ok := plainNumber(value, ','); ok {
		flags |= decimalComma
	}
	o.ruledOut |= ^flags
}

// decoratedNumber has an accountant's negatives, amounts with a currency or a percent sign, and digits of full width.
var decoratedNumber = regexp.MustCompile(`^(\([\d.,]+\)|[\d.,]+ ?[-%\p{Sc}]|-?\p{Sc} ?[\d.,]+|[０-９．]+)$`)

func isDecorated(value []byte) bool {
	isPlain := isDigit(value[0]) && isDigit(value[len(value)-1])
	return !isPlain && len(value) < 20 && bytes.ContainsFunc(value, unicode.IsDigit) && decoratedNumber.Match(value)
}

// markEvidence is what a column's numbers say about the file's decimal mark.
type markEvidence struct {
	isNumeric, isText bool   // by the table's type, and by a value
	awaitsColumn      bool   // The table lacks it, so its rows become rejects. Those keep no flags for when they are sent again.
	point, comma      string // a number that can only have that decimal mark
	either            string // one such as 1.200
	line              int    // of point or either, in its batch
	// A program that prints 1.200 for 1.2 does not print 80, and one that prints it for 1200 does not print 14500.
	endsInZero, hasSmall, hasLarge bool
}

func (e *markEvidence) add(value []byte, line int) {
	if e.isText || len(value) == 0 {
		return
	}
	if digits := bytes.TrimPrefix(value, []byte("-")); countDigits(digits) == len(digits) {
		e.hasSmall, e.hasLarge = e.hasSmall || len(digits) <= 3 && string(digits) != "0", e.hasLarge || len(digits) > 3
		return
	}
	_, point := plainNumber(value, '.')
	_, comma := plainNumber(value, ',')
	switch {
	case !point && !comma:
		e.isText = !e.isNumeric && !e.awaitsColumn && !slices.Contains(usualMarkers, string(value))
	case point && comma && bytes.Contains(value, []byte(".")):
		if e.endsInZero = e.endsInZero || value[len(value)-1] == '0'; e.either == "" {
			e.either, e.line = string(value), cmp.Or(e.line, line)
		}
	case !comma && e.point == "":
		e.point, e.line = string(value), line
	case !point && e.comma == "":
		e.comma = string(value)
	}
}

func (e *markEvidence) looksWhole() bool { return e.endsInZero && e.hasSmall && !e.hasLarge }

func errEitherPoint(column, value string) error {
	return fmt.Errorf("column %q has %s, whose point may be decimal or stand between thousands", column, value)
}

// checkMarks stops at 1.200 unless the file shows that it is 1.2. Commas between the fields show that, if nothing speaks against it.
func (f *csvFile) checkMarks() error {
	hasPoint := slices.ContainsFunc(f.marks, func(e markEvidence) bool { return !e.isText && e.point != "" })
	hasComma := slices.ContainsFunc(f.marks, func(e markEvidence) bool { return !e.isText && e.comma != "" })
	for i, e := range f.marks {
		kind := typeIn(f.table, f.names[i])
		if mayBeNumeric := len(f.table.Columns) == 0 && !e.isText; !mayBeNumeric && !e.awaitsColumn && !isNumeric(kind) {
			continue
		}
		if e.awaitsColumn && f.DecimalComma && e.either != "" {
			return fmt.Errorf("line %d: the table has no column %q, and as a reject its %s would later be read with a decimal point. "+
				"Add the column first, with `turntable add-column`", e.line, f.names[i], e.either)
		}
		if f.DecimalComma && e.point != "" && !e.awaitsColumn {
			return fmt.Errorf("line %d: column %q has %.40s, which is no number with --decimal-comma", e.line, f.names[i], e.point)
		}
		if f.DecimalComma || f.DecimalPoint || e.either == "" || e.point != "" {
			continue
		}
		if unsure := !hasPoint && (e.looksWhole() || f.delimiter != ','); unsure || hasComma || isInteger(kind) {
			return fmt.Errorf("line %d: %w. %s", e.line, errEitherPoint(f.names[i], e.either), (decimalComma | decimalPoint).advice())
		}
	}
	return nil
}
