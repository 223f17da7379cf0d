package load

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"unicode"
)

const totalWord = `(grand |sub-? ?)?(totals?|totale|totaal|totalt|sum|summe|summa|suma|somme|gesamt\pL*|razem|итого|всего|合計|合计|总计|합계)`

var (
	// bareLabel has "Total". totalLabel also has "Leeds Total", and so the product "Colgate Total".
	bareLabel  = regexp.MustCompile(`(?i)^` + totalWord + `:?$`)
	totalLabel = regexp.MustCompile(bareLabel.String() + `|. total$`)
	// totalPhrase has "Total for Leeds", but also the customer "Total Logistics".
	totalPhrase = regexp.MustCompile(`(?i)^` + totalWord + ` `)
)

// tally is what some numbers add up to.
type tally struct {
	sum     float64
	addends int // that are not 0
}

func (t *tally) add(n float64) { t.sum, t.addends = t.sum+n, t.addends+1 }

// matches returns how many numbers n is the sum of, or 0. Each of them, and n, may have been rounded to a step.
func (t tally) matches(n, step float64) int {
	const exactly, atMost = 1e-9, 0.01
	rounding := min(step/2*float64(t.addends+1), atMost*math.Abs(n))
	if math.Abs(n-t.sum) <= max(exactly*math.Abs(n), rounding) {
		return t.addends
	}
	return 0
}

// columnSum is what a column's rows so far add up to.
type columnSum struct {
	all, group       tally   // since the first row, and since the last total
	ends             []tally // what all was at the latest totals
	values           int
	hasText, hasGaps bool
	hasPhrase        bool // some value has a space in it
}

func (c *columnSum) add(d *Dialect, value []byte) {
	if len(value) == 0 {
		c.hasGaps = true
		return
	}
	if c.values++; !c.hasText {
		n, ok := d.amountOf(value)
		if c.hasText = !ok; ok && n != 0 {
			c.all.add(n)
			c.group.add(n)
		}
	}
	if c.hasText && !c.hasPhrase {
		c.hasPhrase = bytes.IndexByte(value, ' ') >= 0
	}
}

// totals returns how many of the column's values n is the sum of, or the count of if they are text. value is n as it was spelt.
func (c *columnSum) totals(n float64, value []byte) int {
	if c.hasText {
		return tally{float64(c.values), c.values}.matches(n, 0)
	}
	step := stepOf(value, 0)
	return max(c.all.matches(n, step), c.group.matches(n, step))
}

// stepOf returns the worth of a number's last decimal, or whole if it has none.
func stepOf(value []byte, whole float64) float64 {
	if mark := max(bytes.LastIndexByte(value, '.'), bytes.LastIndexByte(value, ',')); mark >= 0 {
		return math.Pow10(-countDigits(value[mark+1:]))
	}
	return whole
}

func (c *columnSum) endGroup() {
	const maxGroups = 1000
	c.group, c.ends = tally{}, append(c.ends[max(0, len(c.ends)-maxGroups):], c.all)
}

// sumsGroups reports whether a row has a number that is the sum, perhaps rounded, of all rows or of those since any total.
// That is too likely by chance to count in a row that has no name and no gap.
func (f *csvFile) sumsGroups(fields [][]byte) bool {
	for i, field := range fields {
		value, c := bytes.TrimSpace(withinQuotes(field)), &f.sums[i]
		if len(value) == 0 || c.hasText {
			continue
		}
		n, ok := f.amountOf(value)
		since := func(end tally) bool {
			return tally{c.all.sum - end.sum, c.all.addends - end.addends}.matches(n, stepOf(value, 1)) > 0
		}
		if ok && (since(tally{}) || slices.ContainsFunc(c.ends, since)) {
			return true
		}
	}
	return false
}

// amountOf reads a number, which may have a currency's sign.
func (d *Dialect) amountOf(value []byte) (float64, bool) {
	if isDecorated(value) {
		value = bytes.TrimFunc(value, func(r rune) bool { return r == ' ' || r == '%' || unicode.Is(unicode.Sc, r) })
		if !d.DecimalComma {
			value, _ = plainNumber(value, '.')
		}
	}
	if isDate := len(value) > 7 && value[4] == '-' && value[7] == '-'; isDate || !startsLikeNumber(value) {
		return 0, false
	}
	n, err := strconv.ParseFloat(string(d.number(value)), 64)
	return n, err == nil
}

// isFigure reports whether a text has a digit before any letter, as have amounts that amountOf can't read: "($11.00)", "3:30" or "5 kg".
func isFigure(text []byte) bool {
	first := bytes.IndexFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
	return first >= 0 && countDigits(text[first:]) > 0 && !bytes.EqualFold(text[max(len(text)-len(" total"), 0):], []byte(" total"))
}

// totalSigns is what speaks for a row's being a total: a label such as "Total", numbers that are their columns' sums,
// and a break in a column, which is its first gap or its first text. A row without numbers, or with much else, has none.
type totalSigns struct {
	texts int
	// sums is of the numbers in columns of numbers, and counts of those in columns of text.
	sums, counts     matched
	isLabel, isNamed bool // Some text is a totalLabel; the only text is that or a totalPhrase.
	hasGap, breaks   bool
	isBare           bool // Some text is a bareLabel.
	lacksText        bool // Some gap is in a column of text.
}

