package commit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// BenchmarkHotTable times what only the holder's goroutine can do for a write, when swaps have 4,000 and the tail up to 400,000.
func BenchmarkHotTable(b *testing.B) {
	const convoys, writes, swapsInTail = 10, 400, 100
	r := inLane(new(testing.T))
	g := &r.groups[0]
	var serial time.Duration
	var number uint64
	for swaps := 1; b.Loop(); swaps++ {
		msg := Message{From: 1, Kind: Convoys}
		for range convoys {
			entries := make([]Entry, writes)
			for i := range entries {
				entries[i] = r.write(scans, ofPeer)
				entries[i].Write.Name = table.Name{Kind: table.ByKey, Key: fmt.Sprint("a-depots-key-", r.serial)}
			}
			number++
			msg.Relay.Convoys = append(msg.Relay.Convoys, convoyOf(1<<40, number, entries...))
		}
		msg.Relay.Prepare(nil)
		began := time.Now()
		r.do(msg)
		r.versions()
		if t := g.copies.tables[scans]; swaps%swapsInTail == 0 {
			t.root.Through = t.head.Version - convoys
			t.index.adoptOlder(t.root, noNames{})
		}
		serial, r.log, r.MaxTail.Writes = serial+time.Since(began), nil, 1<<20
	}
	if landed := g.copies.tables[scans].head.Version - 1; landed != number {
		b.Fatalf("%d of %d convoys landed", landed, number)
	}
	b.ReportMetric(float64(serial)/float64(number*writes), "serial-ns/write")
}

func TestRecentNamesAndNameSetsAgreeWithMaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	anyName := func() table.Name {
		return table.Name{Kind: table.ByProducer, Key: fmt.Sprint(random.IntN(100)), Sequence: random.Uint64N(100)}
	}
	var recent recentNames
	var set nameSet
	landings := map[table.Name]table.Landing{}
	for version := uint64(1); version < 3000; version++ {
		record, inSet := table.Record{Version: version}, map[table.Name]bool{}
		for range random.IntN([]int{3, 300}[version/300%2]) { // It is quiet and busy by turns.
			w := &waiting{terms: terms{Write: table.Write{Name: anyName(), Digest: random.Uint64()}}}
			name := w.Write.Name
			if got, _ := recent.find(name, hashOf(name)); set.has(w) != inSet[name] || !inSet[name] && got != landings[name] {
				t.Fatalf("before version %d, %v has %v and not %v, or the set is wrong", version, name, got, landings[name])
			}
			set.add(w)
			record.Writes, inSet[name], landings[name] = append(record.Writes, w.Write), true, table.Landing{Version: version, Digest: w.Write.Digest}
		}
		set.clear()
		if recent.add(&record); random.IntN(20) == 0 {
			through := version - min(random.Uint64N(10), version)
			recent.forget(through)
			maps.DeleteFunc(landings, func(_ table.Name, l table.Landing) bool { return l.Version <= through })
		}
	}
}

func TestAPreparedRelayIsLookedUpUnlessTheHoldersOwnSummaryHasRuledItOut(t *testing.T) {
	for _, prepared := range []table.OlderNames{noNames{}, anyName{}} {
		r := inLane(t)
		r.groups[0].copies.tables[scans].index.adoptOlder(table.Root{Through: 1}, anyName{})
		msg := Message{From: 1, Kind: Convoys, Relay: Relay{Convoys: []table.Convoy{convoyOf(5, 1, r.write(scans, ofPeer))}}}
		msg.Relay.Prepare(func(table.ID) table.OlderNames { return prepared })
		r.do(msg)
		r.check(len(take[Lookup](r)) == 1, "a name that may be archived is taken for new")
	}
}

func TestManyRelayedWritesAreForwardedOnlyIfTheirRelayMayBeLost(t *testing.T) {
	for name, doubt := range map[string]func(*rig){
		"overdue":       func(r *rig) { r.wait(resendAfter) },
		"a node's gone": func(r *rig) { r.do(ViewChanged{ID: 2, Members: []table.Incarnation{2, 3}}) },
	} {
		r := newRig(t, Shared)
		forwarded := func() (n int) {
			for _, msg := range r.sent(Forward) {
				n += len(msg.Entries)
			}
			return n
		}
		r.claimBy(3, 0, 1)
		entries := make([]Entry, manyAttempts)
		for i := range entries {
			entries[i] = r.write(scans, func(e *Entry) { e.InLane, e.Relayed = true, i != 1 })
		}
		r.submit(entries...)
		atOnce := forwarded()
		doubt(r)
		if later := forwarded(); atOnce != 2 || later < manyAttempts-2 {
			t.Errorf("%s: %d went at once, and %d later", name, atOnce, later)
		}
	}
}
