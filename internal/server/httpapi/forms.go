package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// The types in which rows come and go.
const (
	ndjsonType = "application/x-ndjson"
	csvType    = "text/csv"
	arrowType  = "application/vnd.apache.arrow.stream"
)

// parser turns a body into a file, and does not keep the body.
type parser func(table.Schema, []byte, ...rows.Option) (rows.File, error)

// inflater opens a compressed body, of which no more than limit bytes will be read.
type inflater func(compressed io.Reader, limit int64) (io.ReadCloser, error)

// form is how a write's body is to be read.
type form struct {
	inflate inflater // nil if it is not compressed
	parse   parser
	rows    func(body []byte) int64 // at least as many as parse will make

	options []rows.Option
	diverts bool
	expands bool // parsing may take far more memory than the body does

	resendable bool // see resend.go
}

// countLines is at least the number of rows in a body of text.
func countLines(body []byte) int64 { return int64(bytes.Count(body, []byte("\n"))) + 1 }

// countObjects is at least the number of rows in a JSON array, which may be all on one line.
func countObjects(body []byte) int64 { return int64(bytes.Count(body, []byte("{"))) }

func (h *handler) formOf(r *http.Request) (f form, err error) {
	header := r.Header
	f.resendable = isResendable(r)
	if err := h.parseOptions(r, &f); err != nil {
		return f, err
	}
	switch strings.ToLower(strings.Join(header["Content-Encoding"], ",")) {
	case "", "identity":
	case "gzip":
		f.inflate = func(r io.Reader, _ int64) (io.ReadCloser, error) { return gzip.NewReader(r) }
	case "zstd":
		f.inflate = inflateZstd
	default:
		return f, fmt.Errorf("%w: Content-Encoding may be gzip or zstd", errMediaType)
	}
	f.rows = countLines
	switch mediaTypeOf(r) {
	case ndjsonType, "":
		f.parse = rows.FromNDJSON
	case jsonType:
		f.rows = countObjects
		f.parse = rows.FromJSON
	case csvType:
		f.parse = interchange.FromCSV
	case arrowType:
		if f.diverts {
			return f, table.Invalidf("bad_rows=divert is for NDJSON, JSON and CSV: a row of Arrow has no bytes of its own to keep")
		}
		f.rows, f.expands = interchange.ArrowRows, true
		f.parse = func(s table.Schema, b []byte, options ...rows.Option) (rows.File, error) {
			return interchange.FromArrow(s, b, h.MaxBody, options...)
		}
	default:
		return f, fmt.Errorf("%w: send Content-Type: %s with one JSON object a line, or %s, %s or %s",
			errMediaType, ndjsonType, jsonType, csvType, arrowType)
	}
	return f, nil
}

func mediaTypeOf(r *http.Request) string {
	mediaType, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(mediaType))
}

// parseOptions reads a write's two parameters into f.
func (h *handler) parseOptions(r *http.Request, f *form) (err error) {
	if r.URL.RawQuery == "" {
		return nil
	}
	query := r.URL.Query()
	relaxed := func(name, word string) bool {
		given := strings.Join(query[name], ",")
		if given != "" && given != "refuse" && given != word {
			err = table.Invalidf("%s must be %s or refuse, not %.40q", name, word, given)
		}
		return given == word
	}
	// unknown=ignore lets rows land that have fields which are no columns. That gain was not measured. Off because such a field is usually
	// a misspelling, and its values are dropped. Use it for a sender whose extra fields no one needs (journal/r2-5-what-people-send.md).
	if relaxed("unknown", "ignore") {
		f.options = append(f.options, rows.IgnoreUnknown)
	}
	// bad_rows=divert lets the good rows land beside a bad one. That gain was not measured over HTTP. Off because a 200 then no longer
	// means that every row is in the table. Use it for a sender that cannot correct a row and send it again (journal/r3-1-rejects.md).
	f.diverts = relaxed("bad_rows", "divert")
	if err != nil || !f.diverts {
		return err
	}
	sender, err := h.Auth.Identify(bearer(r))
	f.options = append(f.options, rows.Divert(sender.TokenName(), h.Clock()))
	return err
}

// httpZstdWindow is what RFC 9659 lets any sender use.
const httpZstdWindow = 8 << 20

// inflateZstd bounds the window, which a frame's header can set to terabytes. `zstd --long` names 128 MiB for any pipe.
// No match reaches back beyond the content's start, so the first frame is read with a window that just holds the limit.
func inflateZstd(r io.Reader, limit int64) (io.ReadCloser, error) {
	const magic, flagsAt, windowAt, singleSegment = "\x28\xb5\x2f\xfd", 4, 5, 1 << 5
	head := make([]byte, windowAt+1)
	n, _ := io.ReadFull(r, head) // The decoder reports a body that is shorter.
	descriptor, window := zstdWindowOf(max(limit, httpZstdWindow))
	if string(head[:flagsAt]) == magic && head[flagsAt]&singleSegment == 0 {
		head[windowAt] = min(head[windowAt], descriptor)
	}
	decoder, err := zstd.NewReader(io.MultiReader(bytes.NewReader(head[:n]), r),
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(uint64(window)))
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

// zstdWindowOf returns the smallest window of at least a size that a header can name, and the byte that names it (RFC 8878, 3.1.1.1.2).
func zstdWindowOf(size int64) (descriptor byte, window int64) {
	for ; ; descriptor++ {
		base := int64(1) << (10 + descriptor>>3)
		if window = base + base/8*int64(descriptor&7); window >= size || descriptor == math.MaxUint8 {
			return descriptor, window
		}
	}
}

// inflate replaces a compressed body by what it stands for, which is admitted and limited
// like any other body. The whole of it has arrived, so a slow client holds no decoder.
func (h *handler) inflate(ctx context.Context, charge *admission.Write, b *body, open inflater) error {
	release, err := h.Account.Parse(ctx, charge.Client, len(b.bytes), 0, true)
	if err != nil {
		return err
	}
	defer release()
	compressed := *b
	defer compressed.drop()
	*b = body{}
	reader, err := open(bytes.NewReader(compressed.bytes), h.MaxBody)
	if err == nil {
		defer reader.Close()
		err = b.fill(reader, -1, h.MaxBody, func(size int64) error {
			if size == int64(cap(b.bytes)) {
				return nil
			}
			return h.Account.Admit(charge, size)
		})
		if !errors.Is(err, errIncomplete) {
			return err
		}
	}
	if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return fmt.Errorf("%w: zstd's header names a window or a content of over %d bytes, so compress without --long or --ultra, and send at most %d bytes in each request",
			errTooLarge, max(h.MaxBody, httpZstdWindow), h.MaxBody)
	}
	return table.Invalidf("the body is damaged, or not compressed as its Content-Encoding says")
}

var writers = map[string]func(io.Writer, table.Schema, interchange.Batches) error{
	ndjsonType: interchange.WriteNDJSON,
	csvType:    interchange.WriteCSV,
	arrowType:  interchange.WriteArrow,
}

// accepted returns the type that the client likes best. If it names none that there is, it
// gets NDJSON and not a 406, since many libraries ask for application/json by habit.
func accepted(header http.Header) string {
	best, bestWeight := ndjsonType, 0.0
	for item := range strings.SplitSeq(strings.Join(header["Accept"], ","), ",") {
		mediaType, parameters, _ := mime.ParseMediaType(item) // a malformed item matches nothing
		weight, err := strconv.ParseFloat(parameters["q"], 64)
		if err != nil {
			weight = 1
		}
		if writers[mediaType] != nil && weight > bestWeight {
			best, bestWeight = mediaType, weight
		}
	}
	return best
}
