package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/client"
)

// run is what the inputs of one command share.
type run struct {
	*Loader
	open   func(path string) (*input, error)
	table  client.Table
	names  producers
	notes  *notes
	exact  exactTypes
	newest uint64 // the newest version that is known to have come before the next write
}

// send writes one batch at a time, so the rows land in the input's order, and all that
// follows a bad row is unsent when the row is corrected. w is nil unless the input has been opened again.
func (r *run) send(ctx context.Context, in *input, w *watch) error {
	if in.parquet != nil {
		in.parquet.exact = r.exact
		in.parquet.start(r.table, in.partitions)
		defer in.parquet.stop()
	}
	if in.csv != nil {
		in.csv.table = r.table // Standard input was opened before a new table was there.
	}
	progress := Progress{File: in.name}
	source := &batches{in: in, prepare: func(b batch) (_ batch, err error) {
		if b, err = in.prepare(b, r.exact); err == nil && keepsRecords(r.table) {
			err = in.checkUnfit(b)
		}
		return b, err
	}}
	defer source.stop()
	for sequence := uint64(0); ; {
		b, err := source.next()
		if errors.Is(err, io.EOF) {
			return r.finish(ctx, in, w, progress, sequence)
		} else if err != nil {
			return err
		}
		if w == nil {
			if w, err = r.startWatch(ctx, in, b); err != nil {
				return err
			} else if w.now.Form != in.form() {
				return r.sendInNotedForm(ctx, w)
			}
		}
		if w.last = b; w.first.body == nil {
			w.first = b
		}
		if left := w.now.Skipped - progress.Skipped; left > 0 {
			var dropped int64
			if b, dropped, err = in.dropRows(b, left); err != nil {
				return err
			}
			if progress.Skipped += dropped; b.body == nil {
				continue
			}
			b.dropped = dropped
		}
		sequence++
		receipt, landedBefore, err := r.write(ctx, source, b, w, sequence)
		if err != nil {
			return err
		}
		if !in.landed {
			in.landed = true
			source.readAhead()
		}
		// The receipt of a write whose version has expired counts no rows.
		w.uncounted = w.uncounted || receipt.Rows+receipt.Rejected == 0
		if landedBefore {
			progress.Repeated += receipt.Rows
			progress.Resent = true
		} else {
			progress.Rows += receipt.Rows
			progress.NaNs += b.nans
		}
		progress.Rejected += receipt.Rejected
		progress.Version, progress.Fraction = receipt.Version, in.fraction()
		r.Progress(progress)
	}
}

func (r *run) sendInNotedForm(ctx context.Context, w *watch) (err error) {
	if w.in, err = r.reopen(w.in); err != nil {
		return err
	}
	w.in.setForm(w.now.Form)
	return errors.Join(r.send(ctx, w.in, w), w.in.close())
}

// post sends a batch. If its name is taken, it tries the other bodies in which the same rows may have landed, which can add nothing.
func (r *run) post(ctx context.Context, source *batches, b batch, w *watch, sequence uint64) (client.Receipt, error) {
	in := source.in
	send := func(body []byte) (client.Receipt, error) {
		return r.Client.Write(ctx, r.Table, client.Write{
			Body: body, Format: in.format, Series: w.now.Producer, Sequence: sequence, Divert: r.Divert, Within: r.table.Generation,
		})
	}
	receipt, err := send(b.body)
	if client.Code(err) == "key_reused" && in.csv != nil {
		if older := in.asSpeltBefore(b); older != nil && !bytes.Equal(older, b.body) {
			receipt, err = send(older)
		}
	}
	// Two short inputs may begin alike by chance.
	if isSame := in.landed || r.SameFile; client.Code(err) == "key_reused" && in.isTextPipe() && isSame {
		var landed []byte
		if landed, source.rest = w.cutAsBefore(ctx, b, sequence); landed != nil {
			return send(landed)
		}
		err = cmp.Or(r.notes.err, err)
	}
	return receipt, err
}

