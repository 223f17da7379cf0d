// Package load sends CSV, JSON and Parquet files to a table, so that every row lands
// once however often the loading is killed and started again.
//
// It keeps no state. An input is cut into batches at places that depend only on its
// contents, and batch N goes out as sequence N of a series named after the input. A second
// run sends the same writes under the same names, and the cluster knows which it has.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/client"
)

// Stdin is the path that stands for standard input.
const Stdin = "-"

// Loader loads files into one table.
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

	Inferring func(file string)  // called before an input is read for a new table's columns
	Created   func(client.Table) // called if the table had to be created
	Progress  func(Progress)     // called after each batch
}

// Progress is how far one input has got.
type Progress struct {
	File     string   `json:"file"`
	Rows     int64    `json:"rows"`               // that this run added
	Repeated int64    `json:"repeated"`           // that an earlier run had added, and may have been deleted since
	Rejected int64    `json:"rejected,omitempty"` // bad rows that this run or an earlier one has diverted
	Resent   bool     `json:"-"`                  // part of it had landed before, even if its version has expired and so counts no rows
	Version  uint64   `json:"version"`            // in which the last of them landed
	NaNs     int64    `json:"nans,omitempty"`     // among the values that this run added, which became nulls
	LeftOut  []string `json:"left_out,omitempty"` // the members of a GeoJSON collection that are in no feature
	Fraction float64  `json:"-"`                  // of the input; negative if its size is unknown
	Done     bool     `json:"-"`
}

// Load sends the inputs one after another. If there is no such table, it is created with
// the columns that they suggest.
func (l *Loader) Load(ctx context.Context, paths []string) error {
	open := l.opener()
	t, err := l.Client.Columns(ctx, l.Table)
	if client.Code(err) == "table_not_found" {
		t, err = l.create(ctx, paths, open)
	}
	if err == nil && t.Rescue == "" && slices.Contains(t.Columns, rescueColumn) {
		err = l.startRescuing(ctx)
	}
	if err != nil {
		return err
	}
	names := producers{as: l.As, paths: map[string][]string{}}
	for _, path := range paths {
		in, err := open(path)
		if err != nil {
			return err
		}
		if err = cmp.Or(in.checkTypes(t), in.fillPartitions(t)); err == nil {
			err = l.send(ctx, in, t, names)
		}
		if err := errors.Join(err, in.close()); err != nil {
			return fmt.Errorf("%s: %w", in.name, err)
		}
	}
	return nil
}

// opener returns the same input each time for standard input, which can be opened only once
// for both inferring and sending.
func (l *Loader) opener() func(path string) (*input, error) {
	var stdin *input
	return func(path string) (in *input, err error) {
		if path != Stdin {
			if in, err = openFile(path, l.Dialect); err == nil && l.PartitionColumns {
				in.partitions = partitionsOf(in.location)
			}
			return in, err
		}
		if stdin == nil {
			stdin, err = openStream("standard input", l.Stdin, l.Dialect)
		}
		return stdin, err
	}
}

// Infer returns the columns that Load would give a new table. It needs no Client.
func (l *Loader) Infer(ctx context.Context, paths []string) ([]client.Column, error) {
	return l.infer(ctx, paths, l.opener())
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
			in.guess, err = &guess, guess.addFirst(in)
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

func (l *Loader) create(ctx context.Context, paths []string, open func(string) (*input, error)) (none client.Table, _ error) {
	columns, err := l.infer(ctx, paths, open)
	if err != nil {
		return none, err
	}
	created, err := l.Client.CreateTable(ctx, l.Table, columns)
	if err == nil {
		l.Created(created)
	} else if client.Code(err) == "forbidden" {
		err = fmt.Errorf("there is no table %s, and this token cannot create it: %w", l.Table, err)
	}
	return created, err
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

// send writes one batch at a time, so the rows land in the input's order, and all that
// follows a bad row is unsent when the row is corrected.
func (l *Loader) send(ctx context.Context, in *input, t client.Table, names producers) error {
	if in.parquet != nil {
		if l.Divert {
			return errors.New("--bad-rows divert is for CSV and NDJSON: a row of Parquet has no bytes of its own to keep")
		}
		in.parquet.start(t, in.partitions)
		defer in.parquet.stop()
	}
	progress, producer := Progress{File: in.name}, ""
	for sequence := uint64(1); ; sequence++ {
		b, err := in.next()
		if errors.Is(err, io.EOF) && sequence == 1 {
			err = cmp.Or(in.checkHeader(t), err)
		}
		if errors.Is(err, io.EOF) {
			if in.geoJSON != nil {
				progress.LeftOut = in.geoJSON.leftOut
			}
			progress.Fraction, progress.Done = 1, true
			l.Progress(progress)
			return nil
		}
		if err != nil {
			return err
		}
		if sequence == 1 {
			producer = names.of(in)
		} else if err := in.guess.checkDigits(in, b); err != nil {
			return err
		}
		receipt, err := l.Client.Write(ctx, l.Table, client.Write{
			Body: b.body, Format: in.format, Series: producer, Sequence: sequence, Divert: l.Divert,
		})
		if err != nil {
			return explain(err, in, b)
		}
		if receipt.Duplicate {
			progress.Repeated += receipt.Rows
			progress.Resent = true
		} else {
			progress.Rows += receipt.Rows
			progress.NaNs += b.nans
		}
		progress.Rejected += receipt.Rejected
		progress.Version, progress.Fraction = receipt.Version, in.fraction()
		l.Progress(progress)
	}
}

func explain(err error, in *input, b batch) error {
	switch client.Code(err) {
	case "key_reused":
		var orTable string
		if in.parquet != nil {
			orTable = ", or a column's type has changed since"
		}
		return fmt.Errorf("it starts like an input of this name that was loaded before, but differs somewhere from %s %d on%s. "+
			"Nothing from there on was loaded now. If it is new data, load all of it with --as NAME", in.unit, b.linesBefore+1, orTable)
	case "invalid_request":
		if b.linesBefore > 0 {
			return fmt.Errorf("%w\nRows before %s %d are loaded. Correct this one and run the same command again",
				in.locate(err, b), in.unit, b.linesBefore+in.headerLines+1)
		}
		return in.locate(err, b)
	}
	return fmt.Errorf("%w\nRun the same command again to carry on: no row will land twice", err)
}

var linePattern = regexp.MustCompile(`^(?:line|row) (\d+)`)

// locate turns the line of a batch, at the start of an error, into the line of the input.
func (in *input) locate(err error, b batch) error {
	match := linePattern.FindStringSubmatch(err.Error())
	if match == nil {
		return err
	}
	line, _ := strconv.Atoi(match[1])
	return fmt.Errorf("%s %d%s", in.unit, b.linesBefore+line, err.Error()[len(match[0]):])
}
