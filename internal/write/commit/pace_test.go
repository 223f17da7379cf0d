package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// holderOfTail returns the holder of a table whose tail has so many writes, nearly all of them from node 3.
func holderOfTail(t *testing.T, writes int) *rig {
	r := newRig(t, Shared)
	old := make([]table.Write, writes-1)
	for i := range old {
		old[i].Attempt = table.Attempt{Origin: 3, Serial: uint64(i + 1)}
	}
	r.store(scans, scansRoot, appended(old...))
	r.submit(r.write(scans))
	r.land()
	r.wait(paceEvery)
	return r
}

func TestWritersAreSlowedMoreAndMoreAsATailGrows(t *testing.T) {
	bound := DefaultMaxTail.Writes
	for tail, want := range map[int]int{bound/2 - 1: 0, bound / 2: bound / 6, bound * 3 / 4: bound / 12, bound * 15 / 16: bound / 48, bound - 1: bound / 256, bound: 0} {
		r := holderOfTail(t, tail)
		of, total := map[table.Incarnation][]Pace{r.Self: r.Health().Paces}, 0
		for _, sent := range r.sent(Paces) {
			received, err := table.Unmarshal(table.Marshal(sent.Proto()), MessageFromProto)
			r.check(err == nil, "the message is malformed")
			of[received.To] = received.Paces
		}
		for node, paces := range of {
			for _, p := range paces {
				total += int(p.PerSecond)
				r.check(p.Table == scans && p.Name == "scans" && p.NearlyFull == (tail > bound*7/8), "a pace describes its table wrongly")
				r.check(node == 3 == (int(p.PerSecond) > want/2) && int(p.PerSecond) > want/20, "the busy node must have most, and the others some")
			}
		}
		if total > want || total < want-3 {
			t.Errorf("with a tail of %d, the nodes may take %d writes a second, and not %d", tail, total, want)
		}
	}
}

func TestACheckpointEndsThePaces(t *testing.T) {
	r := holderOfTail(t, DefaultMaxTail.Writes*3/4)
	r.submit(r.write(scans, changing(table.Change{Kind: table.Checkpoint, Manifest: "m", Through: 2})))
	r.land()
	r.sent(Paces)
	r.wait(5 * paceEvery)
	told := r.sent(Paces)
	r.check(len(told) == 2 && len(told[0].Paces)+len(told[1].Paces)+len(r.Health().Paces) == 0, "each node must be told once that it is free")
}

func TestPacesKeepTheirBytes(t *testing.T) {
	const golden = "\x0a\x0d\x08\x04\x12\x05scans\x18\x05\x20\x01"
	if got := table.Marshal(pacesProto([]Pace{{Table: 4, Name: "scans", PerSecond: 5, NearlyFull: true}})); string(got) != golden {
		t.Errorf("they are now %q", got)
	}
}

func TestAPaceLapsesWithItsHolder(t *testing.T) {
	r := newRig(t, Shared)
	r.do(Message{From: 1, Kind: Paces, Paces: []Pace{{Table: scans, Name: "scans", PerSecond: 5}}})
	r.wait(paceLasts / 2)
	r.check(len(r.Health().Paces) == 1, "the pace is not kept")
	r.wait(paceLasts)
	r.check(len(r.Health().Paces) == 0, "the pace never lapses")
}
