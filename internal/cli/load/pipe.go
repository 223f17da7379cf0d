package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// The rows before it in its batch are held back too. The batch would otherwise be
// another when the whole input comes, and the cluster would refuse it.
var errCutOff = errors.New("the input ends without a line end, so this row may have been cut off. It and the rows just before it " +
	"were not loaded. Run the same command again with the whole input, or with --last-line-is-whole if nothing is missing")

// pipe notes how a stream ends. A pipe does not tell whether its writer has finished or died,
// but programs end their last line.
type pipe struct {
	source   io.Reader
	buffered *bufio.Reader // reads from this pipe
	last     byte
	ended    bool
	mayBeCut bool // false for a file
}

func (l *Loader) openStdin(ctx context.Context) (*input, error) {
	// A read of standard input cannot be interrupted, so it is left to a goroutine that nothing waits for.
	source, sink := io.Pipe()
	context.AfterFunc(ctx, func() { sink.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(sink, l.Stdin)
		sink.CloseWithError(err)
	}()
	in, err := openStream("standard input", source, l.Dialect)
	if err == nil && in.unit == "line" && !isFile(l.Stdin) && !l.LastLineIsWhole {
		in.text.mayBeCut = true
	}
	return in, err
}

func (p *pipe) Read(b []byte) (int, error) {
	n, err := p.source.Read(b)
	if n > 0 {
		p.last = b[n-1]
	}
	p.ended = errors.Is(err, io.EOF)
	return n, err
}

// endsIn reports whether the record that has just been read may be only a part of one.
func (p *pipe) endsIn(in *input, record []byte) bool {
	if !p.mayBeCut || !p.ended || p.last == '\n' || p.buffered.Buffered() > 0 {
		return false
	}
	if in.csv != nil {
		return p.last != in.csv.lineEnd
	}
	return len(bytes.TrimSpace(record)) > 0 && !json.Valid(record)
}

// If a pipe's writer dies at a line end, the load ends with a short piece. The whole input has more rows under that
// piece's name. So its size is noted, and a later load cuts there too. The cluster confirms that the bytes are the same.

// shortPiece is the note of a pipe's last write.
type shortPiece struct {
	Size int `json:"size"`
}

func (w *watch) shortPieceKey(sequence uint64) string {
	return fmt.Sprint("short piece ", w.now.Producer, " ", sequence)
}

func (in *input) isTextPipe() bool { return in.location == "" && in.text != nil }

// cutAsBefore splits a batch whose name is taken, where an earlier pipe ended. rest has no body if none ended within it.
func (w *watch) cutAsBefore(ctx context.Context, b batch, sequence uint64) (landed []byte, rest batch) {
	var short shortPiece
	header := len(w.in.header)
	if w.notes.get(ctx, w.shortPieceKey(sequence), &short); short.Size <= header || short.Size >= len(b.body) || b.body[short.Size-1] != '\n' {
		return nil, batch{}
	}
	landed = b.body[:short.Size]
	return landed, batch{
		body: slices.Concat(w.in.header, b.body[short.Size:]), linesBefore: b.linesBefore + bytes.Count(landed[header:], []byte("\n")),
	}
}

func isFile(r io.Reader) bool {
	f, ok := r.(*os.File)
	if !ok {
		return false
	}
	info, err := f.Stat()
	return err == nil && info.Mode().IsRegular()
}
