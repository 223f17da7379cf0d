package archive

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAThirdLineNeedsItsFormatAndSparesNearlyAllLookups(t *testing.T) {
	const runs, size, asked = 16, 4000, 400_000
	for format, want := range map[table.Format]struct{ least, most int }{FormatThirdLine - 1: {40, 300}, FormatThirdLine: {0, 8}} {
		f := newFixture(t)
		f.format = format
		for i := range runs + 1 {
			f.addKeys(i*size, (i+1)*size)
		}
		f.compact(Keys, 0, 2, true)
		for _, p := range f.m.Segments[Keys] {
			if p.ThirdLine != format.Allows(FormatThirdLine) {
				t.Errorf("at format %d, a run of %d names has %d lines", format, p.Count, p.lines())
			}
		}
		root := f.save().Root
		f.restart()
		names, hits := must(f.Names(t.Context(), root)), 0
		names.Prefetch(t.Context())
		for name := range f.landed {
			if !names.MayHold(name) {
				t.Fatalf("at format %d, %v is denied", format, name)
			}
		}
		for i := range asked {
			if names.MayHold(key(-1 - i)) {
				hits++
			}
		}
		if hits < want.least || hits > want.most {
			t.Errorf("at format %d, %d of %d new names need a lookup", format, hits, asked)
		}
	}
}
