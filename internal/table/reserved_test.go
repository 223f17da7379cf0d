package table

import "testing"

func TestReservedNamesAreComparedAsJavaDoes(t *testing.T) {
	for _, name := range []string{"__row_operat\u0131on", "_f\u0131le", "_po\u017f"} {
		if CheckColumnName(name) == nil {
			t.Errorf("%q is allowed", name)
		}
	}
	if CheckSparkColumnName("__row_operat\u0131on") == nil {
		t.Error("Spark may write it")
	}
}
