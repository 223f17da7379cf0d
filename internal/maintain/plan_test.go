package maintain

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// tiers feeds checkpoints' files to the planner until a gigabyte is in, and carries out its
// compactions. It returns how often each byte was rewritten, and the most unfinished files seen.
func tiers(l Limits, size func() int64) (rewrites float64, most int, m *archive.Manifest) {
	m = new(archive.Manifest)
	var added, rewritten int64
	for v := uint64(1); added < 1<<30; v++ {
		f := table.DataFile{Object: fmt.Sprint(v), Size: size(), First: v, Last: v}
		m.Files, added = append(m.Files, f), added+f.Size
		most = max(most, len(m.Files)-l.finalFiles(m.Files))
		compactions, large := l.compactions(m.Clone(), 0)
		rewritten += pretend(m, append(compactions, large...))
	}
	return float64(rewritten) / float64(added), most, m
}

func TestTiersKeepFilesFewAndRewritesRare(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for name, size := range map[string]func() int64{
		"a hot table":    func() int64 { return 180<<10 + rng.Int64N(40<<10) },
		"a bulk load":    func() int64 { return 4 << 20 },
		"the peak day":   func() int64 { return 2<<20 + rng.Int64N(2<<20) },
		"large and tiny": func() int64 { return []int64{1000, 1000, 6 << 20}[rng.IntN(3)] },
		"wildly varying": func() int64 { return 1 << (10 + rng.IntN(14)) },
	} {
		rewrites, most, m := tiers(DefaultLimits, size)
		t.Logf("%s: %.1f rewrites, at most %d unfinished files", name, rewrites, most)
		if rewrites > 3.5 || most > 50 || name == "the peak day" && rewrites > 1 {
			t.Errorf("%s: too many", name)
		}
		finals := DefaultLimits.finalFiles(m.Files)
		if finals < 6 || finals > 11 {
			t.Errorf("%s: a gigabyte made %d final files", name, finals)
		}
		for i, f := range m.Files[1:] {
			if f.First != m.Files[i].Last+1 {
				t.Fatalf("%s: file %d does not follow the one before", name, i+1)
			}
		}
	}
}

func TestSmallCompactionsGoOnBesideALargeOne(t *testing.T) {
	m := new(archive.Manifest)
	for v := range uint64(8) {
		m.Files = append(m.Files, table.DataFile{Size: 16 << 20, First: v + 1, Last: v + 1})
	}
	for v := range uint64(12) {
		m.Files = append(m.Files, table.DataFile{Size: 1000, First: v + 9, Last: v + 9})
	}
	if small, large := DefaultLimits.compactions(m, 0); len(small) != 1 || len(large) != 1 || large[0].window != (window{0, 8, true}) {
		t.Errorf("at first: %v, %v", small, large)
	}
	if small, large := DefaultLimits.compactions(m, 8); len(small) != 1 || small[0].window != (window{8, 20, false}) || large != nil {
		t.Errorf("while it runs: %v, %v", small, large)
	}
}

func TestGarbage(t *testing.T) {
	reached := map[string]bool{"tables/1/data/00000001-kept.parquet": true}
	for key, want := range map[string]bool{
		"packs/00000007/a":                     true,
		"packs/00000008/a":                     false, // still open in epoch 10
		"tables/1/data/00000001-old.parquet":   true,
		"tables/1/data/00000001-kept.parquet":  false,
		"tables/1/data/00000012-early.parquet": false,
		"tables/1/README":                      false,
	} {
		if got := Garbage(key, 10, reached); got != want {
			t.Errorf("%s: got %v", key, got)
		}
	}
}

