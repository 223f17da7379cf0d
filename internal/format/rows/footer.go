package rows

import (
	"encoding/json"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/bloom"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// notesKey is the footer's entry with a groupNotes for each row group, as JSON.
const notesKey = "turntable.groups.v1"

// ErrNoLineage means that a data file is sound but for the columns with its rows' versions and ids.
var ErrNoLineage = malformed("the file lacks the lineage columns; another version of Turntable may have written it")

// groupNotes is what we keep about a row group beyond what Parquet does. The manifest
// has the footer's checksum and the footer has these, so every ranged read can be checked.
type groupNotes struct {
	Size       int      `json:"size"` // see Compactor.size
	FilterSize int      `json:"filter"`
	Checksums  []uint32 `json:"checksums"` // of each chunk
}

// Footer describes the row groups of a data file.
type Footer struct {
	Groups []Group

	meta *format.FileMetaData
	storedSchema
	stripes int
}

// HasColumns reports whether the file has all these columns, under any names, and none with a narrower type.
// Nor may it call a field of an optional struct required.
func (f *Footer) HasColumns(columns table.Schema) bool {
	for _, c := range columns.Leaves() {
		if stored := f.field(c.ID); stored == nil || stored.Type != inParquet(c.Type) {
			return false
		}
	}
	return !slices.ContainsFunc(columns.InOptionalStructs(), func(id table.FieldID) bool {
		stored := f.field(id)
		return stored != nil && stored.Required
	})
}

// Group is one row group of a data file.
type Group struct {
	Rows        int
	First, Last uint64 // the versions of its first and last row; a version may span groups
	// The ids of its rows are from FirstRow to EndRow-1. Erased rows leave gaps among them.
	FirstRow, EndRow table.RowID
	// Chunks has the leaves of the columns that the table had when the file was written, then the lineage.
	Chunks []table.Extent

	groupNotes
	footer   *Footer
	number   int
	inStripe int // where its filter's share of each stripe starts
}

// ParseFooter reads the bytes at f.Footer.
func ParseFooter(f *table.DataFile, data []byte) (*Footer, error) {
	footer, err := parseFooter(data, f.Size, notesKey)
	if err != nil {
		return nil, err
	}
	if f.Stripes != 1 && f.Stripes != maxStripes {
		return nil, malformed("an index of %d stripes", f.Stripes)
	}
	if len(footer.leaves) != len(f.Columns)+len(lineage) {
		return nil, malformed("the footer's columns do not fit the file")
	}
	footer.stripes = f.Stripes
	inStripe, rows := 0, int64(0)
	for i := range footer.Groups {
		g := &footer.Groups[i]
		_, length := share(g.FilterSize, 0, f.Stripes)
		g.inStripe, inStripe, rows = inStripe, inStripe+length, rows+int64(g.Rows)
	}
	if rows != f.Rows {
		return nil, malformed("the file holds %d rows, not %d", rows, f.Rows)
	}
	if first, end := footer.Groups[0].FirstRow, footer.Groups[len(footer.Groups)-1].EndRow; first != f.FirstRow || end != f.EndRow() {
		return nil, malformed("the file holds the ids %d to %d, not %d to %d", first, end-1, f.FirstRow, f.EndRow()-1)
	}
	if int64(inStripe+checksumSize) != f.StripeSize {
		return nil, malformed("the filters do not fill the index")
	}
	return footer, nil
}

// GroupsOf returns the row groups of a data file of which only the size is known. They cannot use its index.
func GroupsOf(size int64, get func(offset, length int64) ([]byte, error)) ([]Group, error) {
	footer, _, err := findFooter(size, notesKey, get)
	if err != nil {
		return nil, err
	}
	return footer.Groups, nil
}

// Describe says enough of such a file to read it: all but its Object, its Checksum, and the bounds of its columns.
func Describe(size int64, get func(offset, length int64) ([]byte, error)) (f table.DataFile, _ error) {
	footer, data, err := findFooter(size, notesKey, get)
	if err != nil {
		return f, err
	}
	first, last, filters := &footer.Groups[0], &footer.Groups[len(footer.Groups)-1], 0
	f = table.DataFile{Size: size, First: first.First, Last: last.Last, FirstRow: first.FirstRow}
	f.Footer = table.Extent{Offset: size - int64(trailerSize+len(data)), Length: int64(len(data)), Checksum: table.Checksum(data)}
	for _, c := range footer.leaves[:len(footer.leaves)-len(lineage)] {
		f.Columns = append(f.Columns, table.ColumnStats{Field: c.ID})
	}
	for i := range footer.Groups {
		f.Rows, filters = f.Rows+int64(footer.Groups[i].Rows), filters+footer.Groups[i].FilterSize
	}
	f.Holes, f.Stripes, f.StripeSize = int64(last.EndRow-first.FirstRow)-f.Rows, stripesFor(filters), checksumSize
	for i := range footer.Groups {
		_, length := share(footer.Groups[i].FilterSize, 0, f.Stripes)
		f.StripeSize += int64(length)
	}
	return f, nil
}

func findFooter(size int64, key string, get func(offset, length int64) ([]byte, error)) (_ *Footer, data []byte, _ error) {
	const usualFooter = 64 << 10
	end, err := get(max(size-usualFooter, 0), min(size, usualFooter))
	if n := footerSize(end) + int64(trailerSize); err == nil && n > int64(len(end)) && n <= size {
		end, err = get(size-n, n)
	}
	if err != nil {
		return nil, nil, err
	}
	if data, err = footerOf(end); err != nil {
		return nil, nil, err
	}
	footer, err := parseFooter(data, size, key)
	return footer, data, err
}

// parseFooter expects the notes under key.
func parseFooter(data []byte, fileSize int64, key string) (*Footer, error) {
	meta, err := newThriftReader().readFooter(data)
	if err != nil {
		return nil, err
	}
	var notes []groupNotes
	if kv := meta.KeyValueMetadata; len(kv) != 1 || kv[0].Key != key ||
		json.Unmarshal([]byte(kv[0].Value), &notes) != nil || len(notes) != len(meta.RowGroups) || len(notes) == 0 {
		return nil, malformed("the footer lacks %s; another version of Turntable may have written it", key)
	}
	schema, err := readSchema(meta)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(lineage, schema.columns[max(len(schema.columns)-len(lineage), 0):], isStoredAs) {
		return nil, ErrNoLineage
	}
	footer := &Footer{Groups: make([]Group, len(notes)), meta: meta, storedSchema: schema}
	for i := range footer.Groups {
		g := &footer.Groups[i]
		*g = Group{groupNotes: notes[i], footer: footer, number: i}
		if err := g.describe(fileSize); err != nil {
			return nil, err
		}
		if i > 0 && key != sortedNotesKey && g.FirstRow < footer.Groups[i-1].EndRow {
			return nil, malformed("the ids of row group %d are out of order", i)
		}
	}
	return footer, nil
}

// describe fills in and checks the exported fields.
func (g *Group) describe(fileSize int64) error {
	meta := &g.footer.meta.RowGroups[g.number]
	blocks := g.FilterSize / bloom.BlockSize
	if meta.NumRows < 1 || meta.NumRows > maxGroupRows || len(meta.Columns) != len(g.footer.leaves) ||
		len(g.Checksums) != len(meta.Columns) || blocks < 1 || int64(g.FilterSize) > fileSize ||
		blocks%maxStripes != 0 && maxStripes%blocks != 0 {
		return malformed("row group %d does not fit the file", g.number)
	}
	g.Rows = int(meta.NumRows)
	for c, checksum := range g.Checksums {
		offset, length := chunkRange(g.chunkMeta(c))
		if offset < 0 || length < 0 || offset > fileSize-length {
			return malformed("a column beyond the file's end")
		}
		g.Chunks = append(g.Chunks, table.Extent{Offset: offset, Length: length, Checksum: checksum})
	}
	versions, ids := &g.chunkMeta(g.columns()).Statistics, &g.chunkMeta(g.idChunk()).Statistics
	first, last, hasVersions := lineageBounds(versions.MinValue, versions.MaxValue)
	least, greatest, hasIDs := lineageBounds(ids.MinValue, ids.MaxValue)
	if !hasVersions || !hasIDs {
		return malformed("row group %d has no bounds of its lineage", g.number)
	}
	g.First, g.Last, g.FirstRow, g.EndRow = first, last, table.RowID(least), table.RowID(greatest+1)
	return nil
}

// columns is how many chunks the group has of the table's columns.
func (g *Group) columns() int { return len(g.Chunks) - len(lineage) }

func (g *Group) chunkMeta(c int) *format.ColumnMetaData {
	return &g.footer.meta.RowGroups[g.number].Columns[c].MetaData
}

// hasValue is false only if none of the group's rows has a value in a field, which may be nil.
func (g *Group) hasValue(f *storedField) bool {
	if f == nil || f.valued().definition == 0 {
		return f != nil
	}
	m := g.chunkMeta(f.first)
	if f.fields == nil {
		return m.Statistics.NullCount != m.NumValues
	}
	counts, least := m.SizeStatistics.DefinitionLevelHistogram, int(f.valued().definition)
	return len(counts) <= least || slices.Max(counts[least:]) > 0
}

// checkRequired fails if the group's rows may lack a value in a column that must have one.
func (g *Group) checkRequired(c *table.Column) error {
	if !c.Required {
		return nil
	}
	if f := g.footer.field(c.ID); f == nil || !f.Required {
		return errLacksRequired(c)
	}
	return nil
}

// appendChunk appends the wanted rows, or all if that is nil, of chunk i to v.
// chunks has the bytes of g.Chunks, or at least of the one needed.
func (g *Group) appendChunk(v *Vector, i int, chunks [][]byte, wanted []int32) error {
	return g.appendPages(v, i, chunks[i], wanted)
}

func (g *Group) appendPages(v *Vector, i int, pages []byte, wanted []int32) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	defer d.trim()
	c := g.chunk(i, pages)
	return d.appendChunk(v, &c, wanted)
}

