package catalog

import (
	"slices"
	"testing"
)

func TestATailIsLongByItsBytesToo(t *testing.T) {
	record := []Landing{{Record: make([]byte, 16<<10)}}
	for versions, want := range map[int]bool{1: false, 100: false, pageKeys / 2: true} {
		if got := isLong(nil, slices.Repeat(record, versions), longBytes); got != want {
			t.Errorf("a tail of %d large versions: long is %v", versions, got)
		}
	}
}
