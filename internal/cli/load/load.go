// Package load sends CSV, JSON and Parquet files to a table, so that every row lands
// once however often the loading is killed and started again.
//
// An input is cut into batches at places that depend only on its
// contents, and batch N goes out as sequence N of a series named after the input. A second
// run sends the same writes under the same names, and the cluster knows which it has.
// That needs no state on this machine. The cluster also keeps notes for it, which show when a path has other contents than before.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/turntable-db/turntable/client"
)

// Stdin is the path that stands for standard input.
const Stdin = "-"

// Loader loads files into one table.
// The switches that are off by default are explained at their flags, in cmd/turntable/load.go.
type Loader struct {
	Client *client.Client
	Table  string
	// As sets a load apart from earlier ones of the same files, so that their rows land again.
	As    string
	Stdin io.Reader
	// PartitionColumns turns directories named COLUMN=VALUE into columns of the files below them.
	PartitionColumns bool
	Dialect          Dialect
	// Divert keeps the bad rows of CSV and NDJSON as rejects, and goes on.
	Divert bool
	// AllowRounding lets a column's type change a value, as a write over HTTP does.
	AllowRounding bool
	// LastLineIsWhole takes a pipe's last line even if it has no line end.
	LastLineIsWhole bool
	// New and SameFile answer whether an input that resembles an earlier one has new rows, or is that one again.
	New, SameFile bool

	Inferring func(file string)  // called before an input is read for a new table's columns
	Created   func(client.Table) // called if the table had to be created
	Progress  func(Progress)     // called after each batch
}

// Progress is how far one input has got.
type Progress struct {
	File       string   `json:"file"`
	Rows       int64    `json:"rows"`                  // that this run added
	Repeated   int64    `json:"repeated"`              // that an earlier run had added, and may have been deleted since
	Rejected   int64    `json:"rejected,omitempty"`    // bad rows that this run or an earlier one has diverted
	Resent     bool     `json:"-"`                     // part of it had landed before, even if its version has expired and so counts no rows
	Version    uint64   `json:"version"`               // in which the last of them landed
	NaNs       int64    `json:"nans,omitempty"`        // among the values that this run added, which became nulls
	LeftOut    []string `json:"left_out,omitempty"`    // the members of a GeoJSON collection that are in no feature
	Skipped    int64    `json:"skipped,omitempty"`     // first rows, which SameFile took for those of an earlier load
	PassedOver string   `json:"passed_over,omitempty"` // the lines of CSV that are no rows, in words
	Fraction   float64  `json:"-"`                     // of the input; negative if its size is unknown
	Done       bool     `json:"-"`
}

// Load sends the inputs one after another. If there is no such table, it is created with
// the columns that they suggest.
func (l *Loader) Load(ctx context.Context, paths []string) error {
	open := l.opener(ctx)
	t, err := l.Client.Columns(ctx, l.Table)
	if client.Code(err) == "table_not_found" {
		if err = l.create(ctx, paths, open); err == nil {
			t, err = l.Client.Columns(ctx, l.Table)
		}
	}
	l.Dialect.table = t
	r := run{Loader: l, open: open, table: t, notes: &notes{client: l.Client, table: l.Table}, exact: l.exactIn(t), newest: t.Version}
	if err == nil && t.Rescue == "" && slices.Contains(t.Columns, rescueColumn) {
		err = l.startRescuing(ctx)
	}
	if err != nil {
		return err
	}
	r.names = producers{as: l.As, paths: map[string][]string{}}
	for _, path := range paths {
		in, err := open(path)
		if err != nil {
			return err
		}
		if err = cmp.Or(l.checkFits(in, t), in.fillPartitions(t)); err == nil {
			err = r.send(ctx, in, nil)
		}
		if err := errors.Join(err, in.close()); err != nil {
			return fmt.Errorf("%s: %w", in.name, err)
		}
	}
	return nil
}

// checkFits makes the checks that need none of an input's rows.
func (l *Loader) checkFits(in *input, t client.Table) error {
	if in.parquet != nil && l.Divert {
		return errors.New("--bad-rows divert is for CSV and NDJSON: a row of Parquet has no bytes of its own to keep")
	}
	// Otherwise a node refuses the header, and names the column.
	if takesAnyName := l.Divert || t.Rescue != ""; takesAnyName && in.csv != nil {
		if err := in.csv.checkNamesAColumn(t); err != nil {
			return err
		}
	}
	return cmp.Or(in.checkTypes(t), l.exactIn(t).checkPartitions(in))
}

// opener returns the same input each time for standard input, which can be opened only once
// for both inferring and sending.
func (l *Loader) opener(ctx context.Context) func(path string) (*input, error) {
	var stdin *input
	l.Dialect.table, l.Dialect.diverts, l.Dialect.takesPartitions = client.Table{}, l.Divert, l.PartitionColumns
	return func(path string) (in *input, err error) {
		if path != Stdin {
			return openFile(path, l.Dialect)
		}
		if stdin == nil {
			stdin, err = l.openStdin(ctx)
		}
		return stdin, err
	}
}

// Infer returns the columns that Load would give a new table. It needs no Client.
func (l *Loader) Infer(ctx context.Context, paths []string) ([]client.Column, error) {
	return l.infer(ctx, paths, l.opener(ctx))
}

// infer reads the whole of each file, since a wrong type is hard to change later, and the
// first batch of standard input.
func (l *Loader) infer(ctx context.Context, paths []string, open func(string) (*input, error)) ([]client.Column, error) {
	guess := inference{diverts: l.Divert}
	for _, path := range paths {
		in, err := open(path)
		if err != nil {
			return nil, err
		}
		l.Inferring(in.name)
		if path == Stdin {
			err = guess.addFirst(in)
		} else {
			err = errors.Join(guess.addAll(ctx, in), guess.addPartitions(in), in.close())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", in.name, err)
		}
	}
	if len(guess.result()) == 0 {
		return nil, errors.New("there are no rows from which to infer the new table's columns")
	}
	return guess.result(), cmp.Or(guess.checkMarkers(), guess.settle())
}

func (l *Loader) create(ctx context.Context, paths []string, open func(string) (*input, error)) error {
	columns, err := l.infer(ctx, paths, open)
	if err != nil {
		return err
	}
	if err := l.rehearse(ctx, client.Table{Name: l.Table, Columns: columns}, paths, open); err != nil {
		return err
	}
	created, err := l.Client.CreateInferred(ctx, l.Table, columns)
	if err == nil {
		l.Created(created)
	} else if client.Code(err) == "forbidden" {
		err = fmt.Errorf("there is no table %s, and this token cannot create it: %w", l.Table, err)
	}
	return err
}

// startRescuing finishes a new table. It is apart from create, since a load may be killed between the two.
// A table that has had any version is left as its owner wants it.
func (l *Loader) startRescuing(ctx context.Context) error {
	t, err := l.Client.Table(ctx, l.Table)
	if err == nil && t.Version == 0 {
		_, err = l.Client.SetRescue(ctx, t, rescueColumn.Name)
	}
	switch client.Code(err) {
	case "forbidden", "table_altered": // This token did not create it, or another load has come first.
		return nil
	}
	return err
}
