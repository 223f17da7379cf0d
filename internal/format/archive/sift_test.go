package archive

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

const siftedRuns, siftedRunSize = 20, 30_000

// overflowed returns names whose filters take 2.7 MB, in a cache of so many bytes, and keys of which some have landed.
func overflowed(t *testing.T, limit int64) (f *fixture, names *Names, asked []table.Name) {
	f = newFixture(t)
	for i := range siftedRuns {
		f.addKeys(i*siftedRunSize, (i+1)*siftedRunSize)
	}
	root := f.save().Root
	f.restart()
	f.summaries.limit = limit
	for i := -10 * siftedRuns * siftedRunSize; i < siftedRuns*siftedRunSize; i += 997 {
		asked = append(asked, key(i))
	}
	return f, must(f.Names(t.Context(), root)), append(asked, sequence(1, 1))
}

func TestAPassReadsOnlyWhatTheCacheLacksAndMissesNoName(t *testing.T) {
	const limit = 1 << 20
	f, names, asked := overflowed(t, limit)
	for range 4 {
		names.Sift(t.Context(), asked)
	}
	f.spy.bytes.Store(0)
	narrowed := names.Sift(t.Context(), asked)
	if read := f.spy.bytes.Load(); !names.Overflows() || read > siftedRuns*siftedRunSize*9/2-limit/2 || f.summaries.bytes > limit {
		t.Errorf("a pass read %d KiB, beside %d in the cache", read>>10, f.summaries.bytes>>10)
	}
	needless := 0
	for i, in := range narrowed {
		var got table.Landing
		if in != nil {
			got, _, _ = in.(*Names).Lookup(t.Context(), asked[i])
		}
		if got != f.landed[asked[i]] {
			t.Fatalf("%v: got %v, want %v", asked[i], got, f.landed[asked[i]])
		}
		if in != nil && got.Version == 0 {
			needless++
		}
	}
	if needless > len(asked)/100 {
		t.Errorf("%d new names of %d need a lookup", needless, len(asked))
	}
}

func TestAPassTakesNoFilterThatItCannotReadForANo(t *testing.T) {
	f, names, asked := overflowed(t, 1<<20)
	for _, p := range f.m.Segments[Keys] {
		must(0, f.spy.Delete(t.Context(), []string{p.Object}))
	}
	for i, in := range names.Sift(t.Context(), asked[:len(asked)-1]) {
		if in == nil {
			t.Fatalf("%v is taken for new", asked[i])
		}
	}
}
