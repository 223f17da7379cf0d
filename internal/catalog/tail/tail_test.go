package tail_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

func swapOf(g table.Group, sequence uint64, versions map[table.ID]uint64) (*tail.Swap, []byte) {
	s := &table.Swap{Group: g, Parent: table.GroupHead{Sequence: sequence - 1}}
	for id := range table.ID(8) {
		if version, ok := versions[id]; ok {
			r := &table.Record{Version: version, Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 1}}}
			s.Versions = append(s.Versions, table.Version{Table: id, Record: r, AfterAppend: version > 1})
		}
	}
	list, directory := tail.EncodeSwap(s)
	return tail.DecodeSwap(g, sequence, int64(1000+sequence), list, directory), directory
}

func TestListsThatWereStoredStayReadable(t *testing.T) {
	s, _ := swapOf(1, 300, map[table.ID]uint64{1: 1, 5: 200})
	for _, golden := range pbtest.Pinned(t, []string{fmt.Sprintf("%x %x", s.List, tail.Encode(s.Landings))}) {
		var swap, own []byte
		_, _ = fmt.Sscanf(golden, "%x %x", &swap, &own)
		landings, _ := tail.Decode(own)
		if got := tail.DecodeSwap(1, 300, s.Revision, swap, nil); got == nil || !reflect.DeepEqual(got.Landings, s.Landings) || !reflect.DeepEqual(landings, s.Landings) {
			t.Errorf("%s gives %+v and %+v", golden, got, landings)
		}
	}
}

func TestASwapInAnotherPlaceIsNotBelieved(t *testing.T) {
	s, directory := swapOf(1, 300, map[table.ID]uint64{1: 1})
	if tail.DecodeSwap(2, 300, 1, s.List, directory) != nil || tail.DecodeSwap(1, 301, 1, s.List, directory) != nil {
		t.Error("it was")
	}
}

// No bytes make a list crash its reader, or show a record that was not stored.
func FuzzDecodeSwap(f *testing.F) {
	sound, directory := swapOf(1, 2, map[table.ID]uint64{1: 1, 5: 200})
	for n := range len(sound.List) + 1 {
		f.Add(sound.List[:n])
	}
	f.Fuzz(func(t *testing.T, list []byte) {
		for i, l := range tail.DecodeSwap(1, 2, sound.Revision, list, directory).Landings {
			if tail.AreSound([]tail.Landing{l}) && !reflect.DeepEqual(l, sound.Landings[i]) {
				t.Errorf("it shows %+v", l)
			}
		}
	})
}

func TestAWindowFindsWhatAScanOfItsSwapsFinds(t *testing.T) {
	random, heads := rand.New(rand.NewPCG(1, 2)), map[table.ID]uint64{}
	var all [2][]*tail.Swap
	for i := range 200 { // Tables move between the groups at random.
		versions := map[table.ID]uint64{}
		for range 3 {
			if id := table.ID(random.IntN(8)); versions[id] == 0 {
				heads[id]++
				versions[id] = heads[id]
			}
		}
		s, _ := swapOf(table.Group(i%2), uint64(i/2+1), versions)
		all[i%2] = append(all[i%2], s)
	}
	w := tail.Window{MaxBytes: 60 << 10}
	for range 5000 {
		g, after := table.Group(random.IntN(2)), random.Uint64N(100)
		if w.Add(all[g][random.IntN(100)]); random.IntN(200) == 0 {
			w.Drop(g, after)
		}
		run := w.Run(g, after, after+10)
		if len(run) > 10 || !slices.Equal(run, all[g][after:][:len(run)]) || w.Bytes() > w.MaxBytes || (len(run) > 0) != (w.Next(g, after) == after+1) {
			t.Fatalf("a run of %d after %d, in %d bytes", len(run), after, w.Bytes())
		}
		want := tail.Want{Table: table.ID(random.IntN(8)), After: random.Uint64N(50), Limit: random.IntN(3)}
		scanned := []tail.Landing{}
		for _, s := range run {
			scanned = append(scanned, slices.DeleteFunc(slices.Clone(s.Landings), func(l tail.Landing) bool { return l.Table != want.Table })...)
		}
		if scanned = tail.Merge(want, scanned); len(run) > 0 && !reflect.DeepEqual(w.Pick([]tail.Landing{}, run, []tail.Want{want}), scanned) {
			t.Fatalf("for %+v it does not find %+v", want, scanned)
		}
	}
	w.Drop(0, 100)
	if w.Drop(1, 100); w.Bytes() != 0 {
		t.Errorf("an empty window takes %d bytes", w.Bytes())
	}
}
