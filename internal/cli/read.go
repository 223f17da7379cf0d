package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/table"
)

// ReadOptions is the flags of `turntable read`.
type ReadOptions struct {
	Query  client.Query
	Format string // table, ndjson, csv or arrow; if empty, table on a terminal and ndjson elsewhere
	Follow bool
}

// Read prints rows.
func (s *Session) Read(ctx context.Context, name string, o ReadOptions) error {
	q := o.Query
	if len(q.Where) > 0 {
		t, err := s.columnsOf(ctx, name)
		if err != nil {
			return err
		}
		if q.Version != nil || !q.AsOf.IsZero() {
			t.Columns = withEarlierNames(&t)
		}
		q.Where, err = apiFilters(t.Columns, q.Where)
		if err != nil {
			return err
		}
	}
	if o.Format == "" {
		if o.Format = "ndjson"; isTerminal(s.Out) && !s.JSON {
			o.Format = "table"
		}
	}
	rows := s.Client.Rows
	if o.Follow {
		rows = s.Client.Follow
	}
	var err error
	switch raw, isRaw := map[string]client.Format{"csv": client.CSV, "arrow": client.Arrow}[o.Format]; {
	case o.Format == "table":
		err = s.printAligned(ctx, name, q, rows, o.Follow)
	case o.Format == "ndjson":
		err = printLines(s.Out, rows(ctx, name, q), o.Follow)
	case !isRaw:
		err = fmt.Errorf("unknown format %q: use table, ndjson, csv or arrow", o.Format)
	case o.Follow:
		err = errors.New("--follow needs --format table or ndjson")
	default:
		err = s.copyRaw(ctx, name, q, raw)
	}
	if o.Follow && ctx.Err() != nil {
		return nil // Ctrl-C is how following ends
	}
	return err
}

// columnsOf also serves a token for some of a table's rows, which is refused the description because that counts all of them.
func (s *Session) columnsOf(ctx context.Context, name string) (client.Table, error) {
	t, err := s.Client.Table(ctx, name)
	if client.Code(err) == "forbidden" {
		if shape, err := s.Client.Columns(ctx, name); err == nil {
			return shape, nil
		}
	}
	return t, err
}

type rowLines = iter.Seq2[json.RawMessage, error]

func printLines(out io.Writer, rows rowLines, live bool) error {
	w := bufio.NewWriter(out)
	for row, err := range rows {
		if err == nil {
			_, err = w.Write(append(row, '\n'))
		}
		if err == nil && live {
			err = w.Flush()
		}
		if err != nil {
			return errors.Join(err, w.Flush())
		}
	}
	return w.Flush()
}

func (s *Session) printAligned(
	ctx context.Context, name string, q client.Query, rows func(context.Context, string, client.Query) rowLines, live bool,
) error {
	names, hasRemovals := q.Columns, q.After > 0 || q.Changes || live
	if len(names) == 0 || hasRemovals {
		t, err := s.columnsOf(ctx, name)
		if err != nil {
			return err
		}
		hasRemovals = hasRemovals && len(t.Key) > 0
		if len(names) == 0 {
			for _, c := range t.Columns {
				names = append(names, c.Name)
			}
		}
	}
	g := newGrid(s.Out, names...)
	first := true
	for row, err := range rows(ctx, name, q) {
		if err == nil && first {
			// An earlier version has the columns that the table had then.
			names, first = fieldNames(row), false
			if hasRemovals && !slices.Contains(names, table.DeletedColumn) { // Only removals have that field.
				names = append(names, table.DeletedColumn)
			}
			g = newGrid(s.Out, names...)
		}
		if err == nil {
			err = addRow(g, names, row)
		}
		if err == nil && live {
			err = g.flush()
		}
		if err != nil {
			return err
		}
	}
	return g.flush()
}

// fieldNames returns the names in a row, in order. addRow reports a row that is not a JSON object.
func fieldNames(row json.RawMessage) (names []string) {
	decoder := json.NewDecoder(bytes.NewReader(row))
	_, _ = decoder.Token()
	for {
		token, _ := decoder.Token()
		name, isName := token.(string)
		if !isName || decoder.Decode(new(json.RawMessage)) != nil {
			return names
		}
		names = append(names, name)
	}
}

func addRow(g *grid, names []string, row json.RawMessage) error {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(row, &values); err != nil {
		return err
	}
	cells := make([]string, len(names))
	for i, name := range names {
		// Decoding a string replaces the default; a null keeps it.
		if cells[i] = "NULL"; values[name] != nil && json.Unmarshal(values[name], &cells[i]) != nil {
			cells[i] = string(values[name])
		}
	}
	return g.add(cells...)
}

func (s *Session) copyRaw(ctx context.Context, name string, q client.Query, format client.Format) error {
	if format == client.Arrow && isTerminal(s.Out) {
		return errors.New("--format arrow is binary: send it to a file or a pipe")
	}
	stream, err := s.Client.Read(ctx, name, q, format)
	if err != nil {
		return err
	}
	defer stream.Close()
	if _, err := io.Copy(s.Out, stream); err != nil {
		return fmt.Errorf("the output is incomplete: %w. Read the same rows again with --version %d --generation %s", err, stream.Version, stream.Generation)
	}
	return nil
}
