package rows

import (
	"encoding/base64"
	"iter"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Text can be thousands of times larger than its rows: JSON spells some bytes with six, and
// repeats a column's name for each null. So it is made, and sent, a piece at a time.

// TextPiece is about how much text is made at a time. It is a multiple of 3, for base64.
const TextPiece = 48 << 10

// IsLong reports whether row i, which must not be null, should be spelt with TextPieces.
func (v *Vector) IsLong(i int) bool { return len(v.data) > TextPiece && len(v.Bytes(i)) > TextPiece }

func (v *Vector) hasLong() bool {
	for i := 0; len(v.data) > TextPiece && i < v.Len(); i++ {
		if v.IsLong(i) {
			return true
		}
	}
	return false
}

// TextPieces yields what AppendText would append for a long value. Each piece is valid until the next.
func (v *Vector) TextPieces(i int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var text []byte
		for piece := range slices.Chunk(v.Bytes(i), TextPiece) {
			if v.Type.Primitive == table.Binary {
				text = base64.StdEncoding.AppendEncode(text[:0], piece)
				piece = text
			}
			if !yield(piece) {
				return
			}
		}
	}
}
