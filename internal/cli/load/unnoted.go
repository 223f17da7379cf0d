package load

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

// An earlier release kept no notes. All that its load has left is its producer's name, which is a hash of the first row's bytes.
// That can't be searched by value, but a program that saves CSV has only a few ways to quote a row, and each can be asked for.

// checkNotRequoted refuses an input whose first row has landed under its name with other quotes.
func (w *watch) checkNotRequoted(ctx context.Context) error {
	if w.in.format != client.CSV || w.start.stored != nil {
		return nil
	}
	for _, row := range requoted(w.in.firstRow) {
		other := w.names.nameOf(w.in, row)
		if landed, err := w.Client.SeriesHasBegun(ctx, w.Table, other); err != nil {
			return err
		} else if !landed || w.names.paths[other] != nil { // Whoever names two files in one command means both.
			continue
		}
		if own, err := w.Client.SeriesHasBegun(ctx, w.Table, w.now.Producer); own || err != nil {
			return err
		}
		return errors.New("an input of this name was loaded before, whose first row had the same values in other quotes. " + asAdvice)
	}
	return nil
}

// requoted returns the other spellings of a row: with quotes where they are needed, around all but numbers, and everywhere.
func requoted(row []byte) (others [][]byte) {
	fields, err := interchange.NewCSVReader(row).Next()
	if err != nil {
		return nil
	}
	for _, needless := range []func(value []byte) bool{
		func([]byte) bool { return false },
		func(value []byte) bool {
			_, err := strconv.ParseFloat(string(value), 64)
			return err != nil && len(value) > 0
		},
		func([]byte) bool { return true },
	} {
		var spelt [][]byte
		for _, f := range fields {
			value := f.Value
			if bytes.ContainsAny(value, ",\"\r\n") || needless(value) {
				value = slices.Concat([]byte(`"`), bytes.ReplaceAll(value, []byte(`"`), []byte(`""`)), []byte(`"`))
			}
			spelt = append(spelt, value)
		}
		if other := bytes.Join(spelt, []byte(",")); !bytes.Equal(other, row) {
			others = append(others, other)
		}
	}
	return slices.CompactFunc(others, bytes.Equal)
}
