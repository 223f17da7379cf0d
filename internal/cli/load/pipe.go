package load

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/turntable-db/turntable/client"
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
}

func (l *Loader) openStdin(ctx context.Context) (*input, error) {
	// A read of standard input cannot be interrupted, so it is left to a goroutine that nothing waits for.
	source, sink := io.Pipe()
	context.AfterFunc(ctx, func() { sink.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(sink, l.Stdin)
		sink.CloseWithError(err)
	}()
	p := &pipe{source: source}
	p.buffered = bufio.NewReader(p)
	// gzip's checksum shows only that gzip has finished, as it does when the program before it dies.
	if startsWith(p.buffered, gzipMagic) {
		unzipped, err := gzip.NewReader(p.buffered)
		if err != nil {
			return nil, fmt.Errorf("standard input: %w", err)
		}
		p = &pipe{source: unzipped}
		p.buffered = bufio.NewReader(p)
	}
	in, err := openStream("standard input", p.buffered, l.Dialect) // It adds no second buffer.
	if err == nil && in.unit == "line" && !isFile(l.Stdin) && !l.LastLineIsWhole {
		in.pipe = p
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

// endsIn reports whether the record that has just been read may be only a part of one. p may be nil.
func (p *pipe) endsIn(in *input, record []byte) bool {
	if p == nil || !p.ended || p.last == '\n' || p.buffered.Buffered() > 0 {
		return false
	}
	return in.format == client.CSV || len(bytes.TrimSpace(record)) > 0 && !json.Valid(record)
}

func isFile(r io.Reader) bool {
	f, ok := r.(*os.File)
	if !ok {
		return false
	}
	info, err := f.Stat()
	return err == nil && info.Mode().IsRegular()
}
