package load

import (
	"context"
	"errors"
	"io"

	"github.com/turntable-db/turntable/client"
)

// A note of 143dcc3b has only a hash of the file's bytes, and a gzipped file, a JSON array or Parquet that grows does not keep those.
// But the cluster compares a write with the one that has landed under its name. So the first rows are sent again, under names that are taken.

// beginsAsLanded reports whether the file's first rows make up the very writes of a finished load.
func (w *watch) beginsAsLanded(ctx context.Context, last visit) (_ bool, err error) {
	if last.End == nil {
		return false, nil
	}
	if last.Producer != last.End.Series { // That load added nothing. If the one before it passed over rows, its writes will differ.
		last.Producer, last.Skipped = last.End.Series, 0
	}
	if landed, err := w.Client.HasLanded(ctx, w.Table, last.Producer, last.End.Sequence); !landed || err != nil {
		return false, err
	}
	in, err := w.reopen(w.in)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, in.close()) }()
	if in.setForm(last.Form); in.parquet != nil {
		in.parquet.start(w.table, in.partitions)
		defer in.parquet.stop()
	}
	earlier := &watch{run: w.run, in: in, now: last}
	var rows int64
	for sequence := uint64(1); sequence <= last.End.Sequence; sequence++ {
		b, err := in.nextBetween(&rows, last.Skipped, last.End.Rows)
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		receipt, err := w.post(ctx, &batches{in: in}, b, earlier, sequence)
		if client.Code(err) == "key_reused" {
			return false, nil
		} else if compared := receipt.Duplicate && receipt.Rows+receipt.Rejected > 0; !compared || err != nil {
			return false, err
		}
	}
	return rows == last.End.Rows, nil
}

// nextBetween returns the next write of a load that passed over some rows, of a file that had only so many. It adds to read the rows that it has used up.
func (in *input) nextBetween(read *int64, skipped, end int64) (b batch, err error) {
	for b.body == nil {
		if *read >= end {
			return b, io.EOF
		}
		var rows, dropped int64
		if b, err = in.next(); err == nil {
			b, rows, err = in.keepRows(b, end-*read)
		}
		if err == nil {
			b, err = in.prepare(b, nil)
		}
		if err == nil && *read < skipped {
			b, dropped, err = in.dropRows(b, skipped-*read)
		}
		if err != nil {
			return b, err
		}
		b.dropped, *read = dropped, *read+rows
	}
	return b, nil
}

// keepRows cuts a batch off after at most n rows.
func (in *input) keepRows(b batch, n int64) (_ batch, kept int64, err error) {
	if in.parquet != nil {
		b.body, kept, err = sliceArrow(b.body, 0, n)
		return b, min(kept, n), err
	}
	rows, err := in.textRows(b.body)
	if int64(len(rows)) > n {
		b.body = b.body[:rows[n].start]
	}
	return b, min(int64(len(rows)), n), err
}
