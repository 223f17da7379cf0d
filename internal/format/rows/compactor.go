package rows

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// Compactor writes a data file from the files of writes and the row groups of other data
// files, given in version order. It holds one row group's rows, and the index.
//
// A row group that is at least half full, and has the output's very columns, is copied as it is. So a row is encoded again only until its
// group is that large, however many more compactions it goes through.
type Compactor struct {
	// Reserve, if set, is asked before large input is decoded.
	Reserve Reserve

	// Yield is called between small pieces of the work, and may let other work run first.
	Yield func()

	// LastField is the greatest field id that the table had ever given out, as of the schema. A stored
	// column up to it that the schema lacks was dropped. It starts as the greatest id in the schema.
	LastField table.FieldID

	out splicer
	*compactionSpace
	pool       *spacePool
	incoming   []int // the columns in which the rows about to be added have values
	gained     int   // how much of size is nulls that take no memory: see addBlock
	groupBytes int
	expected   int64 // rows in all, or zero if that is not known
	notes      []groupNotes
	filters    [][]byte
	sorted     bool // it writes for a Sorter
}

// compactionSpace is a Compactor's memory, which passes from one to the next. Growing it anew for each
// checkpoint left 14 KB of garbage for each write.
type compactionSpace struct {
	// A vector of pending ends with the last rows that had its column, and so is empty if none did.
	pending *Batch
	encoder chunkEncoder
}

// spacePool keeps spaces of up to most bytes. A space goes back only to the pool that it came from:
// in another, the files that made it would never take it, and such spaces would pile up.
type spacePool struct {
	sync.Pool
	most int
}

// If small files could take large spaces, they would keep them in use, and a node's memory high, for good.
var (
	smallSpaces = spacePool{most: OrdinaryBytes}
	largeSpaces = spacePool{most: 24 << 20} // enough for a full row group of any but a wide table
)

// largeFile is the number of values from which a file takes a large space.
const largeFile = OrdinaryBytes / 3 / valueSize

// errSchemaTooOld stops a compaction that would lose a column's values for good.
var errSchemaTooOld = errors.New("a file to be compacted has columns that are newer or wider than the schema's")

// NewCompactor starts a data file with the columns of s. A row group is full once its rows
// take groupBytes in memory; zero means the default. The number of rows to come is a hint, and may be zero.
func NewCompactor(s table.Schema, w io.Writer, groupBytes int, rows int64) *Compactor {
	m := &Compactor{out: splicer{w: w, schema: WithLineage(s.Loosened())}, pool: &smallSpaces, groupBytes: groupBytes, expected: rows, Yield: func() {}}
	if rows*int64(m.out.schema.Width()) >= largeFile {
		m.pool = &largeSpaces
	}
	m.compactionSpace, _ = m.pool.Get().(*compactionSpace)
	if m.compactionSpace == nil {
		m.compactionSpace = &compactionSpace{pending: new(Batch)}
	}
	m.pending.reset(m.out.schema)
	m.LastField = lastField(s)
	return m
}

func lastField(s table.Schema) (last table.FieldID) {
	for _, c := range s {
		if !c.ID.IsHidden() {
			last = max(last, c.ID, lastField(c.Type.Fields()))
		}
	}
	return last
}

// full is the Batch.size of a full row group with values in so many columns.
func (m *Compactor) full(columns int) int { return cmp.Or(m.groupBytes, groupSize(columns)) }

// size is the Batch.size of the pending rows without their ids, which most reads do not decode. Counting them
// would give a narrow table a third more row groups, and each of its readers a footer that much larger.
func (m *Compactor) size() int { return m.pending.size() - m.pending.Rows*valueSize }

// width is how many columns the pending rows have values in, with their fields.
func (m *Compactor) width() (n int) {
	for c := range m.pending.Columns {
		if m.pending.Columns[c].Len() > 0 {
			n += 1 + m.pending.Columns[c].Type.Width()
		}
	}
	return n
}

func (m *Compactor) incomingWidth() int {
	n := len(m.incoming)
	for _, c := range m.incoming {
		n += m.out.schema[c].Type.Width()
	}
	return n
}

// versions and ids are the last columns of pending.
func (m *Compactor) versions() int { return len(m.out.schema) - 2 }
func (m *Compactor) ids() int      { return len(m.out.schema) - 1 }

// place returns which of the output's columns takes a stored one, or -1 if that was dropped.
func (m *Compactor) place(id table.FieldID, t table.Type, next *int) (int, error) {
	c := findField(m.out.schema, id, next)
	if dropped := id <= m.LastField && !id.IsHidden(); c < 0 && !dropped || c >= 0 && !widens(t, m.out.schema[c].Type) {
		return c, errSchemaTooOld
	}
	return c, nil
}

