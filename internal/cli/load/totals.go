package load

import (
	"bytes"
	"math"
	"regexp"
	"strconv"
)

var totalLabel = regexp.MustCompile(`(?i)^(grand |sub-? ?)?(totals?|totale|totaal|totalt|sum|summe|summa|suma|somme|gesamt\pL*|razem|итого|всего|合計|合计|总计|합계)(:| .*)?$|. total$`)

// columnSum is what a column's rows so far add up to.
type columnSum struct {
	sum              float64
	addends          int // that are not 0
	hasText, hasGaps bool
}

func (c *columnSum) add(d *Dialect, value []byte) {
	if len(value) == 0 {
		c.hasGaps = true
	} else if c.hasText {
		return
	} else if n, ok := d.amountOf(value); !ok {
		c.hasText = true
	} else if n != 0 {
		c.sum, c.addends = c.sum+n, c.addends+1
	}
}

func (d *Dialect) amountOf(value []byte) (float64, bool) {
	if !startsLikeNumber(value) {
		return 0, false
	}
	n, err := strconv.ParseFloat(string(d.number(value)), 64)
	return n, err == nil
}

// isTotal reports whether a row has only numbers and at most a label, and two signs of being a total. The signs are
// a label such as "Total", numbers that are their columns' sums, and a break in a column: its first gap, or its first text.
// A customer who is called Total shows only one.
func (f *csvFile) isTotal(fields [][]byte, last bool) bool {
	var label []byte
	amounts, sums, breaks, addends := 0, 0, false, 0
	for i, field := range fields {
		value, c := bytes.TrimSpace(withinQuotes(field)), &f.sums[i]
		if len(value) == 0 {
			breaks = breaks || !c.hasGaps && (c.hasText || c.addends > 0)
			continue
		}
		if !c.hasText {
			if n, ok := f.amountOf(value); ok {
				if amounts++; c.addends > 0 && math.Abs(n-c.sum) <= 1e-9*math.Abs(n) {
					sums, addends = sums+1, max(addends, c.addends)
				}
				continue
			}
		}
		if label != nil {
			return false
		}
		label, breaks = value, breaks || !c.hasText && c.addends > 0
	}
	const beyondChance = 3 // 1, 2 and 3 are no sum.
	if last && breaks && sums == amounts && addends >= beyondChance {
		return true
	}
	return amounts > 0 && (breaks || sums > 0) && totalLabel.Match(label)
}
