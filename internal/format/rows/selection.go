package rows

import (
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// Selection is a read's conditions and columns. It tells which bytes the read can do
// without, and picks its rows out of the rest. It is safe for concurrent use.
//
// The batches that it makes have more columns than Schema: the row's version follows.
type Selection struct {
	source     table.Schema // the table's columns, perhaps Kafka's, the structs' fields that are named, table.VersionColumn and the row's id
	fields     [][]int      // the paths to those fields
	conditions []condition
	columns    []int // of source
	output     table.Schema
	asked      int    // how many of output are in Schema
	needed     []bool // for each column of source, whether it is asked for or tested
	decoded    []bool // the same for a write's file, from which a field comes with its whole column
	changes    bool   // see OfChanges
}

const (
	maxConditions = 64
	// maxKeys bounds what one read fetches of each index. A longer list would gain little from it:
	// with this many keys, a quarter of all filters match one by chance.
	maxKeys = 256
)

// NewSelection takes conditions as COLUMN.OP.VALUE, which must all hold. No columns means
// all of s. Both may name table.VersionColumn, and those of table.ShownKafkaSchema. Errors are table.ErrInvalid.
// unshown has the names that Newest will be given.
func NewSelection(s table.Schema, where, columns []string, unshown ...string) (*Selection, error) {
	return newSelection(s, table.ShownKafkaSchema, where, columns, unshown...)
}

// NewKafkaSelection is NewSelection for all rows, and may also name the Kafka columns that no read shows.
func NewKafkaSelection(s table.Schema, columns []string) (*Selection, error) {
	return newSelection(s, table.KafkaSchema, nil, columns)
}

// NewNotesSelection is NewKafkaSelection with conditions.
func NewNotesSelection(s table.Schema, where, columns []string, unshown ...string) (*Selection, error) {
	return newSelection(s, table.KafkaSchema, where, columns, unshown...)
}

func newSelection(s, kafka table.Schema, where, columns []string, unshown ...string) (*Selection, error) {
	if len(where) > maxConditions {
		return nil, table.Invalidf("a read may have %d conditions, not %d", maxConditions, len(where))
	}
	sel, named := new(Selection), slices.Clip(s.Stored())
	if table.MayNameKafka(columns, where, unshown) {
		named = append(named, kafka...)
	}
	for _, f := range s.StructFields() {
		tested := slices.ContainsFunc(where, func(text string) bool { return strings.HasPrefix(text, f.Name) })
		if tested || slices.Contains(columns, f.Name) || slices.Contains(unshown, f.Name) {
			named, sel.fields = append(named, f), append(sel.fields, pathTo(s, f.ID))
		}
	}
	named = WithVersion(named)
	sel.source = append(named, lineage[1]) //nolint:gocritic // named is not added to again
	keys := 0
	for _, text := range where {
		c, err := parseCondition(named, text)
		if err != nil {
			return nil, err
		}
		if keys+len(c.keys) > maxKeys {
			c.keys = nil
		}
		sel.conditions, keys = append(sel.conditions, c), keys+len(c.keys)
	}
	for _, name := range columns {
		c := named.Index(name)
		if c < 0 {
			return nil, UnknownColumn(name)
		}
		if slices.Contains(sel.columns, c) {
			return nil, table.Invalidf("column %q is asked for twice", name)
		}
		sel.columns = append(sel.columns, c)
	}
	if len(columns) == 0 {
		for c := range s {
			sel.columns = append(sel.columns, c)
		}
	}
	return sel.complete(sel.versions()), nil
}

// Everything selects all rows of a table with the columns s, as a data file has them.
func Everything(s table.Schema) *Selection {
	sel := &Selection{source: WithLineage(s)}
	for c := range s {
		sel.columns = append(sel.columns, c)
	}
	return sel.complete(sel.versions(), sel.ids())
}

// WithRowID returns a Selection like s, which NewSelection has made, with one more column asked for: table.RowColumn.
func (s *Selection) WithRowID() *Selection {
	with := &Selection{source: s.source, fields: s.fields, conditions: s.conditions, columns: append(slices.Clone(s.columns[:s.asked]), s.ids())}
	with.complete(s.versions()).output[s.asked].Name = table.RowColumn
	return with
}

// complete adds some columns of source after those that were asked for, and works out what must be read.
func (s *Selection) complete(further ...int) *Selection {
	s.asked, s.columns = len(s.columns), append(s.columns, further...)
	s.needed = make([]bool, len(s.source))
	for _, c := range s.columns {
		s.output, s.needed[c] = append(s.output, s.source[c]), true
	}
	for _, c := range s.conditions {
		s.needed[c.column] = true
	}
	s.needed[s.ids()] = true // They take next to no bytes, and are decoded only if some rows are left out or sought.
	if s.decoded = s.needed; len(s.fields) > 0 {
		s.decoded = slices.Clone(s.needed)
	}
	for f, path := range s.fields {
		s.decoded[path[0]], s.decoded[s.field(f)] = true, false
	}
	return s
}

// versions and ids are the last columns of source.
func (s *Selection) versions() int { return len(s.source) - 2 }
func (s *Selection) ids() int      { return len(s.source) - 1 }

// field returns which column of source is that of s.fields[f].
func (s *Selection) field(f int) int { return s.versions() - len(s.fields) + f }

// Schema returns the columns that were asked for.
func (s *Selection) Schema() table.Schema { return slices.Clip(s.output[:s.asked]) }

// ConditionBytes returns the memory of the conditions, which may be ten times that of their text.
func (s *Selection) ConditionBytes() (size int64) {
	const fixed = 256 // a condition and its Vector
	for _, c := range s.conditions {
		if size += fixed + 8*int64(cap(c.keys)); c.values != nil {
			size += int64(c.values.held())
		}
	}
	return size
}

// NeedsFile is false only if no row of a data file can match.
func (s *Selection) NeedsFile(f *table.DataFile) bool {
	return !slices.ContainsFunc(s.conditions, func(c condition) bool {
		column := s.source[c.column]
		i := slices.IndexFunc(f.Columns, func(s table.ColumnStats) bool { return s.Field == column.ID })
		if i < 0 {
			return column.ID != VersionFieldID && !column.Type.IsNested() && !c.holdsForNull()
		}
		return !c.mayHold(column.Type, f.Columns[i], f.Rows)
	})
}

// MatchesFile is true only if every row of a data file matches.
func (s *Selection) MatchesFile(f *table.DataFile) bool {
	return !slices.ContainsFunc(s.conditions, func(c condition) bool {
		column := s.source[c.column]
		i := slices.IndexFunc(f.Columns, func(s table.ColumnStats) bool { return s.Field == column.ID })
		// The bounds of the other types may be rounded, or ordered otherwise than their values.
		p := column.Type.Primitive
		if i < 0 || c.count() != 1 || f.Columns[i].Nulls > 0 || p != table.Timestamptz && p != table.Timestamp && p != table.Date {
			return true
		}
		c.op ^= present
		return c.mayHold(column.Type, f.Columns[i], f.Rows)
	})
}

// MatchesVersion reports whether all rows of a version match, if the conditions are on nothing else.
func (s *Selection) MatchesVersion(version uint64) (matches, known bool) {
	v := newVector(s.source[s.versions()].Type)
	v.addSeries(int64(version), 0, 1)
	matches = true
	for i := range s.conditions {
		if s.conditions[i].column != s.versions() {
			return false, false
		}
		matches = matches && s.conditions[i].holds(v, 0)
	}
	return matches, true
}

// Stripes returns the parts of a data file's index that NeedsGroup must be given.
func (s *Selection) Stripes(f *table.DataFile) (stripes []table.Extent) {
	for _, c := range s.conditions {
		for _, key := range c.keys {
			stripes = append(stripes, stripeOf(f, place(key, f.Stripes)))
		}
	}
	return stripes
}

// NeedsGroup is false only if no row of g can match. Without stripes it goes by the bounds alone.
func (s *Selection) NeedsGroup(g *Group, stripes [][]byte) bool {
	for _, c := range s.conditions {
		if len(stripes) > 0 {
			if !c.anyKey(stripes, g.mayHold) {
				return false
			}
			stripes = stripes[len(c.keys):]
		}
		t, f := s.source[c.column].Type, g.footer.field(s.source[c.column].ID)
		if f == nil && !c.holdsForNull() {
			return false
		}
		if f != nil && !t.IsNested() && !c.mayHold(t, statsOf(f.Type, &g.chunkMeta(f.first).Statistics), int64(g.Rows)) {
			return false
		}
	}
	return true
}

// Chunks returns g.Chunks, with those that FromGroup does not need left zero.
func (s *Selection) Chunks(g *Group) []table.Extent {
	chunks := make([]table.Extent, len(g.Chunks))
	for c, needed := range s.needed {
		if !needed {
			continue
		}
		if f := g.footer.field(s.source[c].ID); f != nil {
			copy(chunks[f.first:], g.Chunks[f.first:f.end])
		}
	}
	return chunks
}

// Reader returns a Reader of the rows in the versions above after, up to through.
func (s *Selection) Reader(after, through uint64) *Reader {
	return &Reader{Selection: s, after: after, through: through, in: NewBatch(s.source), out: NewBatch(s.output)}
}

// Reader decodes what a Selection picks. Each batch is valid until the next is made.
type Reader struct {
	*Selection
	// Reserve, if set, is asked before large rows are decoded. The room is kept until they
	// have been passed on.
	Reserve Reserve

	// Removed is rows to leave out. Found, if set, is told the id of each row that matches.
	Removed table.RowSets
	Found   func(table.RowID)
	// Among, unless it is nil, has all rows of the next row group that may match.
	Among table.RowSpans

	after, through uint64
	pageIDs        Vector // of a page's rows, if they are needed
	in, out        *Batch
	padded         Batch // out, with shared nulls for the columns in which a group has no value
	tested         Vector
	wanted         []int32        // rows of a group
	stored         []*storedField // for each column of source, the group's, or nil if that has no value
}

// FromGroup passes on the matching rows of g, given the bytes of Chunks(g). It goes a page's
// rows at a time, so that a slow client holds up little memory.
func (r *Reader) FromGroup(g *Group, chunks [][]byte, each func(*Batch) error) error {
	each = r.blanking(each)
	if err := r.findChunks(g); err != nil {
		return err
	}
	release, err := r.Reserve.ifLarge(r.pageSize(g))
	if err != nil {
		return err
	}
	defer release()
	defer r.trim()
	conditions := slices.Concat(r.conditions, r.versionConditions(g))
	removed := r.Removed.Within(g.FirstRow, g.EndRow)
	for lo := 0; lo < g.Rows; lo += pageRows {
		if r.Among != nil && !g.pageMayMeet(lo, r.Among) {
			continue
		}
		if err := r.wantPage(g, chunks, lo, removed); err != nil {
			return err
		}
		if len(r.wanted) == 0 {
			continue
		}
		if err := r.pickWanted(g, chunks, conditions); err != nil {
			return err
		}
		for i := 0; r.Found != nil && i < r.out.Rows; i++ {
			r.Found(table.RowID(r.pageIDs.Int(int(r.wanted[i]) - lo)))
		}
		r.padded = Batch{Schema: r.output, Rows: r.out.Rows, Columns: append(r.padded.Columns[:0], r.out.Columns...)}
		for i, c := range r.columns {
			if r.stored[c] == nil {
				r.padded.Columns[i] = nullPage(r.source[c].Type, r.out.Rows)
			}
		}
		if err := each(&r.padded); err != nil {
			return err
		}
	}
	return nil
}

// wantPage sets r.wanted to those of a page's rows, from lo on, that are not removed.
func (r *Reader) wantPage(g *Group, chunks [][]byte, lo int, removed table.RowSet) error {
	r.wanted = g.appendPageRows(r.wanted[:0], lo)
	if removed.IsEmpty() && r.Found == nil && r.Among == nil {
		return nil
	}
	if err := g.pageIDs(&r.pageIDs, chunks, r.wanted); err != nil {
		return err
	}
	ids := r.pageIDs.nums
	if r.Among != nil {
		r.wanted = r.wanted[:0]
		for _, span := range r.Among.Overlapping(table.RowSpan{First: table.RowID(ids[0]), End: table.RowID(ids[len(ids)-1] + 1)}) {
			for i, _ := slices.BinarySearch(ids, int64(span.First)); i < len(ids) && ids[i] < int64(span.End); i++ {
				r.wanted = append(r.wanted, int32(lo+i))
			}
		}
	}
	if len(r.wanted) == 0 {
		return nil
	}
	// Both lists rise. To ask the set about each row would take as long as to decode a key.
	rest, kept := r.wanted, r.wanted[:0]
	for id := range removed.From(table.RowID(ids[int(rest[0])-lo])) {
		for ; len(rest) > 0 && ids[int(rest[0])-lo] <= int64(id); rest = rest[1:] {
			if ids[int(rest[0])-lo] < int64(id) {
				kept = append(kept, rest[0])
			}
		}
		if len(rest) == 0 {
			break
		}
	}
	r.wanted = append(kept, rest...) //nolint:gocritic // kept is its beginning
	return nil
}

func (r *Reader) findChunks(g *Group) error {
	r.stored = r.stored[:0]
	for c, needed := range r.needed {
		var f *storedField
		if needed {
			if err := g.checkRequired(&r.source[c]); err != nil {
				return err
			}
			if f = g.footer.field(r.source[c].ID); !g.hasValue(f) {
				f = nil
			}
		}
		r.stored = append(r.stored, f)
	}
	return nil
}

// pageSize is the most that FromGroup holds of g at a time.
func (r *Reader) pageSize(g *Group) (size int64) {
	sizeOf := func(c int) int64 {
		if r.stored[c] == nil {
			return 0
		}
		return g.decodedSize(r.stored[c], min(g.Rows, pageRows))
	}
	for _, c := range r.conditions {
		size = max(size, sizeOf(c.column))
	}
	for _, c := range r.columns {
		size += sizeOf(c)
	}
	return size
}

// trim lets go of what large rows have left behind. No rows may be waiting in r.out.
func (r *Reader) trim() {
	r.in.trim(OrdinaryBytes / 2)
	r.out.trim(OrdinaryBytes)
	if clear(r.padded.Columns); r.tested.held() > OrdinaryBytes/2 {
		r.tested = Vector{}
	}
}

// pickWanted fills r.out with the wanted rows that match. Each condition is tested only on
// the rows that are left, and once none is, nothing more is decoded.
func (r *Reader) pickWanted(g *Group, chunks [][]byte, conditions []condition) error {
	r.out.reset(r.output)
	for _, c := range conditions {
		if r.stored[c.column] == nil {
			if c.holdsForNull() {
				continue
			}
			return nil
		}
		r.tested.reset(r.source[c.column].Type)
		if err := g.appendColumn(&r.tested, r.stored[c.column], chunks, r.wanted); err != nil {
			return err
		}
		kept := r.wanted[:0]
		for i, row := range r.wanted {
			if c.holds(&r.tested, i) {
				kept = append(kept, row)
			}
		}
		if r.wanted = kept; len(kept) == 0 {
			return nil
		}
	}
	for i, c := range r.columns {
		if r.stored[c] == nil {
			continue
		}
		if err := g.appendColumn(&r.out.Columns[i], r.stored[c], chunks, r.wanted); err != nil {
			return err
		}
	}
	r.out.Rows = len(r.wanted)
	return nil
}

// versionConditions returns what it takes to leave out g's rows of other versions.
func (r *Reader) versionConditions(g *Group) (conditions []condition) {
	add := func(op operator, version uint64) {
		value := newVector(table.Type{Primitive: table.Long})
		value.addInt(int64(version))
		conditions = append(conditions, condition{column: r.versions(), op: op, values: value})
	}
	if g.First <= r.after {
		add(greater, r.after)
	}
	if g.Last > r.through {
		add(less|equal, r.through)
	}
	return conditions
}

// Place is where a write's rows are in their table.
type Place struct {
	Version  uint64
	FirstRow table.RowID
}

// FromFiles passes on the matching rows of some writes' files, in batches of a bounded size.
func (r *Reader) FromFiles(places []Place, files [][]byte, each func(*Batch) error) error {
	each = r.blanking(each)
	r.out.reset(r.output)
	pass := func() error {
		defer r.out.reset(r.output)
		return each(r.out)
	}
	release := func() {}
	defer func() { release() }()
	for i, file := range files {
		next := places[i].FirstRow
		err := eachBlock(file, r.source, func(d *decoder, from *block) error {
			size, first := from.size(), next
			next += table.RowID(from.rows)
			if err := r.Reserve.replace(&release, 2*size); err != nil { // a long value is in both r.in and r.out
				return err
			}
			r.in.reset(r.source)
			if err := d.appendBlock(r.in, from, r.decoded); err != nil {
				return err
			}
			for f, path := range r.fields {
				r.in.Columns[r.field(f)].addField(&r.in.Columns[path[0]], path[1:])
			}
			r.in.Columns[r.versions()].addSeries(int64(places[i].Version), 0, from.rows)
			r.in.Columns[r.ids()].addSeries(int64(first), 1, from.rows)
			// Even if each column in turn held all of a small block, there would be nothing to trim.
			if err := r.pickMatching(first, pass); err != nil || size <= OrdinaryBytes/int64(2*len(r.source)) {
				return err
			}
			defer r.trim()
			return pass()
		})
		if err != nil {
			return err
		}
	}
	return pass()
}

// pickMatching adds the matching rows of r.in, whose ids start at first, to r.out. It calls pass
// whenever that is full.
func (r *Reader) pickMatching(first table.RowID, pass func() error) error {
	size, removed := r.out.size(), r.Removed.Within(first, first+table.RowID(r.in.Rows))
	if size >= passBytes { // The last block's matches were larger than its average.
		if err := pass(); err != nil {
			return err
		}
		size = 0
	}
	rowSize, lo := r.rowSize(), 0 // The rows from lo on match, and are yet to be added.
	for row := range r.in.Rows {
		if slices.ContainsFunc(r.conditions, func(c condition) bool {
			if v := r.input(c.column); v != nil {
				return !c.holds(v, row)
			}
			return !c.holdsForNull()
		}) || removed.Has(first+table.RowID(row)) {
			if lo < row {
				r.pickRange(lo, row)
			}
			lo = row + 1
			continue
		}
		if r.Found != nil {
			r.Found(first + table.RowID(row))
		}
		if size += rowSize; size >= passBytes {
			r.pickRange(lo, row+1)
			if err := pass(); err != nil {
				return err
			}
			size, lo = 0, row+1
		}
	}
	if lo < r.in.Rows {
		r.pickRange(lo, r.in.Rows)
	}
	return nil
}

// pickRange adds r.in's rows from lo up to hi to r.out.
func (r *Reader) pickRange(lo, hi int) {
	r.out.Rows += hi - lo
	for i, c := range r.columns {
		switch out, v := &r.out.Columns[i], r.input(c); {
		case v == nil:
			out.padTo(r.out.Rows)
		case hi-lo == 1:
			out.addFrom(v, lo)
		default:
			out.addRange(v, lo, hi)
		}
	}
}

// rowSize is what a row of r.in adds to r.out on average.
func (r *Reader) rowSize() int {
	data := 0
	for _, c := range r.columns {
		data += r.in.Columns[c].dataSize()
	}
	return len(r.columns)*valueSize + data/r.in.Rows
}

// passBytes is the Batch.size at which rows of writes are passed on.
const passBytes = 128 << 10

// input returns a column of r.in, or nil if the block has no value in it.
func (r *Reader) input(column int) *Vector {
	if v := &r.in.Columns[column]; v.Len() > 0 {
		return v
	}
	return nil
}
