package load

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

// The release 08d015a kept no notes. All that its load has left is its producer's name, which is a hash of the first row's bytes.
// So in a table that it has loaded into, any unknown file may be one of those, edited.

// settledKey is the note which says that a table has no such loads, or that the user has been asked about them.
const settledKey = "unnoted loads settled"

// checkUnnoted asks once for each such table.
func (w *watch) checkUnnoted(ctx context.Context) error {
	if len(w.table.Inferred) > 0 {
		return nil // A later release has created it.
	}
	isNew := w.New || w.As != ""
	var settled visit
	if w.in.location != "" && (w.notes.get(ctx, settledKey, &settled) == nil || settled.Damaged) {
		if !isNew {
			if own, err := w.Client.SeriesHasBegun(ctx, w.Table, w.now.Producer); own || err != nil {
				return err // The cluster compares it with what has landed.
			}
			if found, err := w.hasUnnotedLoads(ctx); client.Code(err) == "forbidden" {
				return w.checkNotRequoted(ctx)
			} else if err != nil {
				return err
			} else if found && w.notes.get(ctx, settledKey, &settled) == nil { // It may be a load that has just begun.
				return errors.New("an earlier release has loaded into this table and kept no note of the files, so this may be one of them, edited. " +
					"Nothing was loaded now. If all its rows are new, give --new. That is asked only once, so first load the earlier files " +
					"again, unchanged, which notes them. Only then can --same-file tell which of their rows have landed")
			}
		}
		w.notes.put(ctx, settledKey, visit{Finished: true})
	}
	if w.New || w.table.Version == 0 {
		return nil
	}
	return w.checkNotRequoted(ctx)
}

// hasUnnotedLoads looks at the table's oldest versions, since that is where they are.
func (w *watch) hasUnnotedLoads(ctx context.Context) (bool, error) {
	const maxVersions, maxLoads = 100_000, 100
	versions, seen := 0, map[string]bool{}
	for v, err := range w.Client.History(ctx, w.Table, 0) {
		if versions++; err != nil || versions > maxVersions || len(seen) > maxLoads {
			return false, err
		}
		for _, write := range v.Writes {
			if series := loadSeries.FindString(write.Key); series != "" && !seen[series] {
				if seen[series] = true; w.notes.get(ctx, originKey(series), new(visit)) == nil {
					return true, w.notes.err
				}
			}
		}
	}
	return false, nil
}

var loadSeries = regexp.MustCompile(`^load-[0-9a-f]{32}(-\d+)?`)

// checkNotRequoted refuses an input whose first row has landed under its name with other quotes.
// A program that saves CSV has only a few ways to quote a row, and each can be asked for, with any token.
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
