package rows

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAFilterDoesNotRoundItsConstant(t *testing.T) {
	const second = "1960-01-01T00:00:00"
	for _, c := range []struct {
		kind                 table.Primitive
		value                string
		match, miss, refused []string
	}{
		{
			table.Float, "16777216", []string{"eq.16777216", "eq.1.6777216e7", "lt.16777217", "le.16777217", "gt.16777215.9"},
			[]string{"ge.16777217", "gt.16777217", "le.16777215.9"}, []string{"eq.16777217", "ne.16777217", "in.[1,16777217]"},
		},
		{table.Float, "0.1", []string{"eq.0.1", "eq.0.100000000000", "eq.0.10000000149011612", "le.0.1"}, []string{"gt.0.1"}, nil},
		{table.Float, "0", []string{"eq.0.0", "lt.1e-999999999", "gt.-1e-60"}, []string{"ge.1e-60"}, []string{"eq.1e-60"}},
		{table.Double, "0.1", []string{"eq.0.10000000000000001"}, nil, nil},
		{table.Double, "-9007199254740992", []string{"gt.-9007199254740993"}, []string{"le.-9007199254740993"}, []string{"eq.-9007199254740993"}},
		{
			table.Timestamptz, second + "Z", []string{"eq." + second + ".000000000Z", "lt." + second + ".0000005Z"},
			[]string{"ge." + second + ".0000005Z"}, []string{"eq." + second + ".0000005+00:00"},
		},
	} {
		schema := table.Schema{{Name: "c", Type: table.Type{Primitive: c.kind}}}
		stored := newVector(schema[0].Type)
		stored.acceptText([]byte(c.value))
		for want, filters := range map[bool][]string{true: c.match, false: c.miss} {
			for _, filter := range filters {
				if parsed, err := parseCondition(schema, "c."+filter); err != nil || parsed.holds(stored, 0) != want {
					t.Errorf("whether %s matches %s should be %v (%v)", c.value, filter, want, err)
				}
			}
		}
		for _, filter := range c.refused {
			if _, err := parseCondition(schema, "c."+filter); !errors.Is(err, table.ErrInvalid) {
				t.Errorf("%s got %v", filter, err)
			}
		}
	}
}
