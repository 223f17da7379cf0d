package commit

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// filters costs what the summaries of an aged table do: a cache miss for each of its runs.
type filters struct{ lines *[1 << 25]uint64 }

func (f filters) MayHold(name table.Name) bool {
	var touched uint64
	for i, at := 0, hashOf(name); i < 8; i, at = i+1, at*2654435761+1 {
		touched |= f.lines[at>>7]
	}
	return touched == 0
}

// BenchmarkBusyHolder times the holder of the peak day's hot group while it is behind. A fifth of its writes are spread over 2,500 tables.
// It is the hot table's uploader too, so no other goroutine has looked at the filters.
//
// Its capacity goes by gap-ns/write, which is from a swap's answer until the next one leaves. Each write also takes loop-ns/write of the machine's goroutine.
func BenchmarkBusyHolder(b *testing.B) {
	const quietTables, hotWrites, quietConvoys, quietWrites, backlog, swapsInTail = 2500, 400, 10, 10, 30_000, 30
	r, random, older := inLane(new(testing.T)), rand.New(rand.NewPCG(1, 2)), filters{new([1 << 25]uint64)}
	for i := range older.lines {
		older.lines[i] = 1
	}
	r.submit(r.writes(quietTables)...)
	g := &r.groups[0]
	for g.flight != nil {
		r.versions()
	}
	archive := func() {
		for _, t := range g.copies.tables {
			t.root.Through = t.head.Version
			t.index.adoptOlder(t.root, older)
		}
	}
	numbers := map[table.ID]uint64{}
	convoy := func(id table.ID, writes int) table.Convoy {
		entries := make([]Entry, writes)
		for i := range entries {
			entries[i] = r.write(id, ofPeer)
			entries[i].Write.Name = table.Name{Kind: table.ByKey, Key: fmt.Sprintf("%036d", r.serial)}
		}
		numbers[id]++
		c := convoyOf(1<<40, numbers[id], entries...)
		c.Table = id
		return c
	}
	var gap, loop time.Duration
	var landed, anchored int
	var left time.Time
	r.SendSwap = func(table.Incarnation, Swap) { left = time.Now() }
	for swaps := 0; b.Loop(); swaps++ {
		if r.log, r.MaxTail.Writes = nil, 1<<20; swaps%swapsInTail == 0 {
			archive()
		}
		for len(g.queue.entries) < backlog {
			msg := Message{From: 1, Kind: Convoys, Relay: Relay{Convoys: []table.Convoy{convoy(scans, hotWrites)}}}
			for range quietConvoys {
				msg.Relay.Convoys = append(msg.Relay.Convoys, convoy(table.ID(2+random.IntN(quietTables))*scans, quietWrites))
			}
			msg.Relay.Prepare(nil)
			began := time.Now()
			r.do(msg)
			loop += time.Since(began)
		}
		s := g.flight.Swap
		for _, v := range s.Versions {
			if landed += len(v.Record.Writes); v.Record.Anchor == 0 {
				anchored += len(v.Record.Writes)
			}
		}
		began := time.Now()
		r.Step(Now{Monotonic: r.clock}, Swapped{Swap: s, LastSwap: 1 << 40})
		loop, gap = loop+time.Since(began), gap+left.Sub(began)
	}
	b.ReportMetric(float64(gap)/float64(landed), "gap-ns/write")
	b.ReportMetric(float64(loop)/float64(landed), "loop-ns/write")
	b.ReportMetric(float64(landed)/float64(b.N), "writes/swap")
	b.ReportMetric(float64(anchored)/float64(landed), "anchored/write")
}
