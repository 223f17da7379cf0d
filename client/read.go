package client

import (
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
	Version *uint64 // read as of this version
	// AsOf, unless it is zero or Version is set, reads the newest version whose time is at or before it.
	AsOf    time.Time
	After   uint64   // only rows appended in versions above this
	Where   []string // such as "depot.eq.harrowgate"; all must hold
	Columns []string
	Limit   int64 // zero means no limit
	// Newest, if set, gives one of the matching rows for each value of that column, on which Where must have eq or in.
	// The greatest value of the column By wins, a null loses, and the last to land breaks a tie.
	Newest, By string
	// Changes gives every change of a keyed table, and not one row for each key. So does an After above 0.
	Changes bool
	// Partial gives the rows that are left of a Version that has lost some to erasure, in place of the error version_expired.
	Partial bool
	// Generation, if set, is that of the Stream or Table which this read must agree with.
	// After needs it if another table has had the name, so save it with the version.
	Generation string
}

// In returns the filter that holds if a column has any of up to 1,000 values. The filters for
// nulls are "COLUMN.is.null" and "COLUMN.is_not.null". Values are spelt, or refused, as by Append, and bytes are for a binary column.
func In[T any](column string, values ...T) (string, error) {
	values = append([]T{}, values...)
	text, err := json.Marshal(values)
	list := bytes.NewBuffer(text)
	if err == nil {
		err = keepExact(list, 0, values)
	}
	return column + ".in." + list.String(), err
}

func (q Query) values() url.Values {
	v := url.Values{"where": q.Where}
	if q.Version != nil {
		v.Set("version", strconv.FormatUint(*q.Version, 10))
	} else if !q.AsOf.IsZero() {
		v.Set("as_of", q.AsOf.UTC().Format(time.RFC3339Nano))
	}
	if q.Newest != "" {
		v.Set("newest", q.Newest)
	}
	if q.By != "" {
		v.Set("by", q.By)
	}
	if q.Partial {
		v.Set("partial", "true")
	}
	if q.After > 0 || q.Changes {
		v.Set("after", strconv.FormatUint(q.After, 10))
	}
	if len(q.Columns) > 0 {
		v["columns"] = q.Columns
	}
	if q.Limit > 0 {
		v.Set("limit", strconv.FormatInt(q.Limit, 10))
	}
	return v
}

// encode joins the columns with commas that are not escaped, which tells those from the commas in names.
func encode(values url.Values) string {
	before, columns, found := strings.Cut(values.Encode(), "columns=")
	if !found {
		return before
	}
	return before + "columns=" + strings.ReplaceAll(columns, "&columns=", ",")
}

// Stream is the bytes of a read. If the node fails part-way, Read returns an error, never io.EOF.
type Stream struct {
	io.ReadCloser
	Version    uint64 // the version that is being read
	Generation string // see Table
}

// Read opens the rows in the given format. Close the stream when done.
func (c *Client) Read(ctx context.Context, table string, q Query, format Format) (*Stream, error) {
	return c.open(ctx, tablePath(table)+"/rows", q.values(), accept(cmp.Or(format, NDJSON)), &q.Generation)
}

func accept(format Format) http.Header { return http.Header{"Accept": {string(format)}} }

// open insists on a generation unless it is empty, and then sets it. So a stream that is opened
// again never carries on in another table, or with other columns.
func (c *Client) open(ctx context.Context, path string, values url.Values, header http.Header, generation *string) (*Stream, error) {
	r := &request{method: http.MethodGet, path: path + "?" + encode(values), header: header}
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
	return c.HistoryIn(ctx, table, "", after)
}

// HistoryIn is History for one generation of a table. An after above 0 needs that if another table has had the name.
func (c *Client) HistoryIn(ctx context.Context, table, generation string, after uint64) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		generation := generation
		open := func() (*Stream, error) {
			return c.open(ctx, tablePath(table)+"/versions", Query{After: after}.values(), accept(NDJSON), &generation)
		}
		began := false
		for line, err := range resumed(ctx, open, func(line []byte) ([]byte, bool) { return line, true }) {
			var v Version
			if err == nil {
				err = json.Unmarshal(line, &v)
			}
			if err == nil && began && v.Version != after+1 {
				err = fmt.Errorf("the versions from %d to %d have been trimmed from the history meanwhile", after+1, v.Version-1)
			}
			if !yield(v, err) || err != nil {
				return
			}
			after, began = v.Version, true
		}
	}
}
