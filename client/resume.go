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
	"strconv"
)

// Rows yields one version's rows as JSON objects. If a node fails part-way it carries on from another, with
// no row missed or repeated. It ends with an error if rows that it has yet to yield have been erased by then, unless q.Partial is set.
func (c *Client) Rows(ctx context.Context, table string, q Query) iter.Seq2[json.RawMessage, error] {
	return c.rows(ctx, table, &progress{Query: q})
}

// progress is the Query for what is left of a read.
type progress struct {
	Query
	begun   bool  // Version and Generation are those of the first answer
	nextRow int64 // the id after the last row's; negative if that row came without one
	full    bool  // the limit is reached
	pinned  pinnedColumns
}

func (p *progress) count(rows int64) {
	if p.Limit > 0 {
		p.Limit -= rows
		p.full = p.Limit == 0
	}
}

// rows resumes by the id of the last row. A count of rows would not do, since some of those may have been removed since.
func (c *Client) rows(ctx context.Context, table string, p *progress) iter.Seq2[json.RawMessage, error] {
	return resumed(ctx, func() (*Stream, error) {
		values, header := p.values(), accept(NDJSON)
		header.Set("Turntable-Row-Ids", "true")
		if p.nextRow < 0 {
			return nil, errors.New("the read broke off, and can't be resumed because its rows came without ids; a token with where gets none, and proxies must let the header Turntable-Row-Ids through")
		} else if p.begun {
			values.Set("from_row", strconv.FormatInt(p.nextRow, 10))
		}
		stream, err := c.open(ctx, tablePath(table)+"/rows", values, header, &p.Generation)
		if err == nil {
			p.Version, p.begun = &stream.Version, true
		}
		return stream, err
	}, func(line []byte) (row []byte, more bool) {
		row, p.nextRow = cutRowID(line)
		p.count(1)
		return row, !p.full
	})
}

// cutRowID takes the last field out of a row, and returns the id after the one in it, or -1.
func cutRowID(line []byte) (row []byte, next int64) {
	row = bytes.TrimRight(line, "0123456789}")
	id, err := strconv.ParseInt(string(bytes.TrimSuffix(line[len(row):], []byte("}"))), 10, 64)
	row, found := bytes.CutSuffix(row, []byte(`,"_turntable_row":`))
	if err != nil || !found {
		return line, -1
	}
	return append(row, '}'), id + 1
}

// Follow yields the rows above q.After, and then new ones as they land, until q.Limit or
// the end of ctx. If a node fails it carries on from another, with no row missed or repeated.
// It ends with an error once the table is dropped or renamed, or a column is renamed, widened or dropped,
// and with the code version_expired if rows have expired or been erased before it could yield them.
// An After of 0 starts with the rows that are there, unless both q.Changes and q.Generation are set.
// Then it yields every row that was ever appended.
func (c *Client) Follow(ctx context.Context, table string, q Query) iter.Seq2[json.RawMessage, error] {
	return func(yield func(json.RawMessage, error) bool) {
		p := &progress{Query: q}
		// A node takes After only from a follower that resumes if it is 0, or if another table has had the name.
		err := c.beginFollowing(ctx, table, p)
		if fromZero := err == nil && q.After == 0 && q.Changes; q.Generation != "" && (fromZero || Code(err) == "table_altered") {
			c.appends(ctx, table, p)(yield)
			return
		} else if err != nil {
			yield(nil, err)
			return
		}
		for row, err := range c.rows(ctx, table, p) {
			if err == nil {
				row = p.pinned.keep(row)
			}
			if !yield(row, err) || err != nil {
				return
			}
		}
		if !p.full {
			p.After, p.Version = max(p.After, *p.Version), nil
			c.appends(ctx, table, p)(yield)
		}
	}
}

// beginFollowing has a node check that no row above p.After has expired, which a plain read would not mention.
func (c *Client) beginFollowing(ctx context.Context, table string, p *progress) error {
	if p.Version != nil || !p.AsOf.IsZero() {
		return errors.New("a read cannot both follow a table and be fixed at a version")
	}
	if p.Newest != "" {
		return errors.New("a read cannot both follow a table and pick its newest rows")
	}
	if p.After == 0 {
		return nil
	}
	values := p.values()
	values.Set("follow", "true")
	values.Set("limit", "0")
	var generation string // left out, or the node would take this for a follower that resumes
	stream, err := c.open(ctx, tablePath(table)+"/rows", values, accept(NDJSON), &generation)
	if err != nil {
		return err
	}
	p.Version, p.Generation, p.begun = &stream.Version, cmp.Or(p.Generation, generation), true
	return stream.Close()
}

// markPrefix starts the line by which a followed stream says that a version is complete.
var markPrefix = []byte(`{"_turntable_mark":`)

// appends yields every row that is appended after p.After. A node sends all of those, deleted or not, or
// refuses. So a mark and the number of rows since are a position that no removal can shift.
func (c *Client) appends(ctx context.Context, table string, p *progress) iter.Seq2[json.RawMessage, error] {
	var yielded, received int64 // since the mark
	return resumed(ctx, func() (*Stream, error) {
		values := p.values()
		values.Set("after", strconv.FormatUint(p.After, 10))
		values.Set("follow", "true")
		values.Set("marks", "true")
		header := accept(NDJSON)
		header.Set("Turntable-Early-Marks", "true")
		received, p.pinned.agree = 0, false
		return c.open(ctx, tablePath(table)+"/rows", values, header, &p.Generation)
	}, func(line []byte) (row []byte, more bool) {
		digits, isMark := bytes.CutPrefix(line, markPrefix)
		if version, err := strconv.ParseUint(string(bytes.TrimSuffix(digits, []byte("}"))), 10, 64); isMark && err == nil {
			p.count(received)
			p.After, yielded, received = max(p.After, version), max(yielded-received, 0), 0
			return nil, !p.full
		}
		if received++; received <= yielded {
			return nil, true
		}
		yielded++
		return p.pinned.keep(line), yielded != p.Limit
	})
}

// maxBreaks is how often in a row a stream may break without bringing anything new.
const maxBreaks = 8

// resumed yields what keep makes of each line of a stream, unless that is nil, for as long as keep wants more.
// It calls open again when the stream breaks. The result can be ranged over once.
func resumed(ctx context.Context, open func() (*Stream, error), keep func(line []byte) (kept []byte, more bool)) iter.Seq2[json.RawMessage, error] {
	return func(yield func(json.RawMessage, error) bool) {
		breaks := 0
		for {
			stream, err := open()
			if err != nil {
				yield(nil, err)
				return
			}
			err = eachLine(stream, func(line []byte) bool {
				kept, more := keep(line)
				if kept != nil || bytes.HasPrefix(line, markPrefix) {
					breaks = 0
				}
				return (kept == nil || yield(kept, nil)) && more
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
