package catalog

import (
	"strconv"
	"testing"
)

func TestAMarkStandsForItsOwnNamesOrElseForAll(t *testing.T) {
	set := setOf("0")
	for i := range 50 {
		set = set.with(setOf(strconv.Itoa(i)))
	}
	for i := range 500 {
		if name := strconv.Itoa(i); set.mayHave(name) != (i < 50) || !set.with(nil).mayHave(name) {
			t.Errorf("the set is wrong about %s", name)
		}
	}
}
