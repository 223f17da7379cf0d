package load

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strconv"
	"unicode"
)

const totalWord = `(grand |sub-? ?)?(totals?|totale|totaal|totalt|sum|summe|summa|suma|somme|gesamt\pL*|razem|итого|всего|合計|合计|总计|합계)`

var (
	// totalLabel has "Total" and "Leeds Total".
	totalLabel = regexp.MustCompile(`(?i)^` + totalWord + `:?$|. total$`)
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
	all, group       tally // since the first row, and since the last total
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
	step := 0.0
	if mark := max(bytes.LastIndexByte(value, '.'), bytes.LastIndexByte(value, ',')); mark >= 0 {
		step = math.Pow10(-countDigits(value[mark+1:]))
	}
	return max(c.all.matches(n, step), c.group.matches(n, step))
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

// isTotal reports whether a row has numbers, little else, and two signs of being a total. The signs are
// a label such as "Total", numbers that are their columns' sums, and a break in a column: its first gap, or its first text.
// A customer who is called Total shows only one.
func (f *csvFile) isTotal(fields [][]byte, last bool) bool {
	texts := make([][]byte, 0, 2)
	amounts, sums, breaks, addends := 0, 0, false, 0
	for i, field := range fields {
		value, c := bytes.TrimSpace(withinQuotes(field)), &f.sums[i]
		if len(value) == 0 {
			breaks = breaks || !c.hasGaps && (c.hasText || c.all.addends > 0)
		} else if n, ok := f.amountOf(value); ok {
			of := c.totals(n, value)
			amounts, sums, addends = amounts+1, sums+min(of, 1), max(addends, of)
		} else if len(texts) == cap(texts) {
			return false
		} else {
			texts, breaks = append(texts, value), breaks || !c.hasText && c.all.addends > 0
		}
	}
	const beyondChance = 3 // 1, 2 and 3 are no sum.
	switch {
	case amounts == 0, !breaks && sums == 0:
		return false
	case len(texts) > 1:
		return sums == amounts && addends > 1 && slices.ContainsFunc(texts, totalLabel.Match)
	case last && breaks && sums == amounts && addends >= beyondChance, slices.ContainsFunc(texts, totalLabel.Match):
		return true
	}
	return sums > 0 && slices.ContainsFunc(texts, totalPhrase.Match)
}