// chunk is for reading a leaf by itself. That gives a row for each value and each gap.
func (g *Group) chunk(i int, pages []byte) chunk {
	leaf := g.footer.leaves[i]
	return chunk{meta: g.chunkMeta(i), pages: pages, rows: g.Rows, stored: &leaf.Column, most: leaf.valued(), hi: g.Rows}
}

// statsOf turns Parquet's statistics into Iceberg's. Only decimals differ.
func statsOf(t table.Type, s *format.Statistics) table.ColumnStats {
	stats := table.ColumnStats{Nulls: s.NullCount, Lower: s.MinValue, Upper: s.MaxValue}
	if t.Primitive == table.Decimal {
		stats.Lower, stats.Upper = decimalBound(t, s.MinValue), decimalBound(t, s.MaxValue)
	}
	return stats
}

// decimalBound returns the shortest big-endian form of a plainly encoded decimal.
func decimalBound(t table.Type, plain []byte) []byte {
	kind, width := storage(t)
	if len(plain) != width {
		return nil
	}
	v := newVector(t)
	v.addFixed(kind, plain)
	b := v.Bytes(0)
	for len(b) > 1 && int8(b[0]) == int8(b[1])>>7 {
		b = b[1:]
	}
	return b
}

// boundOf reads a bound of table.ColumnStats as a vector of one row, or nil if it is unknown.
// As in Iceberg, its length tells whether it was made before the column was widened.
func boundOf(t table.Type, b []byte) *Vector {
	v := newVector(t)
	switch kind, width := storage(t); {
	case b == nil:
		return nil
	case kind == parquet.ByteArray:
		v.addBytes(b)
	case len(b) == 0 || len(b) > wideSize:
		return nil
	case t.Primitive == table.Decimal:
		v.addWide(wideOf(b))
	case kind == parquet.Boolean:
		v.addInt(int64(b[0]))
	case isFloat(t) && len(b) == 4:
		v.addFixed(parquet.Float, b)
	case isFloat(t) && len(b) == 8:
		v.addFixed(parquet.Double, b)
	case kind != parquet.FixedLenByteArray && len(b) == 4:
		v.addFixed(parquet.Int32, b)
	case kind != parquet.FixedLenByteArray && len(b) == 8:
		v.addFixed(parquet.Int64, b)
	case len(b) == width:
		v.addFixed(kind, b)
	default:
		return nil
	}
	return v
}
