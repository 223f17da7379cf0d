package interchange

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/turntable-db/turntable/internal/format/rows"
)

// oddColumn returns an array for a column of that name. Beneath a null lies a value, and one value in so many is bad.
func oddColumn(r *rand.Rand, name string, count, badEvery int) arrow.Array {
	valid, nullEvery := make([]bool, count), []int{2, 50, math.MaxInt}[r.IntN(3)]
	if name == "long" { // which is required
		nullEvery = badEvery
	}
	numbers, texts := make([]int64, count), make([]string, count)
	for i := range count {
		if valid[i] = r.IntN(nullEvery) > 0; valid[i] || r.IntN(1000) == 0 {
			numbers[i], texts[i] = r.Int64N(2000)-1000, strings.Repeat("aü", r.IntN(20))
		}
		if i > 0 && r.IntN(badEvery) == 0 { // The two strings are UTF-8 only together.
			numbers[i], texts[i-1], texts[i] = math.MaxInt64, "\xc3", "\xbc"
		}
	}
	to := memory.DefaultAllocator
	switch name {
	case "boolean":
		return arrayFrom(array.NewBooleanBuilder(to), numbers, valid, func(n int64) bool { return n > 0 })
	case "date":
		return arrayFrom(array.NewDate32Builder(to), numbers, valid, func(n int64) arrow.Date32 { return arrow.Date32(min(n, math.MaxInt32)) })
	case "double":
		return arrayFrom(array.NewFloat64Builder(to), numbers, valid, func(n int64) float64 { return float64(n) * 1e300 })
	case "timestamptz":
		kind := &arrow.TimestampType{Unit: arrow.TimeUnit(r.IntN(4)), TimeZone: "UTC"}
		return arrayFrom(array.NewTimestampBuilder(to, kind), numbers, valid, func(n int64) arrow.Timestamp { return arrow.Timestamp(n) })
	case "string":
		if r.IntN(2) == 0 {
			return arrayFrom(array.NewLargeStringBuilder(to), texts, valid, strings.Clone)
		}
		return arrayFrom(array.NewStringBuilder(to), texts, valid, strings.Clone)
	case "long":
		return arrayFrom(array.NewInt32Builder(to), numbers, valid, func(n int64) int32 { return int32(n) })
	}
	return arrayFrom(array.NewInt64Builder(to), numbers, valid, func(n int64) int64 { return n })
}

func arrayFrom[S, T any](b interface {
	AppendValues([]T, []bool)
	NewArray() arrow.Array
}, from []S, valid []bool, convert func(S) T,
) arrow.Array {
	values := make([]T, len(from))
	for i := range from {
		values[i] = convert(from[i])
	}
	b.AppendValues(values, valid)
	return b.NewArray()
}

// A column that is to be left out makes FromArrow go a row at a time.
func TestRunsOfRowsMakeTheSameFileOrErrorAsSingleRows(t *testing.T) {
	s := schemaOf("boolean int long double date timestamptz string uuid list<int>")
	s[s.Index("long")].Required = true
	var files, failures int
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		count := []int{1, 300, 2000, 13_000}[r.IntN(4)]
		var fields []arrow.Field
		var columns []arrow.Array
		add := func(name string, badEvery int) {
			values := oddColumn(r, name, count, badEvery)
			fields, columns = append(fields, arrow.Field{Name: name, Type: values.DataType(), Nullable: true}), append(columns, values)
		}
		for _, c := range r.Perm(7)[r.IntN(2):] {
			add(s[c].Name, []int{count, math.MaxInt}[min(r.IntN(8), 1)])
		}
		parse := func() (rows.File, error) {
			var body bytes.Buffer
			batch := array.NewRecordBatch(arrow.NewSchema(fields, nil), columns, int64(count))
			w := ipc.NewWriter(&body, ipc.WithSchema(batch.Schema()))
			must(0, w.Write(batch.NewSlice(0, int64(count/3))))
			must(0, w.Write(batch.NewSlice(int64(count/3), int64(count))))
			must(0, w.Close())
			return FromArrow(s, body.Bytes(), 16<<20, rows.IgnoreUnknown)
		}
		got, gotErr := parse()
		add("unknown", math.MaxInt)
		want, wantErr := parse()
		if !bytes.Equal(got.Bytes, want.Bytes) || got.Rows != want.Rows || got.DataSize != want.DataSize || fmt.Sprint(gotErr) != fmt.Sprint(wantErr) {
			t.Fatalf("seed %d: %d rows in %d bytes (%v), but singly %d in %d (%v)", seed, got.Rows, len(got.Bytes), gotErr, want.Rows, len(want.Bytes), wantErr)
		}
		if gotErr == nil {
			files++
		} else {
			failures++
		}
	}
	if min(files, failures) < 10 {
		t.Errorf("%d files and %d failures prove too little", files, failures)
	}
}