// write also reports whether the batch had landed before this call.
func (r *run) write(ctx context.Context, source *batches, b batch, w *watch, sequence uint64) (_ client.Receipt, landedBefore bool, _ error) {
	receipt, err := r.post(ctx, source, b, w, sequence)
	if err != nil {
		if _, mayLand := errors.AsType[*client.UnknownOutcomeError](err); sequence == 1 && !mayLand {
			w.undo(ctx)
		}
		return receipt, false, explain(err, source.in, b)
	}
	// A duplicate of this call's own attempt, whose answer was lost, is in a version that is new to it.
	landedBefore = receipt.Duplicate && (!receipt.Retried || receipt.Version <= r.newest)
	r.newest = max(r.newest, receipt.Version)
	if sequence == 1 {
		err = w.answered(ctx, b, receipt.Duplicate, landedBefore, receipt.Version > r.table.Version)
	}
	return receipt, landedBefore, err
}

// finish comes after an input's last write. w is nil if it has no rows.
func (r *run) finish(ctx context.Context, in *input, w *watch, p Progress, writes uint64) (err error) {
	if w == nil {
		err = in.checkHeader(r.table)
	} else {
		err = w.finish(ctx, p, writes)
	}
	if err != nil {
		return err
	}
	if in.csv != nil {
		p.PassedOver = in.csv.passedOver()
	}
	if p.Resent && p.Rows+p.Repeated == 0 && p.Rejected > 0 {
		// This is what rejects look like that were saved and loaded in vain, and have been saved again.
		return fmt.Errorf("an input like it was loaded before, and all its rows became rejects. They were not tried again now. "+
			"To try them again, use `turntable rejects %s --resend`, or load it with --as NAME", r.Table)
	}
	if in.geoJSON != nil {
		p.LeftOut = in.geoJSON.leftOut
	}
	p.Fraction, p.Done = 1, true
	r.Progress(p)
	return nil
}

func explain(err error, in *input, b batch) error {
	switch client.Code(err) {
	case "key_reused":
		var orTable string
		if in.parquet != nil {
			orTable = ", or a column's type has changed since"
		}
		advice := "Only if none of its rows is in the table, load all of it with --as NAME"
		if in.landed {
			advice = "The rows before that are in the table. To carry on, undo the change. With --as NAME they would land again"
		} else if in.isTextPipe() {
			advice = "If it is that input with further rows, give --same-file. " + advice
		}
		return fmt.Errorf("it starts like an input of this name that was loaded before, but differs somewhere from %s %d on%s. "+
			"Nothing from there on was loaded now. %s", in.unit, b.linesBefore+1, orTable, advice)
	case "table_altered":
		return fmt.Errorf("%w\nWhat was loaded before %s %d is in the table that had the name until now. "+
			"The same command again loads everything into the present one", err, in.unit, b.linesBefore+in.headerLines+1)
	case "other_token":
		return errors.New("a token with another --producer or --where has loaded some or all of it. Nothing was loaded now, since rows could land twice. " +
			"Finish it with a token like that one, and load the rows that it may not write from a file of their own. With --as NAME all its rows land, even those that have landed before")
	case "invalid_request", "row_forbidden":
		if in.text != nil && strings.Contains(err.Error(), "UTF-8") {
			err = fmt.Errorf("%w. %s", err, encodingAdvice)
		}
		return in.stopAt(err, b)
	}
	return fmt.Errorf("%w\n%s", err, carryOn)
}

// stopAt explains an error about a line of a batch.
func (in *input) stopAt(err error, b batch) error {
	if in.landed {
		return fmt.Errorf("%w\nRows before %s %d are loaded. Correct this one and run the same command again",
			in.locate(err, b), in.unit, b.linesBefore+in.headerLines+1)
	}
	return in.locate(err, b)
}

const carryOn = "Run the same command again to carry on: no row will land twice"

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
