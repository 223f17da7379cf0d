package load

import (
	"bytes"
	"encoding/json"
	"strconv"
)

const (
	maxPrecision = 38 // of a decimal
	doubleDigits = 15 // A double keeps any number of so many digits.
)

// isQuantity is false for what is no number, and for what a number would mangle: 007, +44 or a 22-digit tracking code.
func isQuantity(text []byte) bool {
	_, err := strconv.ParseFloat(string(text), 64)
	if isWhole(text) {
		_, err = strconv.ParseInt(string(text), 10, 64)
	}
	return err == nil && json.Valid(text)
}

// shortNumber counts the digits around the point of a number such as -12.50, which JSON would take and a double keeps.
func shortNumber(text []byte) (whole, scale int, ok bool) {
	digits := bytes.TrimPrefix(text, []byte("-"))
	if whole = countDigits(digits); whole == 0 || len(text) > doubleDigits {
		return 0, 0, false
	}
	if rest := digits[whole:]; len(rest) > 0 {
		if scale = countDigits(rest[1:]); rest[0] != '.' || scale == 0 || scale < len(rest)-1 {
			return 0, 0, false
		}
	}
	if digits[0] == '0' {
		return 0, scale, whole == 1
	}
	return whole, scale, true
}

func isWhole(text []byte) bool { return !bytes.ContainsAny(text, ".eE") }

// number is the size of a number, whatever its spelling: 0.digits times ten to the point.
type number struct {
	digits string // with no zero at either end
	point  int
	scale  int // how many decimals it was spelt with
}

func parseNumber(text []byte) number {
	exponent := 0
	if e := bytes.IndexAny(text, "eE"); e >= 0 {
		parsed, _ := strconv.ParseInt(string(text[e+1:]), 10, 16) // One that is too large saturates.
		text, exponent = text[:e], int(parsed)
	}
	whole, fraction, _ := bytes.Cut(bytes.TrimLeft(text, "+-"), []byte("."))
	digits := bytes.TrimLeft(append(whole[:len(whole):len(whole)], fraction...), "0")
	if len(digits) == 0 {
		return number{}
	}
	return number{string(bytes.TrimRight(digits, "0")), len(digits) - len(fraction) + exponent, len(fraction) - exponent}
}

// keepsDigits is false for a number that would come back from a double as another.
func keepsDigits(text []byte) bool {
	scientific := bytes.ContainsAny(text, "eE")
	if len(text) <= doubleDigits && !scientific {
		return true
	}
	f, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return true // No double comes of it, and a node says so.
	}
	if bytes.Equal(text, strconv.AppendFloat(make([]byte, 0, 32), f, 'f', -1, 64)) {
		return true
	}
	isPrintedWith := func(decimals int) bool { return sameNumber(text, strconv.AppendFloat(nil, f, 'e', decimals, 64)) }
	// NumPy and C print a double with more digits than it needs, as in 1.000000000000000056e-01 for 0.1.
	return isPrintedWith(-1) || scientific && isPrintedWith(len(parseNumber(text).digits)-1)
}

func sameNumber(a, b []byte) bool {
	x, y := parseNumber(a), parseNumber(b)
	return x.digits == y.digits && x.point == y.point
}
