package formats

import (
	"io"
	"iter"

	"github.com/turntable-db/turntable/internal/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Batches is the rows of a read. An error ends it.
type Batches = iter.Seq2[*rows.Batch, error]

// WriteNDJSON writes the rows, and has the shape of WriteCSV and WriteArrow.
func WriteNDJSON(w io.Writer, _ table.Schema, batches Batches) error {
	return writeEach(w, batches, (*rows.Batch).AppendNDJSON)
}

func writeEach(w io.Writer, batches Batches, appendBatch func(*rows.Batch, []byte) []byte) error {
	var out []byte
	for batch, err := range batches {
		if err != nil {
			return err
		}
		out = appendBatch(batch, out[:0])
		if _, err := w.Write(out); err != nil {
			return err
		}
	}
	return nil
}
