package commit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// again returns another attempt at a write.
func (r *rig) again(e Entry) Entry {
	e.Write.Attempt = r.write(scans, ofPeer).Write.Attempt
	return e
}

func declaring(voids uint64, c table.Convoy) table.Convoy {
	c.Voids = voids
	return c
}

// voids returns what uploaders have been told.
func (r *rig) voids() (text string) {
	for _, e := range r.log {
		if m, ok := e.(Message); ok && m.Kind == Voided {
			text += fmt.Sprintf("%d to %d ", m.Void.Count, m.Void.Last.Convoy)
		}
	}
	return text
}

// replayed returns the attempts in each version that a replay makes of some convoys.
func replayed(t *testing.T, convoys ...table.Convoy) (versions [][]table.Attempt) {
	head := table.Record{Version: 1, Kind: table.Append, Change: table.Change{Kind: table.Append}}
	s := &table.Snapshot{ID: scans, Root: scansRoot, Head: head.Head(), Tail: []table.Record{head}}
	none := func(table.Root) (table.OlderNames, LookupFunc, error) { return noNames{}, nil, nil }
	made, err := Replay{Table: s, Convoys: NextConvoys(&head, 0, convoys), Names: none}.Versions()
	if err != nil {
		t.Fatal(err)
	}
	return attemptsIn(made)
}

func attemptsIn(versions []table.Version) (all [][]table.Attempt) {
	for _, v := range versions {
		var attempts []table.Attempt
		for _, w := range v.Record.Writes {
			attempts = append(attempts, w.Attempt)
		}
		all = append(all, attempts)
	}
	return all
}

func TestAHolderAndAReplaySkipTheSameWrites(t *testing.T) {
	r := newRig(t, Shared)
	a, b, c := r.write(scans, ofPeer), r.write(scans, ofPeer), r.write(scans, ofPeer)
	reused := r.again(a)
	reused.Write.Digest++
	first, second := r.write(scans, ofPeer, atRow(0)), r.write(scans, ofPeer, atRow(20))
	for name, test := range map[string]struct{ sent, want []Entry }{
		"a repeat":                {[]Entry{b, r.again(a)}, []Entry{b}},
		"a repeat within":         {[]Entry{b, r.again(b)}, []Entry{b}},
		"a repeat alone":          {[]Entry{r.again(a)}, nil},
		"a name reused":           {[]Entry{reused, b}, []Entry{b}},
		"a stream out of order":   {[]Entry{second}, nil},
		"a stream that overtakes": {[]Entry{second, b, first}, []Entry{first, b, second}},
	} {
		want := [][]table.Attempt{{a.Write.Attempt}, nil, {c.Write.Attempt}}
		for _, e := range test.want {
			want[1] = append(want[1], e.Write.Attempt)
		}
		want = slices.DeleteFunc(want, func(v []table.Attempt) bool { return v == nil })
		convoys := []table.Convoy{convoyOf(5, 1, a), convoyOf(5, 2, test.sent...), convoyOf(5, 3, c)}
		if got := replayed(t, convoys...); !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("with %s a replay makes %v", name, got)
		}
		for _, inOneSwap := range []int{1, 3} {
			holder := newRig(t, Shared)
			holder.serial = r.serial
			holder.openLane()
			var made []table.Version
			for some := range slices.Chunk(convoys, inOneSwap) {
				if holder.relay(some...); holder.groups[0].inFlight() {
					made = append(made, holder.groups[0].flights[0].Versions...)
					holder.versions()
				}
			}
			isAnchor := func(v table.Version) bool { return v.Record.Anchor == 0 }
			if got := attemptsIn(made); !slices.EqualFunc(got, want, slices.Equal) || slices.ContainsFunc(made, isAnchor) {
				t.Errorf("with %s, and %d convoys at a time, a holder makes %v, or an anchor", name, inOneSwap, got)
			}
		}
	}
}

func TestOnlyConvoysThatStayEmptyAreCalledVoid(t *testing.T) {
	r := inLane(t)
	a := r.write(scans, ofPeer)
	r.relay(convoyOf(5, 1, a))
	r.expectVersions("1@10 ")
	r.relay(convoyOf(5, 2, r.again(a)))
	r.relay(convoyOf(5, 3, r.again(a)))
	r.relay(convoyOf(5, 4, r.write(scans, ofPeer, atRow(20))))
	r.relay(convoyOf(5, 5, r.again(a)))
	if got := r.voids(); got != "1 to 2 2 to 3 " {
		t.Errorf("the uploader is told %q", got)
	}
}

func TestAnEmptyConvoyOutOfReachMustBeDeclaredVoid(t *testing.T) {
	for voids, want := range []string{"1@0 ", "1@10 "} {
		r := inLane(t)
		a := r.write(scans, ofPeer)
		r.relay(convoyOf(5, 1, a))
		r.expectVersions("1@10 ")
		r.relay(convoyOf(5, 2, r.again(a)))
		later := declaring(uint64(voids), convoyOf(5, 3, r.write(scans, ofPeer)))
		r.groups[0].copies.revision = table.ReplayReach(r.Groups)
		later.Object = table.PackPrefix + table.Position{Epoch: 1, Revision: r.groups[0].copies.revision}.String() + "-a"
		r.relay(later)
		r.expectVersions(want)
	}
}

func TestAReplayDoesWithoutTheConvoysThatAreDeclaredVoid(t *testing.T) {
	r := newRig(t, Shared)
	first, unreadable := convoyOf(5, 1, r.write(scans)), convoyOf(5, 3, r.write(scans))
	unreadable.Entries[0] = []byte("?")
	for voids, want := range []int{1, 1, 2} {
		if got := replayed(t, first, unreadable, declaring(uint64(voids), convoyOf(5, 4, r.write(scans)))); len(got) != want {
			t.Errorf("with %d declared void it makes %v", voids, got)
		}
	}
}

func TestARepeatOfAKeyThatAManifestMayForgetIsNotSkipped(t *testing.T) {
	for epoch, want := range map[table.Epoch]string{table.NameEpochs: "1@10 ", table.KeyEpochs - table.OpenEpochs: "1@0 "} {
		r := inLane(t)
		a := r.write(scans, ofPeer)
		r.relay(convoyOf(5, 1, a))
		r.expectVersions("1@10 ")
		late := convoyOf(5, 2, a, a)
		late.Object = table.PackPrefix + table.Position{Epoch: epoch, Revision: 5}.String() + "-a"
		late.Entries = [][]byte{new(r.write(scans, ofPeer)).Describe(epoch), new(r.again(a)).Describe(epoch)}
		r.relay(late)
		r.expectVersions(want)
	}
}
