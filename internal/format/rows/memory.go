package rows

import (
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// Stored bytes say little about the memory that their rows take: a few hundred may stand for
// a value of 16 MB. So a row group's size is worked out from its metadata, and a large one
// is decoded only once the caller has found room for it.

const (
	// valueSize is about what a value takes in a Vector, apart from its bytes. A null takes the same.
	valueSize = 9
	// OrdinaryBytes is how much a Reader or a Compactor decodes without asking.
	OrdinaryBytes = 4 << 20
)

// Reserve waits until there is room for so many decoded bytes. A nil Reserve always has room.
type Reserve func(bytes int64) (release func(), err error)

func (reserve Reserve) ifLarge(bytes int64) (release func(), err error) {
	if reserve == nil || bytes <= OrdinaryBytes {
		return func() {}, nil
	}
	return reserve(bytes)
}

// replace gives up what held stands for, and then reserves anew. Waiting for room while
// holding some could deadlock.
func (reserve Reserve) replace(held *func(), bytes int64) error {
	(*held)()
	release, err := reserve.ifLarge(bytes)
	if *held = release; err != nil {
		*held = func() {}
	}
	return err
}

// CompactionSize is about the most that a Compactor holds for so many rows, with so many bytes of
// strings, in a file of so many columns: the group that it is filling, and the others' metadata.
func CompactionSize(columns int, rows, data int64) int64 {
	const copies, chunkMetadata = 4, 2 << 10 // as measured, with the garbage that goes with them
	size, full := rows*int64(columns)*valueSize, int64(groupSize(columns))
	groups := size/full + data/int64(groupSize(1))
	return copies*min(size+data, full) + groups*int64(columns)*chunkMetadata
}

// decodedSize is the most that so many of a chunk's rows take in a Vector. Any of them may
// hold all of its strings' bytes.
func decodedSize(m *format.ColumnMetaData, rows int) int64 {
	switch parquet.Kind(m.Type) {
	case parquet.ByteArray:
		return int64(rows)*valueSize + m.SizeStatistics.UnencodedByteArrayDataBytes
	case parquet.FixedLenByteArray:
		return int64(rows) * (valueSize + wideSize)
	default:
		return int64(rows) * valueSize
	}
}

// decodedSize is the same for a column or a field. Any of the rows may hold all the entries of its lists and maps.
func (g *Group) decodedSize(f *storedField, rows int) (size int64) {
	m := g.chunkMeta(f.first)
	if f.fields == nil {
		return decodedSize(m, rows+int(m.NumValues)-g.Rows)
	}
	for i := range f.fields {
		if g.decodes(f, i) {
			size += g.decodedSize(&f.fields[i], rows)
		}
	}
	if f.around.repetition > 0 {
		rows += int(m.NumValues) - g.Rows
	}
	return size + int64(rows)*valueSize
}

// trim lets go of b's memory, and so of its rows, if that has grown beyond most bytes.
// Otherwise each column would stay as large as the longest value that it ever held.
func (b *Batch) trim(most int) {
	if b.held() > most {
		clear(b.Columns[:cap(b.Columns)])
		b.reset(b.Schema)
	}
}

func (b *Batch) held() (n int) {
	all := b.Columns[:cap(b.Columns)]
	for i := range all {
		n += all[i].held()
	}
	return n
}

func (v *Vector) held() int {
	n := cap(v.nulls) + 8*cap(v.nums) + cap(v.data) + 4*cap(v.offsets)
	if v.inner != nil {
		n += v.inner.held()
	}
	return n
}

// trim keeps a decoder that has met a long value from holding that much memory afterwards.
func (d *decoder) trim() {
	if cap(d.page)+cap(d.levels)+4*cap(d.indexes)+8*cap(d.integers)+d.dictionary.held()+d.pageValues.held() > OrdinaryBytes {
		d.page, d.dictionary, d.pageValues = nil, Vector{}, Vector{}
		d.levels, d.repetitions, d.indexes, d.integers = nil, nil, nil, nil
	}
}

// sharedNulls is a page of nulls of any type. Nothing may change it.
var sharedNulls = Vector{
	nulls: slices.Repeat([]bool{true}, pageRows), nums: make([]int64, pageRows), offsets: make([]uint32, pageRows+1),
}

// nullPage returns up to a page of nulls that take no memory. It must never be reset or added to.
func nullPage(t table.Type, rows int) Vector {
	return Vector{Type: t, nulls: sharedNulls.nulls[:rows], nums: sharedNulls.nums[:rows], offsets: sharedNulls.offsets[:rows+1]}
}
