package load

import (
	"testing"
	"time"
)

func TestPeakDay(t *testing.T) {
	p, err := NewPlan(Shape{PeakDay: true, Rate: PeakRate, Tables: PeakTables, Depots: PeakDepots, Names: Mixed, Shard: 1, Shards: 1}, 12, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	var rows, hot, keyed, highest float64
	tables := map[int32]bool{}
	for _, w := range p.Writes {
		rows, highest, tables[w.Table] = rows+float64(w.Rows), max(highest, float64(w.Depot)), true
		if w.Table == 0 {
			hot++
		}
		if w.Sequence == 0 {
			keyed++
		}
	}
	near(t, "writes", float64(len(p.Writes)), 100_000)
	near(t, "rows", rows, 500_000)
	near(t, "the hot table's writes", hot, 50_000)
	near(t, "named by key", keyed, 50_000)
	near(t, "tables written", float64(len(tables)), 2000)
	near(t, "depots", highest, 1_000_000)
}

func TestAHundredThousandTables(t *testing.T) {
	p, err := NewPlan(Shape{Rate: Rate, Tables: 100_000, Names: Mixed, Shard: 1, Shards: 1}, 3, 10*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	var highest int32
	for _, w := range p.Writes {
		highest = max(highest, w.Table)
	}
	near(t, "the last table", float64(highest), 100_000)
}

func TestARampRisesEvenlyToTheRate(t *testing.T) {
	p, err := NewPlan(Shape{Rate: 40_000, Tables: 1, Names: Mixed, Shard: 1, Shards: 1, Ramp: 2 * time.Second}, 3, 3*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	var bySecond [3]float64
	for _, w := range p.Writes {
		bySecond[w.Due/time.Second]++
	}
	for second, want := range []float64{10_000, 30_000, 40_000} {
		if got := bySecond[second]; got < 0.95*want || got > 1.05*want {
			t.Errorf("second %d has %.0f writes, want about %.0f", second, got, want)
		}
	}
}
