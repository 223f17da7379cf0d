package rows

import (
	"bytes"
	"math/big"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// A write rounds a value to its column's type. A filter must not, or it would match rows that its constant does not.

// excess compares a valid constant with the value that it is rounded to.
func excess(t table.Type, literal []byte) int {
	switch t.Primitive {
	case table.Float:
		return floatExcess(string(literal), 32)
	case table.Double:
		return floatExcess(string(literal), 64)
	case table.Timestamp, table.Timestamptz:
		_, rest, _ := bytes.Cut(literal, []byte("."))
		fraction := rest[:len(rest)-len(bytes.TrimLeft(rest, "0123456789"))]
		if len(bytes.TrimRight(fraction, "0")) > len("000001") {
			return 1
		}
	default:
	}
	return 0
}

// floatExcess takes a constant for a float if it is what that float prints as, with as many digits. So 0.1 is one, and 16777217 is none of 32 bits.
func floatExcess(literal string, bits int) int {
	rounded, _ := strconv.ParseFloat(literal, bits)
	mantissa, _, _ := strings.Cut(strings.ToLower(literal), "e")
	digits := len(strings.Trim(strings.Replace(mantissa, ".", "", 1), "+-0"))
	if rounded == 0 {
		literal = mantissa // The exponent may be of any size.
	}
	given, ok := new(big.Rat).SetString(literal)
	if !ok {
		return 0
	}
	compareWith := func(precision int) int {
		printed, _ := new(big.Rat).SetString(strconv.FormatFloat(rounded, 'e', precision, bits))
		return given.Cmp(printed)
	}
	if compareWith(-1) == 0 {
		return 0
	}
	return compareWith(digits - 1)
}

// forRounded returns the inequality that has the same rows with a rounded constant as op has with the exact one.
func (op operator) forRounded(excess int) operator {
	if op&outcome(-excess) != 0 {
		return op | equal
	}
	return op &^ equal
}
