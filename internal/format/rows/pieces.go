package rows

import "github.com/turntable-db/turntable/internal/table"

// Piece is one write's file, with its place in the table.
type Piece struct {
	Place
	Rows int64
	File []byte
}

// EndRow returns the id after that of p's last row.
func (p *Piece) EndRow() table.RowID { return p.FirstRow + table.RowID(p.Rows) }

// Sought is a column, and the keys of which a row must have one there to match.
type Sought struct {
	Column table.Column
	Keys   []uint64
	// Without is rows that need not be found.
	Without table.RowSets
}

// Sought returns some such columns, if there are any. It leaves out the fields of structs.
func (s *Selection) Sought() (sought []Sought) {
	for _, c := range s.lookupConditions() {
		if c.column < s.field(0) {
			sought = append(sought, Sought{Column: s.source[c.column], Keys: c.keys})
		}
	}
	return sought
}

// KeyReader finds the keys of one column in pieces.
type KeyReader struct {
	batch *Batch
	rows  []int32
	keys  []uint64
}

// NewKeyReader takes the column of a Sought.
func NewKeyReader(c table.Column) *KeyReader { return &KeyReader{batch: NewBatch(table.Schema{c})} }

// Keys returns one for each row of p, valid until the next call. A null has that of a zero or an empty string.
func (r *KeyReader) Keys(p *Piece) ([]uint64, error) {
	b := r.batch
	b.reset(b.Schema)
	if err := eachBlock(p.File, b.Schema, func(d *decoder, from *block) error { return d.appendBlock(b, from, nil) }); err != nil {
		return nil, err
	}
	if int64(b.Rows) != p.Rows {
		return nil, malformed("a write has %d rows, not %d", b.Rows, p.Rows)
	}
	for len(r.rows) < b.Rows {
		r.rows, r.keys = append(r.rows, int32(len(r.rows))), append(r.keys, 0)
	}
	b.Columns[0].padTo(b.Rows)
	b.Columns[0].fillKeys(r.keys[:b.Rows], b.Schema[0].ID, r.rows[:b.Rows])
	return r.keys[:b.Rows], nil
}
