package rows

import (
	"math/big"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// acceptCount takes a date or a time as a number of units since 1970. A date must come to a whole day.
func (v *Vector) acceptCount(text []byte, unit table.Unit) bool {
	if unit == 0 || !v.Type.IsTime() || !isNumber(text) {
		return false
	}
	micros, _, ok := microsOf(text, unit.Length())
	if v.Type.Primitive == table.Date {
		return ok && micros%microsPerDay == 0 && v.acceptInt(micros/microsPerDay)
	}
	return ok && v.acceptInt(micros)
}

// DropsNanos reports whether text is a number of units that comes to no whole microsecond.
func DropsNanos(text []byte, unit table.Unit) bool {
	if unit == 0 || !isNumber(text) {
		return false
	}
	_, dropped, ok := microsOf(text, unit.Length())
	return dropped && ok
}

// microsOf drops what is finer than a microsecond, as parseTime does. The digits never pass through a float.
func microsOf(number []byte, unit time.Duration) (micros int64, dropped, ok bool) {
	if n, err := strconv.ParseInt(string(number), 10, 64); err == nil && n >= 0 {
		if unit == time.Nanosecond {
			return n / 1000, n%1000 != 0, true
		}
		micros = n * unit.Microseconds()
		return micros, false, micros/unit.Microseconds() == n
	}
	const places = 18
	w, ok := parseDecimal(number, table.Type{Primitive: table.Decimal, Precision: maxPrecision, Scale: places})
	n := w.big()
	_, rest := n.DivMod(n.Mul(n, big.NewInt(unit.Nanoseconds())), powersOfTen[places+3].big(), new(big.Int))
	return n.Int64(), rest.Sign() != 0, ok && n.IsInt64()
}

func (w wide) big() *big.Int {
	n := big.NewInt(int64(w.hi))
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(w.lo))
}
