package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Query picks rows. The zero Query picks all of the newest version.
type Query struct {
	Version *uint64  // read as of this version
	After   uint64   // only rows appended in versions above this
	Where   []string // such as "depot.eq.harrowgate"; all must hold
	Columns []string
	Limit   int64 // zero means no limit
	// Generation, if set, is that of the Stream or Table which this read must agree with.
	Generation string
}

// In returns the filter that holds if a column has any of up to 1,000 values. The filters for
// nulls are "COLUMN.is.null" and "COLUMN.is_not.null".
func In[T any](column string, values ...T) (string, error) {
	list, err := json.Marshal(append([]T{}, values...))
	return column + ".in." + string(list), err
}

func (q Query) values() url.Values {
	v := url.Values{"where": q.Where}
	if q.Version != nil {
		v.Set("version", strconv.FormatUint(*q.Version, 10))
	}
	if q.After > 0 {
		v.Set("after", strconv.FormatUint(q.After, 10))
	}
	if len(q.Columns) > 0 {
		v.Set("columns", strings.Join(q.Columns, ","))
	}
	if q.Limit > 0 {
		v.Set("limit", strconv.FormatInt(q.Limit, 10))
	}
	return v
}

// Stream is the bytes of a read. If the node fails part-way, Read returns an error, never io.EOF.
type Stream struct {
	io.ReadCloser
	Version    uint64 // the version that is being read
	Generation string // see Table
}

// Read opens the rows in the given format. Close the stream when done.
func (c *Client) Read(ctx context.Context, table string, q Query, format Format) (*Stream, error) {
	return c.open(ctx, tablePath(table)+"/rows", q.values(), cmp.Or(format, NDJSON), &q.Generation)
}

// open insists on a generation unless it is empty, and then sets it. So a stream that is opened
// again never carries on in another table, or with other columns.
func (c *Client) open(ctx context.Context, path string, values url.Values, format Format, generation *string) (*Stream, error) {
	r := &request{method: http.MethodGet, path: path + "?" + values.Encode(), header: http.Header{"Accept": {string(format)}}}
	if *generation != "" {
		r.header.Set(generationHeader, *generation)
	}
	if err := c.do(ctx, r); err != nil {
		return nil, err
	}
	*generation = r.stream.header.Get(generationHeader)
	version, err := strconv.ParseUint(r.stream.header.Get("Turntable-Version"), 10, 64)
	if err != nil {
		return nil, errors.Join(errors.New("the answer names no version: is this a Turntable node?"), r.stream.Close())
	}
	return &Stream{ReadCloser: r.stream, Version: version, Generation: *generation}, nil
}

// Rows yields one version's rows as JSON objects. If a node fails part-way it carries on
// from another, with no row missed or repeated.
func (c *Client) Rows(ctx context.Context, table string, q Query) iter.Seq2[json.RawMessage, error] {
	var yielded int64
	return c.lines(ctx, func() (*Stream, int64, error) {
		stream, err := c.Read(ctx, table, q, NDJSON)
		if err == nil {
			q.Version, q.Generation = &stream.Version, stream.Generation
		}
		return stream, yielded, err
	}, func([]byte) bool {
		yielded++
		return true
	})
}

// markPrefix starts the line by which a followed stream says that a version is complete.
var markPrefix = []byte(`{"_turntable_mark":`)

// Follow yields the rows above q.After, and then new ones as they land, until q.Limit or
// the end of ctx. If a node fails it carries on from another, with no row missed or repeated.
// It ends with an error once the table is dropped or renamed, or a column is renamed, widened or dropped.
func (c *Client) Follow(ctx context.Context, table string, q Query) iter.Seq2[json.RawMessage, error] {
	var sinceMark int64
	return c.lines(ctx, func() (*Stream, int64, error) {
		values := q.values()
		values.Set("follow", "true")
		values.Set("marks", "true")
		stream, err := c.open(ctx, tablePath(table)+"/rows", values, NDJSON, &q.Generation)
		return stream, sinceMark, err
	}, func(line []byte) bool {
		digits, isMark := bytes.CutPrefix(line, markPrefix)
		version, err := strconv.ParseUint(string(bytes.TrimSuffix(digits, []byte("}"))), 10, 64)
		if !isMark || err != nil {
			sinceMark++
			return true
		}
		if q.Limit == 0 || q.Limit > sinceMark {
			q.After, q.Limit, sinceMark = max(q.After, version), max(q.Limit-sinceMark, 0), 0
		}
		return false
	})
}

