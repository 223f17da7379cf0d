package table

import (
	"slices"
	"time"
)

// Unit is what a bare number counts since 1970 when it is written to a column of dates or times, or to such a
// field of a nested column. Without a unit the number is refused: its size can't tell seconds from milliseconds.
type Unit uint8

var (
	unitNames   = []string{"", "days", "s", "ms", "us", "ns"}
	unitLengths = []time.Duration{0, 24 * time.Hour, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
)

// Length returns 0 for no unit.
func (u Unit) Length() time.Duration { return unitLengths[u] }

func (u Unit) String() string { return unitNames[u] }

// MarshalText is String.
func (u Unit) MarshalText() ([]byte, error) { return []byte(u.String()), nil }

// UnmarshalText takes the empty text for no unit.
func (u *Unit) UnmarshalText(text []byte) error {
	i := slices.Index(unitNames, string(text))
	if i < 0 {
		return Invalidf("unknown unit %.32q: use days, s, ms, us or ns", text)
	}
	*u = Unit(i)
	return nil
}

// IsTime reports whether t is a date or a timestamp of either kind.
func (t Type) IsTime() bool {
	return t.Primitive == Date || t.Primitive == Timestamp || t.Primitive == Timestamptz
}

func (c Column) checkUnit() error {
	if c.Unit != 0 && !slices.ContainsFunc(Schema{c}.Leaves(), func(leaf Column) bool { return leaf.Type.IsTime() }) {
		return Invalidf("column %q is %s, and only one with dates or times can have a unit", c.Name, c.Type)
	}
	return nil
}
