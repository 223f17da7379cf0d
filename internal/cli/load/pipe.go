package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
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

func isFile(r io.Reader) bool {
	f, ok := r.(*os.File)
	if !ok {
		return false
	}
	info, err := f.Stat()
	return err == nil && info.Mode().IsRegular()
}
