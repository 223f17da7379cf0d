package interchange

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestADecimalTakesNoDigitsThatAFloatHasLost(t *testing.T) {
	schema := table.NewRoot("t", table.Schema{{Name: "n", Type: table.Type{Primitive: table.Decimal, Precision: 38}}}).Schema
	for text, want := range map[string]bool{"1.152921504606847e+18": false, "1.152921504606846976e+18": true, "1e27": true} {
		if _, err := FromCSV(schema, []byte("n\n"+text)); (err == nil) != want {
			t.Errorf("%s: %v", text, err)
		}
	}
	if text, ok := appendFloat(nil, 1<<60, table.Decimal); ok {
		t.Errorf("Arrow's 2^60 goes to a decimal as %s", text)
	}
}

func TestGosOwnSpellingsAreNoNumbers(t *testing.T) {
	for _, kind := range []table.Primitive{table.Long, table.Float, table.Double} {
		schema := table.NewRoot("t", table.Schema{{Name: "n", Type: table.Type{Primitive: kind}}}).Schema
		for _, text := range []string{"2026_03", "0x1p4", "0X1P4"} {
			if _, err := FromCSV(schema, []byte("n\n"+text)); err == nil {
				t.Errorf("a %v takes %s", kind, text)
			}
		}
	}
}