// Nulls take no stored bytes, but each column of each row group has its place in the footer.
func TestNoFileGetsAHugeFooter(t *testing.T) {
	l := DefaultLimits
	tail := make([]table.Record, 20)
	for i := range tail {
		tail[i].Writes = []table.Write{{Rows: 130_000, File: table.File{Length: 500}}}
	}
	if parts, taken := l.parts(tail, 1000); len(parts) != taken || taken != maxSlowParts || l.atOnce(parts) != 1 {
		t.Errorf("%d writes of 130 million values went into %d files, %d at once", taken, len(parts), l.atOnce(parts))
	}
	m := new(archive.Manifest)
	for v := range uint64(48) {
		m.Files = append(m.Files, table.DataFile{Size: 1 << 20, Footer: table.Extent{Length: 512 << 10}, First: v + 1, Last: v + 1})
	}
	small, large := l.compactions(m, 0)
	for _, c := range append(small, large...) {
		if n := len(c.files()); n > 8 {
			t.Errorf("%d footers of 512 KiB are to become one", n)
		}
	}
}

func TestACheckpointLeavesNoSmallLastPart(t *testing.T) {
	tail := make([]table.Record, 2*DefaultLimits.PartWrites+10)
	for i := range tail {
		tail[i].Writes = []table.Write{{Rows: 1, File: table.File{Length: 1600}}}
	}
	parts, taken := DefaultLimits.parts(tail, 1)
	if last := len(parts[len(parts)-1].records); taken != len(tail) || len(parts) != 3 || last != len(tail)/3 {
		t.Errorf("%d of %d writes went into %d parts, the last with %d", taken, len(tail), len(parts), last)
	}
}

func TestFilesThatAreAboutToExpireAreNotCompacted(t *testing.T) {
	now, l := time.Now(), DefaultLimits
	rule := table.Retention{Field: 1, Keep: time.Hour}
	of := func(files int, age time.Duration, nulls int64) *compaction {
		m := &archive.Manifest{Files: make([]table.DataFile, files)}
		newest := binary.LittleEndian.AppendUint64(nil, uint64(now.Add(-age).UnixMicro()))
		m.Files[0].Columns = []table.ColumnStats{{Field: 1, Nulls: nulls, Upper: newest}}
		return &compaction{base: m, window: window{to: files}, ofFiles: true}
	}
	if !l.wasted(of(l.MinInputs, 61*time.Minute, 0), rule, now) {
		t.Error("a file that can be dropped is compacted")
	}
	erasing := of(l.MinInputs, 61*time.Minute, 0)
	erasing.erases = true
	for name, c := range map[string]*compaction{
		"young": of(l.MinInputs, 59*time.Minute, 0), "with a null": of(l.MinInputs, 61*time.Minute, 1),
		"too many": of(l.MaxInputs, 61*time.Minute, 0), "erasing": erasing,
	} {
		if l.wasted(c, rule, now) {
			t.Errorf("%s: left undone", name)
		}
	}
	if l.wasted(of(l.MinInputs, 61*time.Minute, 0), table.Retention{}, now) {
		t.Error("left undone without a rule")
	}
}

func TestNoSizeForFilesIsTheDefault(t *testing.T) {
	if l := DefaultLimits.WithFileBytes(0); l != DefaultLimits {
		t.Errorf("a checkpoint would take nothing with %+v", l)
	}
}

func TestOneCheckpointTakesTheLongestTailOfSmallWrites(t *testing.T) {
	tail := slices.Repeat([]table.Record{{Writes: make([]table.Write, 500)}}, 2000)
	if parts, taken := DefaultLimits.parts(tail, 1); taken != len(tail) || len(parts) > DefaultLimits.Parts {
		t.Errorf("it takes %d versions, in %d parts", taken, len(parts))
	}
}

func TestSmallWritesFillAPart(t *testing.T) {
	tail := slices.Repeat([]table.Record{{Writes: slices.Repeat([]table.Write{{Rows: 5, File: table.File{Length: 250}}}, 100)}}, 700)
	parts, _ := DefaultLimits.parts(tail, 1)
	for _, c := range parts {
		if c.bytes < DefaultLimits.PartBytes/2 || c.bytes > DefaultLimits.PartBytes {
			t.Errorf("one of %d parts has %d KiB", len(parts), c.bytes>>10)
		}
	}
}

