package interchange

import (
	"math"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// run is some rows of a record batch on their way into a rows.Builder, a column at a time.
type run struct {
	lo int
	// These have a place for each row, and are for the column that is being copied.
	numbers []int64
	nulls   []bool
	cost    int64 // of all columns so far: see arrowInput.left
}

// runCopier reports whether a slot has taken its part of a run, whose nulls are filled in.
type runCopier func(rows.Slot, *run) bool

// runCopiers returns nil unless all of a batch's columns can be copied in runs.
func (in *arrowInput) runCopiers(batch arrow.RecordBatch) (copiers []runCopier) {
	for c, values := range batch.Columns() {
		column := in.targets[c].column
		if column < 0 {
			return nil
		}
		copier := runCopierFor(in.schema[column].Type.Primitive, values)
		if copier == nil {
			return nil
		}
		copiers = append(copiers, copier)
	}
	return copiers
}

func runCopierFor(kind table.Primitive, values arrow.Array) runCopier {
	whole := kind == table.Int || kind == table.Long
	switch a := values.(type) {
	case *array.Int32:
		return only(whole, func(to rows.Slot, r *run) bool { return to.Ints(widen(r, a.Int32Values(), 0), r.nulls) })
	case *array.Int64:
		return only(whole, func(to rows.Slot, r *run) bool { return to.Ints(widen(r, a.Int64Values(), 0), r.nulls) })
	case *array.Date32:
		return only(kind == table.Date, func(to rows.Slot, r *run) bool { return to.Ints(widen(r, a.Date32Values(), 0), r.nulls) })
	case *array.Timestamp:
		from, _ := a.DataType().(*arrow.TimestampType)
		return only(takesTimes(kind, from), func(to rows.Slot, r *run) bool {
			for i, t := range widen(r, a.TimestampValues(), 0) {
				r.numbers[i] = microseconds(t, from.Unit)
			}
			return to.Ints(r.numbers, r.nulls)
		})
	case *array.Boolean:
		return only(kind == table.Boolean, func(to rows.Slot, r *run) bool {
			for i := range r.numbers {
				if r.numbers[i] = 0; a.Value(r.lo + i) {
					r.numbers[i] = 1
				}
			}
			return to.Ints(r.numbers, r.nulls)
		})
	case *array.Float64:
		return only(kind == table.Double, func(to rows.Slot, r *run) bool {
			for i, f := range a.Float64Values()[r.lo:][:len(r.numbers)] {
				r.numbers[i] = int64(math.Float64bits(f))
			}
			return to.Floats(r.numbers, r.nulls)
		})
	case *array.String:
		return only(kind == table.String, func(to rows.Slot, r *run) bool { return copyStrings(to, r, a.ValueBytes(), a.ValueOffsets()) })
	case *array.LargeString:
		return only(kind == table.String, func(to rows.Slot, r *run) bool { return copyStrings(to, r, a.ValueBytes(), a.ValueOffsets()) })
	}
	return nil
}

func only(fits bool, copier runCopier) runCopier {
	if !fits {
		return nil
	}
	return copier
}

// widen fills r.numbers with the run's part of an array, less a constant.
func widen[T ~int32 | ~int64](r *run, values []T, less int64) []int64 {
	for i, n := range values[r.lo:][:len(r.numbers)] {
		r.numbers[i] = int64(n) - less
	}
	return r.numbers
}

// copyStrings takes the text that begins at an array's first offset.
func copyStrings[T int32 | int64](to rows.Slot, r *run, text []byte, offsets []T) bool {
	start, end := int64(offsets[r.lo])-int64(offsets[0]), int64(offsets[r.lo+len(r.nulls)])-int64(offsets[0])
	if start < 0 || end < start || end > int64(len(text)) {
		return false
	}
	r.cost += end - start
	return to.Strings(text[start:end], widen(r, offsets[1:], int64(offsets[r.lo])), r.nulls)
}

// addRun reports whether it has added so many of a batch's rows, from lo on. If not, it has added none.
func (in *arrowInput) addRun(batch arrow.RecordBatch, copiers []runCopier, lo, count int) bool {
	r := &in.run
	*r = run{lo, append(r.numbers[:0], make([]int64, count)...), append(r.nulls[:0], make([]bool, count)...), int64(count * len(copiers))}
	added := in.builder.AddRun(count, func() bool {
		for c, values := range batch.Columns() {
			if clear(r.nulls); len(values.NullBitmapBytes()) > 0 {
				for i := range r.nulls {
					r.nulls[i] = values.IsNull(lo + i)
				}
			}
			if !copiers[c](in.builder.Slot(in.targets[c].column), r) {
				return false
			}
		}
		return r.cost <= in.left
	})
	if added {
		in.row, in.left = in.row+count, in.left-r.cost
	}
	return added
}
