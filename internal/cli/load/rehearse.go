package load

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/table"
)

// rehearse looks for what would stop the load before its table is created, since that table's types would bind the next try.
// Dropping it afterwards is not safe: another writer may have found it. Text has been read already, to infer its types.
func (l *Loader) rehearse(ctx context.Context, t client.Table, paths []string, open func(string) (*input, error)) error {
	for _, path := range paths {
		in, err := open(path)
		if err != nil {
			return err
		}
		if err = l.checkFits(in, t); err == nil && in.parquet != nil {
			err = l.rehearseParquet(ctx, in, t)
		}
		if path != Stdin {
			err = errors.Join(err, in.close())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", in.name, err)
		}
	}
	return nil
}

// rehearseParquet makes every batch, with a reader of its own, and judges each as a node would.
func (l *Loader) rehearseParquet(ctx context.Context, original *input, t client.Table) error {
	in, err := openParquet(original.parquet.reader.source.file, original.parquet.size)
	if err != nil {
		return err
	}
	var schema table.Schema
	for i, c := range t.Columns {
		kind, err := table.ParseType(c.Type)
		if schema = append(schema, table.Column{ID: table.FieldID(i + 1), Name: c.Name, Type: kind}); err != nil {
			return fmt.Errorf("column %q: %w", c.Name, err)
		}
	}
	in.parquet.exact = l.exactIn(t)
	in.parquet.start(t, original.partitions)
	defer in.parquet.stop()
	for err == nil {
		var b batch
		if b, err = in.next(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			if _, err = interchange.FromArrow(schema, b.body, maxRecord); err != nil {
				return in.locate(err, b)
			}
		}
		err = errors.Join(err, ctx.Err())
		if err == nil {
			_, err = in.prepare(b, nil)
		}
	}
	return err
}