// matched counts a row's numbers, those that match their columns, and the most values that one stands for.
type matched struct{ numbers, matches, addends int }

func (m *matched) add(addends int) {
	*m = matched{m.numbers + 1, m.matches + min(addends, 1), max(m.addends, addends)}
}

func (m *matched) allMatch() bool { return m.matches == m.numbers }

func (f *csvFile) signsOfTotal(fields [][]byte) (s totalSigns) {
	if f.KeepTotals {
		return s
	}
	texts, figures := make([][]byte, 0, 2), 0
	for i, field := range fields {
		value, c := bytes.TrimSpace(withinQuotes(field)), &f.sums[i]
		if len(value) == 0 {
			s.lacksText = s.lacksText || c.hasText
			s.hasGap, s.breaks = true, s.breaks || !c.hasGaps && (c.hasText || c.all.addends > 0)
			continue
		}
		switch n, ok := f.amountOf(value); {
		case ok && c.hasText:
			s.counts.add(c.totals(n, value))
		case ok:
			s.sums.add(c.totals(n, value))
		case c.hasText && isFigure(value):
			figures++
		case len(texts) == cap(texts):
			return totalSigns{}
		default:
			texts, s.breaks = append(texts, value), s.breaks || !c.hasText && c.all.addends > 0
		}
	}
	if s.sums.numbers+s.counts.numbers == 0 || f.totalRows == 0 && !s.breaks && !s.hasGap && s.sums.matches+s.counts.matches == 0 {
		return totalSigns{}
	}
	s.texts, s.isLabel = len(texts)+figures, slices.ContainsFunc(texts, totalLabel.Match)
	s.isBare = s.isLabel && slices.ContainsFunc(texts, bareLabel.Match)
	if s.texts > cap(texts) && !s.isBare { // Dates, times and addresses are figures too.
		return totalSigns{}
	}
	s.isNamed = len(texts) == 1 && figures == 0 && (s.isLabel || totalPhrase.Match(texts[0]))
	return s
}

// suffice needs two signs. A customer who is called Total shows only one. A count is a sign only beside a label.
func (s totalSigns) suffice(last bool) bool {
	const beyondChance = 3 // 1, 2 and 3 are no sum.
	switch {
	case s.texts > 1:
		return s.isLabel && s.sums.allMatch() && s.counts.allMatch() && max(s.sums.addends, s.counts.addends) > 1
	case s.isLabel:
		return s.breaks && s.isBare || s.sums.matches+s.counts.matches > 0
	case s.isNamed:
		return s.sums.matches > 0
	}
	hasLittleElse := s.counts.allMatch() || s.texts+s.counts.numbers == 1
	return last && s.breaks && hasLittleElse && s.sums.allMatch() && s.sums.addends >= beyondChance
}

// isTotal reports whether a row is to be left out. It stops at one that looks like a total, unless the user has said what to do with it.
// --skip-totals does not say that of a row with a name of its own, since the customer "Total Logistics" can look just like "Total Leeds".
func (f *csvFile) isTotal(fields [][]byte, s totalSigns, last bool) (bool, error) {
	isLabelled := func(field []byte) bool { return f.TotalLabels.Match(bytes.TrimSpace(valueOf(field))) }
	if f.TotalLabels != nil && slices.ContainsFunc(fields, isLabelled) {
		if len(f.names) == 1 { // A row is left out as an empty line, which would be a null there.
			return false, fmt.Errorf("--total-label can't leave %.60q out of a file of one column: remove that line", fields[0])
		}
		return true, nil
	}
	namedSum := s.isNamed && s.hasGap && f.sumsGroups(fields)
	switch hasOwnName := s.texts > 0 && !s.isBare; {
	case !s.suffice(last) && !namedSum:
		return false, nil
	case hasOwnName:
		return false, fmt.Errorf("%.60q may be a row, or a total of those above it. If it is a total, give --skip-totals and name it, "+
			"as in --total-label 'Total for *'. If it is a row, remove any totals and give --keep-totals", bytes.Join(fields, []byte(",")))
	case !f.SkipTotals:
		return false, fmt.Errorf("%.60q looks like a total of the rows above it. "+
			"Give --skip-totals to leave such rows out, or --keep-totals to load them", bytes.Join(fields, []byte(",")))
	}
	return true, nil
}

const undecidedAdvice = "If it is a total, name it with --total-label. If it is a row, remove any totals and give --keep-totals"

// checkIsNoTotal stops at a row with a total's name and a break, but no sum. With --skip-totals a totalPhrase that lacks only numbers is a row, unless totals have come before it.
// After those a label is enough, since it may show that a row has been taken for a total.
func (f *csvFile) checkIsNoTotal(fields [][]byte, s totalSigns) error {
	passesForRow := f.SkipTotals && f.totalRows == 0 && s.hasGap && !s.lacksText && !s.isLabel
	standsOut, hasAmount := s.breaks || s.isLabel && f.totalRows > 0, s.sums.numbers > 0 || s.isLabel && s.breaks
	if !s.isNamed || !standsOut || !hasAmount || passesForRow {
		return nil
	}
	return fmt.Errorf("%.60q looks like a total, but is no sum of the rows above it. "+undecidedAdvice, bytes.Join(fields, []byte(",")))
}
