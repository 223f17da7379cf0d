package load

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func plan(t testing.TB, length time.Duration, traffic ...Traffic) *Plan {
	t.Helper()
	p, err := NewPlan(Shape{Rate: Rate, Tables: Tables, Names: Mixed, Traffic: traffic, Shard: 1, Shards: 1}, 48, length)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// perSecond returns the rate of the writes that match, in a plan that is a minute long.
func perSecond(p *Plan, match func(Write) bool) (rate float64) {
	for _, w := range p.Writes {
		if match(w) {
			rate += 1.0 / 60
		}
	}
	return rate
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.05*want {
		t.Errorf("%s: got %.1f, want about %.1f", what, got, want)
	}
}

func TestHarrowgateLoad(t *testing.T) {
	p := plan(t, time.Minute)
	near(t, "writes/s", perSecond(p, func(Write) bool { return true }), 3000)
	for table := range int32(4) {
		near(t, "a hot table", perSecond(p, func(w Write) bool { return w.Table == table }), 300)
	}
	near(t, "the cold half", perSecond(p, func(w Write) bool { return w.Table >= 200 }), 192)
	near(t, "one node", perSecond(p, func(w Write) bool { return w.Node == 47 }), 3000.0/48)
	near(t, "named by key", perSecond(p, func(w Write) bool { return w.Sequence == 0 }), 1500)

	rows, depots, keys := 0.0, map[int32]bool{}, map[string]bool{}
	for i, w := range p.Writes {
		rows += float64(w.Rows)
		depots[w.Depot], keys[string(w.Table)+p.Key(int32(i))] = true, true
	}
	near(t, "rows/s", rows/60, 60000)
	near(t, "depots", float64(len(depots)), Depots)
	if len(keys) != len(p.Writes) {
		t.Errorf("%d writes share %d names", len(p.Writes), len(keys))
	}
	if !slices.Equal(p.Writes, plan(t, time.Minute).Writes) {
		t.Error("the same seed gave another schedule")
	}
}

func TestUnevenTraffic(t *testing.T) {
	p := plan(t, time.Minute, Bursts)
	near(t, "in bursts", perSecond(p, func(w Write) bool { return w.Due%period < time.Second }), 1800)
	near(t, "between bursts", perSecond(p, func(w Write) bool { return w.Due%period >= time.Second }), 1200)

	p = plan(t, time.Minute, Moving, Backlog, Repeats, OneNode)
	near(t, "large batches", perSecond(p, func(w Write) bool { return w.Large() }), 5)
	near(t, "repeats", perSecond(p, func(w Write) bool { return w.Repeat != Once }), 900)
	hottest := map[int32]bool{}
	for _, w := range p.Writes {
		if w.Rank == 0 {
			if hottest[w.Table] = true; w.Node != 0 {
				t.Fatalf("%+v is not through the first node", w)
			}
		}
	}
	if len(hottest) != 12 {
		t.Errorf("%d tables were the hottest in a minute, want 12", len(hottest))
	}
}

func TestUnevenBatchesAndStickyDepots(t *testing.T) {
	p := plan(t, time.Minute, Uneven, Sticky)
	rows, nodes := 0.0, map[int32]int16{}
	for _, w := range p.Writes {
		if node, seen := nodes[w.Depot]; seen && node != w.Node || w.Large() || w.Rows < 1 {
			t.Fatalf("%+v follows a write through node %d", w, node)
		}
		rows, nodes[w.Depot] = rows+float64(w.Rows), w.Node
	}
	near(t, "rows/s", rows/60, 60000)
	near(t, "batches of over 150 rows", perSecond(p, func(w Write) bool { return w.Rows > 150 }), 34)
	near(t, "half of the nodes", perSecond(p, func(w Write) bool { return w.Node < 24 }), 1500)
}

func TestIdentify(t *testing.T) {
	p, other := plan(t, time.Second), plan(t, time.Second)
	other.tag = p.tag ^ 1
	for row, line := range bytes.Fields(bytes.ReplaceAll(p.AppendBody(nil, 77), []byte(" "), []byte(`\u0020`))) {
		for _, spelling := range [][]byte{p.appendRow(nil, 77, int32(row)), line} {
			if w, r, err := p.Identify(spelling); w != 77 || int(r) != row || err != nil {
				t.Errorf("%s is write %d, row %d, %v", spelling, w, r, err)
			}
		}
		if w, _, err := other.Identify(line); w != Foreign || err != nil {
			t.Errorf("another run took %s for its write %d, %v", line, w, err)
		}
		if _, _, err := p.Identify(bytes.Replace(line, []byte(`"order_id":`), []byte(`"order_id":1`), 1)); err == nil {
			t.Errorf("a change to %s went unnoticed", line)
		}
	}
}

func BenchmarkBody(b *testing.B) {
	p := plan(b, time.Second)
	var body []byte
	for i := int32(0); b.Loop(); i++ {
		body = p.AppendBody(body[:0], i%1000)
	}
}

// Were it not so, checking a long run would parse every row and take ten times as long.
func TestNodesSpellRowsAsTheyWereSent(t *testing.T) {
	var request struct{ Columns table.Schema }
	if err := json.Unmarshal([]byte(Schema), &request); err != nil {
		t.Fatal(err)
	}
	p := plan(t, time.Second, Backlog)
	sent := p.AppendBody(nil, int32(slices.IndexFunc(p.Writes, func(w Write) bool { return w.Large() })))
	schema := table.NewRoot("scans", request.Columns).Schema
	file, err := rows.FromNDJSON(schema, sent)
	if err != nil {
		t.Fatal(err)
	}
	batch, err := rows.Decode(schema, file.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	if got := batch.AppendNDJSON(nil); !bytes.Equal(got, sent) {
		t.Errorf("sent %.400s\ngot  %.400s", sent, got)
	}
}
