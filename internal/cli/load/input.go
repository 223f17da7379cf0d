package load

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

const (
	// batchSize decides where an input is cut. If it changes, a load begun under the old
	// size is refused as a changed file.
	batchSize = 2 << 20
	// maxRecord stops a quote that is never closed from swallowing the whole input.
	maxRecord = 64 << 20
)

const gzipMagic = "\x1f\x8b"

var errLongRecord = fmt.Errorf("the row is longer than %d MiB: is a quote left open?", maxRecord>>20)

// input is a file or a stream, seen as one batch after another.
type input struct {
	name       string
	location   string      // its absolute path; empty for a stream
	info       fs.FileInfo // nil for a stream
	partitions []partition // that are to become columns
	format     client.Format
	unit       string          // what a position is counted in, such as "line"
	declared   []client.Column // if the input names its own types
	zoned      []string        // the declared columns whose times have another zone than UTC
	parquet    *parquetFile    // nil for text
	text       *pipe           // nil for Parquet
	csv        *csvFile        // nil for all else
	geoJSON    *documents      // nil for all else
	// appendRecord appends one text record with its line end, or returns io.EOF.
	appendRecord func(dst []byte) ([]byte, error)
	fraction     func() float64
	close        func() error

	header      []byte // of CSV; it leads every batch
	headerLines int
	firstRow    []byte // as the input has it, whatever the flags
	lines       int    // read so far, but for the header's
	lastSize    int    // of the last batch, as a guess at the next
	landed      bool   // some of its rows have
	peeked      *batch // to be returned again
}

// batch is the body of one write.
type batch struct {
	body        []byte
	linesBefore int    // added to a line of the body, gives the line of the input
	nans        int64  // that have become nulls
	asRead      []byte // the body before prepare
	dropped     int64  // first rows of that, which are passed over
	// These are for Parquet, whose body is no text.
	landmarks []landmark
	spelt     [][]field // its first rows
	inexact   error     // about the first value that an inferred type would change
}

// next returns a batch with at least one row, or io.EOF.
func (in *input) next() (b batch, err error) {
	if in.peeked != nil {
		b, in.peeked = *in.peeked, nil
		return b, nil
	}
	if in.parquet != nil {
		made := in.parquet.next()
		in.lines, in.firstRow = in.lines+made.rows, in.parquet.firstRow
		return made.batch, made.err
	}
	b = batch{body: slices.Grow(slices.Clone(in.header), in.lastSize+in.lastSize/16), linesBefore: in.lines}
	blankIsRow := in.blankIsRow()
	for hasRow := false; !hasRow || len(b.body) < batchSize; {
		start := len(b.body)
		if b.body, err = in.appendRecord(b.body); errors.Is(err, io.EOF) && hasRow {
			break
		} else if errors.Is(err, io.EOF) {
			return b, err
		} else if err != nil {
			return b, fmt.Errorf("%s %d: %w", in.unit, in.headerLines+in.lines+1, err)
		}
		in.lines += bytes.Count(b.body[start:], []byte("\n"))
		row := bytes.TrimSpace(b.body[start:])
		hasRow = hasRow || len(row) > 0 || blankIsRow && len(b.body) > start
		if !hasRow {
			b.body, b.linesBefore = b.body[:start], in.lines
		}
	}
	in.lastSize = min(len(b.body), batchSize)
	if in.csv != nil {
		in.csv.withEmptyRows -= min(in.csv.withEmptyRows, 1)
		if b.body, err = in.csv.review(b.body); err != nil {
			return b, in.stopAt(err, b)
		}
		if !blankIsRow && len(bytes.TrimSpace(b.body[len(in.header):])) == 0 {
			return in.next() // It had only a total.
		}
	}
	return b, nil
}

// blankIsRow is true under a header of one column, where a blank line is a null.
func (in *input) blankIsRow() bool {
	names, _ := interchange.NewCSVReader(in.header).Next() // the node, or checkHeader, reports a bad one
	return len(names) == 1
}

// prepare returns a batch as it is sent, or stops at a value that would not be stored as it is meant.
func (in *input) prepare(b batch, exact exactTypes) (_ batch, err error) {
	switch b.asRead = b.body; {
	case in.csv != nil:
		b.body, err = in.csv.respell(b.body, exact)
	case in.parquet != nil:
		err = b.inexact
	case len(exact) > 0:
		err = exact.checkNDJSON(b.body)
	}
	if err != nil {
		return b, in.stopAt(err, b)
	}
	return b, nil
}

// asSpeltBefore returns a body of CSV as 143dcc3b sent it, or nil if that could not have.
func (in *input) asSpeltBefore(b batch) []byte {
	older := csvFile{Dialect: in.csv.Dialect, names: in.csv.names}
	older.spellsAsBefore = true
	body, err := older.respell(b.asRead, nil)
	if err == nil && b.dropped > 0 {
		b, _, err = in.dropRows(batch{body: body}, b.dropped)
		body = b.body
	}
	if err != nil {
		return nil
	}
	return body
}

