package rows

import (
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Piece is a compact batch of rows that have one version and consecutive ids: a write's file, or a few rows of a row group.
type Piece struct {
	Place
	Rows int64
	File []byte
}

// EndRow returns the id after that of p's last row.
func (p *Piece) EndRow() table.RowID { return p.FirstRow + table.RowID(p.Rows) }

// pieceRows is the most rows in a piece of a row group. A lookup decodes one whole piece.
const pieceRows = 128

// Pieces cuts up some rows of a group, given the bytes of g.Chunks. The pieces have the columns of s.
func (g *Group) Pieces(s table.Schema, chunks [][]byte, wanted table.RowSet, yield func()) (pieces []Piece, err error) {
	var encoder blockEncoder
	piece, most := NewBatch(s), min(pieceRows, max(1, blockSize/valueSize/s.Width()))
	var file []byte
	reader := Everything(s).Reader(0, g.Last)
	reader.Removed = table.RowSets{table.RowRange(g.FirstRow, g.EndRow).Without(wanted)}
	err = reader.FromGroup(g, chunks, func(b *Batch) error {
		versions, ids := &b.Columns[len(s)], &b.Columns[len(s)+1]
		for lo, hi := 0, 0; lo < b.Rows; lo = hi {
			for hi < min(lo+most, b.Rows) && versions.Int(hi) == versions.Int(lo) && ids.Int(hi)-ids.Int(lo) == int64(hi-lo) {
				hi++
			}
			piece.reset(s)
			for c := range s {
				piece.Columns[c].addRange(&b.Columns[c], lo, hi)
			}
			if piece.Rows = hi - lo; piece.size() > maxBlockData {
				return errors.New("the rows have gained too many fields for a compact batch")
			}
			file = encoder.appendBlock(append(file[:0], compactFormat), piece)
			pieces = append(pieces, Piece{Place{uint64(versions.Int(lo)), table.RowID(ids.Int(lo))}, int64(hi - lo), slices.Clone(file)})
			yield()
		}
		return nil
	})
	return pieces, err
}

// Sought is a column, and the keys of which a row must have one there to match.
type Sought struct {
	Column table.Column
	Keys   []uint64
	// Without is rows that need not be found. Unless End is 0, nor need those outside the ids from First to End-1.
	Without    table.RowSets
	First, End table.RowID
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