// Version is one entry of a table's history.
type Version struct {
	Version uint64    `json:"version"`
	Parent  uint64    `json:"parent"`
	Kind    string    `json:"kind"`
	Time    time.Time `json:"time"`
	Ticket  string    `json:"ticket"`
	Node    string    `json:"node"`
	By      string    `json:"by,omitempty"` // the name of the token that asked for it, unless it is an append
	Writes  []Landed  `json:"writes"`
	Column  *Column   `json:"column,omitempty"` // as an added, renamed or widened one is now
	Was     *Column   `json:"was,omitempty"`    // as a renamed, widened or dropped one was
	Steps   []Step    `json:"steps,omitempty"`  // if Kind is edit_table
	Name    string    `json:"name,omitempty"`   // of a table that was renamed or brought back
	OldName string    `json:"old_name,omitempty"`
	Removed int64     `json:"removed,omitempty"` // rows, if Kind is delete, expire or update
	Key     string    `json:"key,omitempty"`     // if Kind is delete
	// OlderThan is the time before which an expiry removed rows.
	OlderThan time.Time `json:"older_than,omitzero"`
}

// Step is what an engine's statement did to one column.
type Step struct {
	Kind   string  `json:"kind"`
	Column *Column `json:"column,omitempty"`
	Was    *Column `json:"was,omitempty"`
}

// Landed is one write in a version.
type Landed struct {
	Key  string `json:"key"`
	Rows int64  `json:"rows"`
}

// History yields a table's versions above after, oldest first.
func (c *Client) History(ctx context.Context, table string, after uint64) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		var generation string
		open := func() (*Stream, int64, error) {
			stream, err := c.open(ctx, tablePath(table)+"/versions", Query{After: after}.values(), NDJSON, &generation)
			return stream, 0, err
		}
		for line, err := range c.lines(ctx, open, func([]byte) bool { return true }) {
			var v Version
			if err == nil {
				err = json.Unmarshal(line, &v)
			}
			if !yield(v, err) || err != nil {
				return
			}
			after = v.Version
		}
	}
}

// maxBreaks is how often in a row a stream may break without bringing anything new.
const maxBreaks = 8

// lines yields a stream's lines, and opens it again when it breaks. Rows come in the same
// order on every node, so open can say how many to skip as yielded already. keep sees every
// new line, and says whether to yield it. The result can be ranged over once.
func (c *Client) lines(
	ctx context.Context, open func() (s *Stream, skip int64, err error), keep func(line []byte) bool,
) iter.Seq2[json.RawMessage, error] {
	return func(yield func(json.RawMessage, error) bool) {
		breaks := 0
		for {
			stream, skip, err := open()
			if err != nil {
				yield(nil, err)
				return
			}
			err = eachLine(stream, func(line []byte) bool {
				if skip > 0 {
					skip--
					return true
				}
				breaks = 0
				return !keep(line) || yield(line, nil)
			})
			if err == nil {
				return
			}
			if breaks++; breaks > maxBreaks || ctx.Err() != nil {
				yield(nil, fmt.Errorf("the read broke off: %w", cmp.Or(ctx.Err(), err)))
				return
			}
		}
	}
}

// eachLine calls f with each whole line until it returns false, and closes the stream.
func eachLine(stream io.ReadCloser, f func(line []byte) bool) error {
	defer stream.Close()
	for reader := bufio.NewReaderSize(stream, 64<<10); ; {
		line, err := reader.ReadBytes('\n')
		switch {
		case errors.Is(err, io.EOF) && len(line) == 0:
			return nil
		case err != nil:
			return err
		case !f(line[:len(line)-1]):
			return nil
		}
	}
}