// fit readies pending for so many rows with values in m.incoming. Rows with different columns
// share a row group only if that takes few nulls.
func (m *Compactor) fit(rows int) error {
	added := 0
	for _, c := range m.incoming {
		if v := &m.pending.Columns[c]; v.Len() == 0 {
			added += 1 + v.Type.Width()
		}
	}
	width := m.width() + added
	if nulls := m.pending.Rows*added + rows*(width-m.incomingWidth()); nulls*valueSize > m.full(width)/2 {
		return m.flush()
	}
	return nil
}

// AddFile adds the rows of one write.
func (m *Compactor) AddFile(at Place, file []byte) error {
	return eachBlock(file, m.out.schema, func(d *decoder, from *block) error {
		m.Yield()
		m.incoming = append(m.incoming[:0], m.versions(), m.ids())
		next := 0
		for i := range from.columns {
			c, err := m.place(from.columns[i].id, from.columns[i].typ, &next)
			if err != nil {
				return err
			}
			if c >= 0 {
				m.incoming = append(m.incoming, c)
			}
		}
		release, err := m.Reserve.ifLarge(from.size())
		if err != nil {
			return err
		}
		defer release()
		if err := m.fit(from.rows); err != nil {
			return err
		}
		if err := m.addBlock(d, from); err != nil {
			return err
		}
		m.pending.Columns[m.versions()].addSeries(int64(at.Version), 0, from.rows)
		m.pending.Columns[m.ids()].addSeries(int64(at.FirstRow), 1, from.rows)
		at.FirstRow += table.RowID(from.rows)
		return m.flushIfFull()
	})
}

// AddRows adds decoded rows, for a compaction that takes only part of a row group. The batch
// must come from a Reader of [Everything] in the Compactor's columns.
func (m *Compactor) AddRows(b *Batch) error {
	if err := m.chargeGained(); err != nil {
		return err
	}
	m.incoming = m.incoming[:0]
	for c := range b.Columns {
		if b.Columns[c].hasValue() {
			m.incoming = append(m.incoming, c)
		}
	}
	if err := m.fit(b.Rows); err != nil {
		return err
	}
	for _, c := range m.incoming {
		v := &m.pending.Columns[c]
		v.padTo(m.pending.Rows)
		for row := range b.Rows {
			v.addFrom(&b.Columns[c], row)
		}
	}
	m.pending.Rows += b.Rows
	return m.flushIfFull()
}

// AddGroup adds a row group, given the bytes of g.Chunks and of its file's [Index].
func (m *Compactor) AddGroup(g *Group, chunks, index [][]byte) error {
	if err := cmp.Or(m.chargeGained(), m.placeGroup(g)); err != nil {
		return err
	}
	full := m.full(m.incomingWidth())
	// Few pending rows join g rather than stay a small group for ever, which costs every scan a
	// request; unless g is already so large that groups would grow without bound.
	large := g.Size >= full/2
	if g.Size >= full*3/2 || large && m.size() >= full/2 {
		if err := m.flush(); err != nil {
			return err
		}
	}
	if err := m.fit(g.Rows); err != nil {
		return err
	}
	// A file has one schema, and a chunk's metadata repeats its column's name and type.
	if large && m.pending.Rows == 0 && slices.EqualFunc(m.out.schema, g.footer.columns, isStoredAs) {
		notes := g.groupNotes
		checksums, err := m.out.copyGroup(g.footer.meta, g.number, chunks)
		notes.Checksums = checksums
		m.notes, m.filters = append(m.notes, notes), append(m.filters, g.filter(index))
		return err
	}
	release, err := m.Reserve.ifLarge(int64(g.Size))
	if err != nil {
		return err
	}
	defer release()
	for _, c := range m.incoming {
		v := &m.pending.Columns[c]
		v.padTo(m.pending.Rows)
		if err := g.appendColumn(v, g.footer.field(m.out.schema[c].ID), chunks, nil); err != nil {
			return err
		}
	}
	m.pending.Rows += g.Rows
	return m.flushIfFull()
}

// placeGroup sets m.incoming, or tells why g cannot be compacted.
func (m *Compactor) placeGroup(g *Group) error {
	m.incoming = m.incoming[:0]
	next := 0
	for i := range g.footer.columns {
		stored := &g.footer.columns[i]
		c, err := m.place(stored.ID, stored.Type, &next)
		if err != nil {
			return err
		}
		if c >= 0 && !takesFields(m.out.schema[c].Type, stored.Type) {
			return errSchemaTooOld
		}
		if c >= 0 && g.hasValue(stored) {
			m.incoming = append(m.incoming, c)
		}
	}
	for c := range m.out.schema {
		if err := g.checkRequired(&m.out.schema[c]); err != nil {
			return err
		}
	}
	return nil
}