// readRecords sets appendRecord, and notes the first row before any flag can change it.
// If the name of its producer changed with a flag, rows would land twice.
func (in *input) readRecords(read func([]byte) ([]byte, error)) {
	in.appendRecord = func(dst []byte) ([]byte, error) {
		start := len(dst)
		dst, err := read(dst)
		if err == nil && in.text.endsIn(in, dst[start:]) {
			return dst, errCutOff
		}
		if len(in.firstRow) == 0 {
			in.firstRow = bytes.Clone(bytes.TrimSpace(dst[start:]))
		}
		return dst, err
	}
}

// checkHeader is for an input without rows, whose header no node will see. Whatever is neither
// NDJSON nor Parquet counts as CSV, so one line of anything would pass for an empty file.
func (in *input) checkHeader(t client.Table) error {
	if len(in.header) == 0 {
		return nil
	}
	const problem = "it has no row after its first line, which is not a CSV header for this table"
	names, err := interchange.NewCSVReader(in.header).Next()
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", problem, err)
	}
	for _, name := range names {
		if !name.Null && typeIn(t, string(name.Value)) == "" {
			return fmt.Errorf("%s: there is no column %.60q", problem, name.Value)
		}
	}
	return nil
}

// typeIn returns the type of the column that a name means to a write, or nothing if there is none.
func typeIn(t client.Table, name string) string {
	name = cmp.Or(t.EarlierNames[name], name)
	if at := slices.IndexFunc(t.Columns, func(c client.Column) bool { return c.Name == name }); at >= 0 {
		return t.Columns[at].Type
	}
	return ""
}

func openFile(path string, d Dialect) (*input, error) {
	location, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if d.takesPartitions {
		d.partitions = partitionsOf(location)
	}
	in, err := openOpened(f, info, d.forFile(path))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	in.name, in.location, in.info, in.partitions, in.close = path, location, info, d.partitions, f.Close
	return in, nil
}

func openOpened(f *os.File, info fs.FileInfo, d Dialect) (*input, error) {
	if !info.Mode().IsRegular() {
		// It may be opened twice, to infer and to send, and a pipe would lose rows between the two.
		return nil, errors.New("not a regular file: give a stream on standard input instead")
	}
	magic := make([]byte, len(parquetMagic))
	if _, err := f.ReadAt(magic, 0); err == nil && string(magic) == parquetMagic {
		return openParquet(f, info.Size())
	}
	in, err := openText(bufio.NewReader(f), d)
	if err != nil {
		return nil, err
	}
	in.fraction = func() float64 {
		offset, _ := f.Seek(0, io.SeekCurrent) // at worst the bar stands still
		return float64(offset) / float64(max(info.Size(), 1))
	}
	return in, nil
}

func openStream(name string, r io.Reader, d Dialect) (in *input, err error) {
	buffered := bufio.NewReader(r)
	if startsWith(buffered, parquetMagic) {
		in, err = spoolParquet(buffered)
	} else {
		in, err = openText(buffered, d)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	in.name = name
	return in, nil
}

func startsWith(r *bufio.Reader, prefix string) bool {
	start, _ := r.Peek(len(prefix)) // an error shows again at the next read
	return string(start) == prefix
}

// openText takes JSON, which starts with a brace or a bracket, or else CSV. Either may be gzipped.
func openText(r *bufio.Reader, d Dialect) (*input, error) {
	if startsWith(r, gzipMagic) {
		unzipped, err := gzip.NewReader(r)
		if err != nil {
			return nil, err
		}
		r = bufio.NewReader(unzipped)
	}
	decoder := cmp.Or(d.Encoding, encoding.Nop).NewDecoder()
	text := &pipe{source: transform.NewReader(r, &strictDecoder{Transformer: unicode.BOMOverride(decoder)})}
	r = bufio.NewReaderSize(text, headSize)
	text.buffered = r
	in := &input{
		format: client.NDJSON, unit: "line", text: text,
		fraction: func() float64 { return -1 }, close: func() error { return nil },
	}
	head, err := r.Peek(headSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	isJSON := bytes.HasPrefix(bytes.TrimSpace(head), []byte("{"))
	switch {
	case featureCollection.Match(head):
		in.unit, in.geoJSON = "feature", newDocuments(r)
		in.readRecords(in.geoJSON.appendFeature)
	case arrayStart.Match(head):
		in.unit = "object"
		in.readRecords(newDocuments(r).appendElement)
	case isJSON && (indentedObject.Match(head) || lineEndOf(head) == '\r'):
		in.unit = "object"
		in.readRecords(newDocuments(r).appendValue)
	case isJSON:
		in.readRecords(func(dst []byte) ([]byte, error) { return appendLines(dst, r, '\n', false) })
	default:
		if err := checkNotForeign(head); err != nil {
			return nil, err
		}
		in.format = client.CSV
		return in, in.readCSV(r, head, d)
	}
	return in, nil
}

// appendLines appends one line, or if quoted is set as many as it takes to close all quotes.
func appendLines(dst []byte, r *bufio.Reader, end byte, quoted bool) ([]byte, error) {
	start, quotes := len(dst), 0
	for len(dst)-start < maxRecord {
		part, err := r.ReadSlice(end)
		dst = append(dst, part...)
		if quoted {
			quotes += bytes.Count(part, []byte(`"`))
		}
		switch {
		case err == nil && quotes%2 == 0:
			return dst, nil
		case errors.Is(err, io.EOF) && len(dst) > start:
			return append(dst, end), nil
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return dst, err
		}
	}
	return dst, errLongRecord
}
