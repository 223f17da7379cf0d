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

func TestNamesThatJavaTakesForOneAreRefused(t *testing.T) {
	for _, pair := range [][2]string{{"sinir", "s\u0131n\u0131r"}, {"\u00b5g", "\u03bcg"}} {
		s := Schema{{Name: pair[0], Type: Type{Primitive: Long}}, {Name: pair[1], Type: Type{Primitive: Long}}}
		if s.Validate() == nil || s.CheckTwins() == nil {
			t.Errorf("%q are allowed", pair)
		}
	}
}
