package follow

import (
	"io"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/contain"
)

// A follower that has fallen behind must read faster than its table grows. One core makes about twice the text of
// the busiest tables, which leaves no room for a slow machine. So it has a few batches encoded on spare cores while it decodes and sends.
const (
	batchesAhead = 3
	// A batch is encoded aside if it has at least leastAsideRows, and its text can't be over mostAsideBytes.
	leastAsideRows, mostAsideBytes = 128, 1 << 20
)

// backlog writes batches as NDJSON, in order.
type backlog struct {
	hub *Hub
	out io.Writer
	// begin, if set, is called before the rows of each version. The batches' last column is then the version, and is not written.
	begin func(version uint64) error
	ahead []*encoded
}

// encoded is a batch's text, once done is closed.
type encoded struct {
	text []byte
	ends []end
	err  error
	done chan struct{}
}

func (b *backlog) writeAll(batches interchange.Batches) error {
	for batch, failed := range batches {
		if failed == nil && b.encodeAside(batch) {
			if err := b.flush(batchesAhead); err != nil {
				return err
			}
			continue
		}
		if err := b.flush(0); err != nil {
			return err
		} else if failed != nil {
			return failed
		}
		for version, part := range b.parts(batch) {
			if err := b.beginVersion(version); err != nil {
				return err
			}
			if err := interchange.WriteNDJSON(b.out, nil, func(yield func(*rows.Batch, error) bool) { yield(part, nil) }); err != nil {
				return err
			}
		}
	}
	return b.flush(0)
}

func (b *backlog) parts(batch *rows.Batch) func(func(uint64, *rows.Batch) bool) {
	if b.begin != nil {
		return byVersion(batch)
	}
	return func(yield func(uint64, *rows.Batch) bool) { yield(0, batch) }
}

func (b *backlog) beginVersion(version uint64) error {
	if b.begin == nil {
		return nil
	}
	return b.begin(version)
}

// encodeAside reports whether it has found a core for the batch.
func (b *backlog) encodeAside(batch *rows.Batch) bool {
	if batch.Rows < leastAsideRows || !batch.TextFits(mostAsideBytes) || !b.hub.spareCores.TryAcquire(1) {
		return false
	}
	own, e := batch.Clone(), &encoded{done: make(chan struct{})}
	b.ahead = append(b.ahead, e)
	go func() {
		defer close(e.done)
		defer b.hub.spareCores.Release(1)
		e.err = contain.Run(func() error {
			e.text = make([]byte, 0, min(own.Rows*(len(own.Slice(0, 1).AppendNDJSON(nil))+16), mostAsideBytes))
			for version, part := range b.parts(own) {
				e.text = part.AppendNDJSON(e.text)
				e.ends = append(e.ends, end{version, int64(len(e.text))})
			}
			return nil
		})
	}()
	return true
}

// flush writes all but the last so many of the batches that are being encoded.
func (b *backlog) flush(keep int) error {
	for ; len(b.ahead) > keep; b.ahead[0], b.ahead = nil, b.ahead[1:] {
		e := b.ahead[0]
		if <-e.done; e.err != nil {
			return e.err
		}
		var from int64
		for _, end := range e.ends {
			if err := b.beginVersion(end.version); err != nil {
				return err
			}
			if _, err := b.out.Write(e.text[from:end.offset]); err != nil {
				return err
			}
			from = end.offset
		}
	}
	return nil
}
