//go:build unix

package rows_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// BenchmarkWrite measures each stage that one of the load's writes, of about 20 rows, goes
// through. It reports the process's CPU time, which includes the garbage collector's.
func BenchmarkWrite(b *testing.B) {
	const checkpoint, fanIn = 384, 12
	var create struct{ Columns table.Schema }
	plan, err := load.NewPlan(load.Shape{Rate: 300, Tables: 1, Names: load.ByKey, Shard: 1, Shards: 1}, 1, 4*time.Minute)
	if err != nil || json.Unmarshal([]byte(load.Schema), &create) != nil {
		b.Fatal(err)
	}
	s := table.NewRoot("scans", create.Columns).Schema
	file := func(write int) []byte { return mustFile(b, s, string(plan.AppendBody(nil, int32(write)))).Bytes }

	b.Run("parse", func(b *testing.B) {
		var bodies [][]byte
		for i := range int32(checkpoint) {
			bodies = append(bodies, plan.AppendBody(nil, i))
		}
		perWrite(b, checkpoint, func() (size int64) {
			for _, body := range bodies {
				f, _ := rows.FromNDJSON(s, body)
				size += int64(len(f.Bytes))
			}
			return size
		})
	})
	firstRows := []table.RowID{0}
	for i, w := range plan.Writes {
		firstRows = append(firstRows, firstRows[i]+table.RowID(w.Rows))
	}
	// compact returns a function that compacts so many writes, or files of so many writes each.
	var compact func(first, writes, part int) func(io.Writer) table.DataFile
	compact = func(first, writes, part int) func(io.Writer) table.DataFile {
		var count int64
		for _, w := range plan.Writes[first:][:writes] {
			count += int64(w.Rows)
		}
		var inputs []func(*rows.Compactor) error
		for at := first; at < first+writes; at += part {
			if part == 1 {
				f, place := file(at), rows.Place{Version: uint64(at + 1), FirstRow: firstRows[at]}
				inputs = append(inputs, func(m *rows.Compactor) error { return m.AddFile(place, f) })
				continue
			}
			var out bytes.Buffer
			f := compact(at, part, map[int]int{checkpoint: 1, checkpoint * fanIn: checkpoint}[part])(&out)
			for _, g := range groupsOf(b, f, out.Bytes()) {
				chunks, index := cut(out.Bytes(), g.Chunks...), cut(out.Bytes(), rows.Index(&f)...)
				inputs = append(inputs, func(m *rows.Compactor) error { return m.AddGroup(&g, chunks, index) })
			}
		}
		return func(w io.Writer) table.DataFile {
			m := rows.NewCompactor(s, w, 0, count)
			for _, add := range inputs {
				if err := add(m); err != nil {
					b.Fatal(err)
				}
			}
			f, err := m.Close()
			if err != nil {
				b.Fatal(err)
			}
			return f
		}
	}
	for _, c := range []struct {
		name         string
		writes, part int
	}{
		{"small checkpoint", 10, 1},
		{"checkpoint", checkpoint, 1},
		{"large checkpoint", 3400, 1},
		{"first compaction", checkpoint * fanIn, checkpoint},
		{"second compaction", checkpoint * fanIn * fanIn, checkpoint * fanIn},
	} {
		b.Run(c.name, func(b *testing.B) {
			run := compact(0, c.writes, c.part)
			perWrite(b, c.writes, func() int64 { return run(io.Discard).Size })
		})
	}
}

// perWrite times run, which handles so many writes and returns the size of what it made.
func perWrite(b *testing.B, writes int, run func() int64) {
	cpu := func() float64 {
		var u syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for bad arguments
		return float64(u.Utime.Nano() + u.Stime.Nano())
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	began, size := cpu(), int64(0)
	for b.Loop() {
		size = run()
	}
	n := float64(b.N * writes)
	b.ReportMetric((cpu()-began)/n, "cpu-ns/write")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/n, "allocs/write")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/n, "garbage/write")
	b.ReportMetric(float64(size)/float64(writes), "stored/write")
}

// BenchmarkSparseRows compacts rows that each have a value in three of a thousand columns.
func BenchmarkSparseRows(b *testing.B) {
	const columns, each, writes = 1000, 10_000, 4
	var s table.Schema
	for c := range columns {
		s = append(s, table.Column{ID: table.FieldID(c + 1), Name: fmt.Sprint("c", c), Type: table.Type{Primitive: []table.Primitive{table.String, table.Long}[c%2]}})
	}
	var body []byte
	for row := range each {
		c := 2 * (row * 7919 % (columns/2 - 1))
		body = fmt.Appendf(body, `{"c%d":"v%d","c%d":%d,"c999":1}`+"\n", c, row, c+1, row)
	}
	write := mustFile(b, s, string(body)).Bytes
	for b.Loop() {
		m := rows.NewCompactor(s, io.Discard, 0, each*writes)
		var err error
		for v := range uint64(writes) {
			err = errors.Join(err, m.AddFile(at(v+1), write))
		}
		if _, closing := m.Close(); err != nil || closing != nil {
			b.Fatal(err, closing)
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*each*writes), "s/million-rows")
}
