package archive

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAThirdLineNeedsItsFormatAndSparesNearlyAllLookups(t *testing.T) {
	const runs, size, asked = 16, 4000, 400_000
	for format, want := range map[table.Format]struct{ least, most int }{FormatThirdLine - 1: {40, 300}, FormatThirdLine: {0, 8}} {
		f := newFixture(t)
		f.format = format
		for i := range runs + 1 {
			f.addKeys(i*size, (i+1)*size)
		}
		f.compact(Keys, 0, 2, true)
		for _, p := range f.m.Segments[Keys] {
			if p.ThirdLine != format.Allows(FormatThirdLine) {
				t.Errorf("at format %d, a run of %d names has %d lines", format, p.Count, p.lines())
			}
		}
		root := f.save().Root
		f.restart()
		names, hits := must(f.Names(t.Context(), root)), 0
		names.Prefetch(t.Context())
		for name := range f.landed {
			if !names.MayHold(name) {
				t.Fatalf("at format %d, %v is denied", format, name)
			}
		}
		for i := range asked {
			if names.MayHold(key(-1 - i)) {
				hits++
			}
		}
		if hits < want.least || hits > want.most {
			t.Errorf("at format %d, %d of %d new names need a lookup", format, hits, asked)
		}
	}
}

// farSummaries has S3's latency, but any bandwidth. It keeps its objects without their first bytes, which are runs' buckets.
type farSummaries struct {
	store.Store
	cut map[string]int64
}

func (s farSummaries) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	time.Sleep(time.Duration(27e6*math.Exp(0.62*rand.NormFloat64()) + 12e6*float64(length)/(1<<20)))
	return s.Store.Get(ctx, key, offset-s.cut[key], length)
}

// BenchmarkMayHold is a new holder of the peak day's hot table, with its 61 million keys. Run it with -benchtime 2000000x.
func BenchmarkMayHold(b *testing.B) {
	tuning.FindMemory(8 << 30)
	defer tuning.FindMemory(tuning.LeastMemory)
	for _, shape := range []Segment{{Count: 256 << 10}, {Count: 256 << 10, ThirdLine: true}, {Count: 2 << 20, ThirdLine: true}} {
		b.Run(fmt.Sprintf("%d-names-%d-lines", shape.Count, shape.lines()), func(b *testing.B) {
			f, entries := newFixture(b), make([]entry, shape.Count)
			far := farSummaries{f.spy, map[string]int64{}}
			for range 61_000_000 / shape.Count {
				for i := range entries {
					entries[i].hash = hash{rand.Uint64(), rand.Uint64()}
				}
				var out []byte
				p := shape
				writeRun(&out, &p, entries, nil)
				p.Object = newKey()
				far.cut[p.Object] = p.bucketBytes()
				must(0, f.spy.Put(b.Context(), p.Object, out[p.bucketBytes():]))
				f.m.Segments[Keys] = append(f.m.Segments[Keys], p)
			}
			root, a, began := f.save().Root, New(store.Hedge(far)), time.Now()
			names := must(a.Names(b.Context(), root))
			names.Prefetch(b.Context())
			loading, name, maybes := time.Since(began), key(0), 0
			for b.Loop() {
				if name.Sequence++; names.MayHold(name) {
					maybes++
				}
			}
			b.ReportMetric(1e6*float64(maybes)/float64(b.N), "maybes/M")
			b.ReportMetric(float64(a.summaries.bytes)/(1<<20), "MiB")
			b.ReportMetric(float64(loading.Milliseconds()), "load-ms")
		})
	}
}
