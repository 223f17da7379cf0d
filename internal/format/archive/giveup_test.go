package archive

import (
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// namesInRun is enough for a chain's spans to be smaller than its filters, so that lookups go by them.
const namesInRun = 2000

// addFinal archives numbers of one producer in two versions, and makes their run final. Unless it is chained, it begins a chain.
func (f *fixture) addFinal(chained bool, numbers ...int) {
	var names []table.Name
	for _, n := range numbers {
		names = append(names, sequence(0, n))
	}
	f.add(names[:len(names)/2])
	f.add(names[len(names)/2:])
	runs := f.m.Segments[Producers]
	if from := len(runs) - 2; chained {
		f.compact(Producers, from, from+2, true)
	} else {
		f.m.Segments[Producers] = append(runs[:from], must(f.combine(f.Context(), 1, Producers, Segment{Final: true}, runs[from:], nil, newKey)))
	}
}

func numbersOfRun(i int) (numbers []int) {
	for n := range namesInRun {
		numbers = append(numbers, i*namesInRun+n+1)
	}
	return numbers
}

// giveUp does what a restore does about a lost run of Producers.
func (f *fixture) giveUp(i int) {
	gone := f.m.Segments[Producers][i].Object
	must(0, f.spy.Delete(f.Context(), []string{gone}))
	lost := func(object string) bool { return object == gone }
	f.m.GiveUpHistory(lost)
	narrowed, _, err := f.NarrowLostRuns(f.Context(), f.m, lost)
	if must(0, err); len(narrowed) > 0 {
		f.m.Segments[Producers][i] = must(f.Rebuild(f.Context(), f.m, Producers, i, newKey))
	}
}

func (f *fixture) checkNames() {
	f.Helper()
	root := f.save().Root
	f.restart()
	names := must(f.Names(f.Context(), root))
	for name, want := range f.landed {
		if name.Sequence%50 > 1 { // The rest include each version's first and last.
			continue
		}
		if got, _, err := names.Lookup(f.Context(), name); got != want || err != nil {
			f.Fatalf("of %s it knows %+v, not %+v: %v", name, got, want, err)
		}
	}
}

func TestARunThatIsGivenUpCostsOnlyItsTrimmedNames(t *testing.T) {
	chained := []bool{false, true, true, false, true}
	for lost := range chained {
		for _, trimmed := range []int{2*lost + 1, 2*lost + 2, 2 * len(chained)} {
			t.Run(fmt.Sprintf("run %d with %d versions trimmed", lost, trimmed), func(t *testing.T) {
				f := newFixture(t)
				for i := range chained {
					f.addFinal(chained[i], numbersOfRun(i)...)
				}
				f.m.Trimmed, f.m.Segments[History] = uint64(trimmed), f.m.Segments[History][trimmed:]
				f.giveUp(lost)
				var forgotten []int
				for _, n := range numbersOfRun(lost) {
					if f.landed[sequence(0, n)].Version <= f.m.Trimmed {
						f.landed[sequence(0, n)], forgotten = table.Landing{}, append(forgotten, n)
					}
				}
				f.checkNames()

				f.addFinal(true, forgotten[:len(forgotten)/2]...) // They land again, and then no more.
				f.checkNames()
				for i, p := range f.m.Segments[Producers] {
					if p.First > f.m.Trimmed {
						f.m.Segments[Producers][i] = must(f.Rebuild(t.Context(), f.m, Producers, i, newKey))
					}
				}
				f.checkNames()
			})
		}
	}
}
