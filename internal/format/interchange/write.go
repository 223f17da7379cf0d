package interchange

import (
	"io"
	"iter"
	"sync"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Batches is the rows of a read. An error ends it.
type Batches = iter.Seq2[*rows.Batch, error]

// WriteNDJSON writes the rows, and has the shape of WriteCSV and WriteArrow.
func WriteNDJSON(w io.Writer, _ table.Schema, batches Batches) error {
	return writeEach(w, batches, (*rows.Batch).StreamNDJSON)
}

// spareText has buffers for writeEach, which followers call for every few versions.
var spareText = sync.Pool{New: func() any { return new([]byte) }}

// writeEach takes a function with the contract of rows.Batch.StreamNDJSON.
func writeEach(w io.Writer, batches Batches, appendBatch func(b *rows.Batch, dst []byte, spill func([]byte) []byte) []byte) error {
	spare := spareText.Get().(*[]byte)
	out := *spare
	defer func() {
		if cap(out) <= 2*rows.TextPiece {
			*spare = out[:0]
		}
		spareText.Put(spare)
	}()
	var failed error
	spill := func(text []byte) []byte {
		if failed == nil {
			_, failed = w.Write(text)
		}
		return text[:0]
	}
	for batch, err := range batches {
		if err != nil {
			return err
		}
		if out = spill(appendBatch(batch, out, spill)); failed != nil {
			return failed
		}
	}
	return nil
}