func TestALongTailIsCutIntoEvenPieces(t *testing.T) {
	for versions, want := range map[int]int{1: 1, 90: 1, 130: 2, 400: 6, 9000: DefaultLimits.Parts} {
		tail := slices.Repeat([]table.Record{{Writes: make([]table.Write, 500)}}, versions)
		pieces, taken := DefaultLimits.pieces(tail), 0
		for _, piece := range pieces {
			if taken += len(piece); len(piece) > versions/want+1 {
				t.Errorf("a piece has %d of %d versions", len(piece), versions)
			}
		}
		if len(pieces) != want || taken != versions {
			t.Errorf("%d of %d versions went into %d pieces", taken, versions, len(pieces))
		}
	}
}

func TestABusierTableGetsLargerRunsAndNotMore(t *testing.T) {
	const checkpoint = 16 << 10
	for keysASecond, most := range map[int64]int{500: 30, 2500: 45, 25_000: 50, 50_000: 60} {
		f, m := NewForecast(Config{}, 1, 16<<30), new(archive.Manifest)
		var runs int
		var oldest time.Duration
		for n := int64(1); n*checkpoint < 2*3600*keysASecond; n++ {
			at := time.Duration(n*checkpoint) * time.Second / time.Duration(keysASecond)
			now := table.Epoch(at / table.EpochLength)
			m.Segments[archive.Keys] = append(m.Segments[archive.Keys], archive.Segment{First: uint64(at), Count: checkpoint, Epoch: now})
			f.Compact(m, now)
			runs, oldest = max(runs, len(m.Segments[archive.Keys])), max(oldest, at-time.Duration(m.Segments[archive.Keys][0].First))
		}
		t.Logf("%d keys a second: up to %d runs, and keys of %v", keysASecond, runs, oldest.Round(time.Minute))
		if runs > most || oldest > 50*time.Minute {
			t.Errorf("%d keys a second: too many, or too old", keysASecond)
		}
	}
}

// A large compaction here takes as long as the table takes to grow by half of its bytes, and the table's small ones go on meanwhile.
func TestUnfinishedFilesStayFewWhileLargeCompactionsTakeTime(t *testing.T) {
	rng, l := rand.New(rand.NewPCG(2, 0)), DefaultLimits
	for name, size := range map[string]func(v uint64) int64{
		"the peak day":   func(uint64) int64 { return 2<<20 + rng.Int64N(2<<20) },
		"just too small": func(uint64) int64 { return 1900 << 10 },
		"just enough":    func(uint64) int64 { return 2100 << 10 },
		"wildly varying": func(uint64) int64 { return 1 << (10 + rng.IntN(14)) },
		"large and tiny": func(uint64) int64 { return []int64{1000, 1000, 6 << 20}[rng.IntN(3)] },
		"in spells":      func(v uint64) int64 { return []int64{2000, 3 << 20, 400 << 10}[v/37%3] },
	} {
		var (
			m         archive.Manifest
			running   []*compaction
			busy      uint64
			remaining int64
			most      int
		)
		for v := uint64(1); v < 20_000; v++ {
			f := table.DataFile{Object: fmt.Sprint(v), Size: size(v), First: v, Last: v}
			m.Files = append(m.Files, f)
			most = max(most, len(m.Files)-l.finalFiles(m.Files))
			if remaining -= f.Size; remaining <= 0 {
				pretend(&m, running)
				running, busy = nil, 0
			}
			m.Files = m.Files[max(l.finalFiles(m.Files)-1, 0):]
			small, large := l.compactions(m.Clone(), busy)
			if pretend(&m, small); large != nil {
				running, remaining = large, 0
			}
			for _, c := range large {
				busy, remaining = c.files()[c.to-c.from-1].Last, remaining+c.bytes()/2
			}
		}
		if t.Logf("%s: at most %d unfinished files", name, most); most >= 100 {
			t.Errorf("%s: too many", name)
		}
	}
}

// pretend applies some compactions of files, and returns the bytes that they would have written.
func pretend(m *archive.Manifest, compactions []*compaction) (written int64) {
	for _, next := range compactions {
		inputs := next.files()
		next.file = table.DataFile{Object: inputs[0].Object + "'", Size: next.bytes(), First: inputs[0].First, Last: inputs[len(inputs)-1].Last}
		next.apply(m)
		written += next.file.Size
	}
	return written
}