// flushIfFull shares the rows to come evenly among row groups, each at most a quarter over full.
// A small last group would have the next compaction encode it again, and its neighbour too.
func (m *Compactor) flushIfFull() error {
	size, full := float64(m.size()-m.gained), float64(m.full(m.width()))
	if rows := m.expected - m.out.meta.NumRows; rows >= int64(m.pending.Rows) && size > full/2 {
		rest := size * float64(rows) / float64(m.pending.Rows)
		full = min(rest/math.Ceil(rest/full-0.25), full*1.25)
	}
	if size < full {
		return nil
	}
	return m.flush()
}

func (m *Compactor) flush() error {
	if m.pending.Rows == 0 {
		return nil
	}
	width, size := m.width(), m.size()
	for c := range m.pending.Columns {
		if v := &m.pending.Columns[c]; v.Len() > 0 || v.inner != nil {
			v.padTo(m.pending.Rows)
		}
	}
	checksums, err := m.out.encodeGroup(&m.encoder, m.pending, m.Yield)
	if err != nil {
		return err
	}
	if m.sorted { // No lookup reads the file, so its index stays empty.
		m.encoder.keys = m.encoder.keys[:0]
	}
	filter := newGroupFilter(m.encoder.keys)
	m.filters = append(m.filters, filter)
	m.notes = append(m.notes, groupNotes{Size: size, FilterSize: len(filter), Checksums: checksums})
	m.pending.reset(m.pending.Schema)
	m.gained = 0
	full := groupSize(width)
	if m.sorted {
		full *= sortedGroupGrowth
	}
	m.pending.trim(5 * full / 2) // vectors grow by doubling
	m.encoder.trim(full)
	return nil
}

// Close ends the file and describes it, all but its Object. The Compactor is spent afterwards.
func (m *Compactor) Close() (f table.DataFile, err error) {
	if err := m.flush(); err != nil {
		return f, err
	}
	if m.pending.held()+m.encoder.held() <= m.pool.most {
		m.pool.Put(m.compactionSpace)
	}
	if m.compactionSpace = nil; len(m.notes) == 0 {
		return f, errors.New("there are no rows to compact")
	}
	if f.Stripes, f.StripeSize, err = writeIndex(&m.out, m.filters); err != nil {
		return f, err
	}
	notes, err := json.Marshal(m.notes)
	if err != nil {
		return f, fmt.Errorf("encoding a footer: %w", err)
	}
	m.out.meta.KeyValueMetadata = []format.KeyValue{{Key: notesKey, Value: string(notes)}}
	if m.sorted {
		m.out.meta.KeyValueMetadata[0].Key = sortedNotesKey
	}
	offset := m.out.offset
	footer, err := m.out.close()
	if err != nil {
		return f, err
	}
	f.Footer = table.Extent{Offset: offset, Length: int64(len(footer)), Checksum: table.Checksum(footer)}
	f.Size, f.Checksum, f.Rows = m.out.offset, m.out.checksum, m.out.meta.NumRows
	f.Columns = m.appendStats(nil, m.out.schema[:m.versions()], false)
	versions, ids := m.statsOf(len(f.Columns), lineage[0]), m.statsOf(len(f.Columns)+1, lineage[1])
	f.First, f.Last, _ = lineageBounds(versions.Lower, versions.Upper)
	least, greatest, _ := lineageBounds(ids.Lower, ids.Upper)
	f.FirstRow, f.Holes = table.RowID(least), int64(greatest+1-least)-f.Rows
	return f, nil
}

// appendStats appends those of the leaves of s, which are the file's next ones.
func (m *Compactor) appendStats(all []table.ColumnStats, s table.Schema, repeated bool) []table.ColumnStats {
	for _, c := range s {
		if c.Type.IsNested() {
			all = m.appendStats(all, c.Type.Fields(), repeated || c.Type.Repeats())
		} else if all = append(all, m.statsOf(len(all), c)); repeated {
			all[len(all)-1].Nulls = 0 // It would be taken for a number of rows.
		}
	}
	return all
}

// statsOf sums up one leaf over all row groups.
func (m *Compactor) statsOf(column int, leaf table.Column) (all table.ColumnStats) {
	t := leaf.Type
	all.Field = leaf.ID
	var lowest, highest *Vector
	bounded := true
	for _, g := range m.out.meta.RowGroups {
		stats := statsOf(t, &g.Columns[column].MetaData.Statistics)
		all.Nulls += stats.Nulls
		lower, upper := boundOf(t, stats.Lower), boundOf(t, stats.Upper)
		if lower == nil || upper == nil {
			bounded = bounded && stats.Nulls == g.Columns[column].MetaData.NumValues
			continue
		}
		if lowest == nil || lower.compare(0, lowest) < 0 {
			lowest, all.Lower = lower, bytes.Clone(stats.Lower)
		}
		if highest == nil || upper.compare(0, highest) > 0 {
			highest, all.Upper = upper, bytes.Clone(stats.Upper)
		}
	}
	if !bounded {
		all.Lower, all.Upper = nil, nil
	}
	return all
}
