package commit

import (
	"math"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// doubting is archived names that may hold one name.
type doubting struct{ name table.Name }

func (d doubting) MayHold(name table.Name) bool { return name == d.name }

func TestAWriteIsChargedForTheConvoysAndLookupsBeforeIt(t *testing.T) {
	r := newRig(t, Shared)
	doubted := r.write(scans, ofPeer, func(e *Entry) { e.Write.Name = table.Name{Kind: table.ByKey, Key: "doubted"} })
	r.names = doubting{doubted.Write.Name}
	r.store(scans, archivedRoot(1))
	r.openLane()
	times := new(stage.Times)
	r.Stages = times

	r.relay(convoyOf(5, 2, r.write(scans, ofPeer), r.write(scans, ofPeer)))
	r.clock += 10 * time.Millisecond
	r.relay(convoyOf(5, 1, doubted))
	r.clock += 30 * time.Millisecond
	r.do(LookedUp{Lookup: take[Lookup](r)[0].(Lookup)})
	r.clock += 5 * time.Millisecond
	r.expectVersions("1@10 2@10 ")

	for s, ms := range map[stage.Stage]float64{stage.EarlierConvoys: 2 * 10, stage.Lookups: 3 * 30, stage.NextSwap: 0, stage.OwnSwap: 3 * 5} {
		var writes uint64
		for _, n := range times[s].Buckets {
			writes += n
		}
		if got := 1000 * times[s].Seconds; writes != 3 || math.Abs(got-ms) > 1e-6 {
			t.Errorf("%s has %d writes and %v ms, want 3 and %v", stage.Names[s], writes, got, ms)
		}
	}
}
