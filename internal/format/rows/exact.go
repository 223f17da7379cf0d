package rows

import (
	"bytes"
	"math/big"
	"strconv"

	"github.com/turntable-db/turntable/internal/table"
)

// FloatHolds reports whether a float or a double takes a number unchanged: it has exactly that value, or a read spells it so.
func FloatHolds(t table.Type, number []byte) bool {
	const maxDigits = 400
	f, err := strconv.ParseFloat(string(number), floatBits(t))
	if !isFloat(t) || err != nil || len(number) > maxDigits || !isNumber(number) {
		return false
	} else if f == 0 { // The exponent may then be too large to work with.
		digits, _, _ := bytes.Cut(bytes.ToLower(number), []byte("e"))
		return !bytes.ContainsAny(digits, "123456789")
	}
	sent, _ := new(big.Rat).SetString(string(number))
	read, _ := new(big.Rat).SetString(strconv.FormatFloat(f, 'g', -1, floatBits(t)))
	return sent.Cmp(read) == 0 || sent.Cmp(new(big.Rat).SetFloat64(f)) == 0
}

// roundsWhole reports whether a word is a whole number, such as an id, of which a type would make another.
func roundsWhole(t table.Type, word []byte) bool {
	const alwaysHeld = 7 // digits
	return isFloat(t) && len(word) > alwaysHeld && !bytes.ContainsAny(word, ".eE") && isNumber(word) && !FloatHolds(t, word)
}
