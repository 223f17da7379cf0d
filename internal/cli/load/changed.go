package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"slices"
)

// A path that has other contents than at its last load may hold new rows, or the old ones corrected.
// Nothing in the file can tell which, so the user says it, with --new or --same-file.

const whichAdvice = "Nothing was loaded now, since rows could land twice. If all its rows are new, give --new. " +
	"If it is the same file, corrected or grown at its end, give --same-file"

// digestOf hashes a file's bytes.
func digestOf(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	sum := sha256.New()
	_, err = io.Copy(sum, f)
	return digestText(sum), errors.Join(err, f.Close())
}

func digestText(sum hash.Hash) string { return fmt.Sprintf("%.16x", sum.Sum(nil)) }

// look is the name that the file's own name and first row give it.
func (v visit) look() string { return cmp.Or(v.Look, v.Producer) }

// concerns is false for a load that --as sets apart from this one. One that is unfinished may just have lost its flag.
func (w *watch) concerns(v visit) bool {
	return v.Producer != "" && (v.As == w.As || w.As == "" && !v.Finished)
}

// lastOfPath prefers this host's last load of the path, since another host may have a file of its own there.
func (w *watch) lastOfPath() visit {
	// The other host may also have finished this one's load.
	if !w.concerns(w.here.visit) || w.here.Producer == w.path.Producer {
		return w.path.visit
	}
	return w.here.visit
}

// lastOfFile returns the last load that this file is known, or said, to have had. It has no Producer if there is none.
func (w *watch) lastOfFile() visit {
	last := w.lastOfPath()
	if !w.concerns(last) {
		last = visit{}
	}
	if w.in.location == "" || last.Digest == w.now.Digest {
		return last
	}
	// It may have been moved, or put back, since a load that --new or --same-file gave a series of its own.
	for _, v := range []visit{w.contents.visit, w.start.visit} {
		moved := v.Modified == w.now.Modified && w.isFrom(v)
		if v.Look == w.now.Look && v.Digest == w.now.Digest && (moved || w.SameFile) {
			return v
		}
	}
	if last.Producer == "" && w.SameFile && w.start.Look == w.now.Look {
		return w.start.visit
	}
	return last
}

// chooseSeries settles the name of the input's writes. taken says that rows have landed under its look.
// known is true if it carries on or repeats the file's last load.
func (w *watch) chooseSeries(ctx context.Context, taken bool) (known bool, _ error) {
	last := w.lastOfFile()
	sameLook := withoutPlace(last.look()) == withoutPlace(w.now.Look)
	// The cluster compares each piece with the one that has landed, so carrying on is safe whatever has changed.
	carriesOn := sameLook && (!last.Finished || last.Digest == "")
	unchanged := last.Digest != "" && last.Digest == w.now.Digest && last.As == w.As
	switch {
	case carriesOn || unchanged:
		w.carryOn(last)
	case w.New:
		return false, w.beginAnew(ctx, last, taken)
	case w.hasChangedSinceAs():
		return false, fmt.Errorf("its last load had --as %q, and it has changed since the one before. Nothing was loaded now, since rows could land twice. "+
			"If all its rows are new, give --new. If it is the same file, give that --as again", w.path.As)
	case w.SameFile && taken && !sameLook:
		return false, nil
	case last.Producer == "":
		return false, w.checkIsUnknown()
	case w.SameFile && last.Finished && last.End != nil:
		if err := w.goOnAfter(ctx, last); err != nil {
			return false, err
		}
	case w.SameFile:
		w.carryOn(last)
	case !last.Finished:
		return false, errStoppedOtherwise
	default:
		return false, errors.New("it was loaded before, and has other contents now. " + whichAdvice + ". With --as NAME all its rows land, even those that have landed before")
	}
	if err := w.checkSkippedAreKept(ctx, last); err != nil {
		return true, err
	}
	return true, w.checkSkipped(ctx, last)
}

// hasChangedSinceAs is for a plain load of a path whose last load had --as, and has replaced the note of a plain one.
func (w *watch) hasChangedSinceAs() bool {
	return w.As == "" && w.path.AfterPlain && w.contents.Producer == ""
}

var errStoppedOtherwise = errors.New("an earlier load of this file stopped part-way, and it started differently then. " + stoppedAdvice)

// beginAnew is for --new. A job gives that flag every time, so it does not show that a file whose load has stopped is another one now.
func (w *watch) beginAnew(ctx context.Context, last visit, taken bool) error {
	if last.Producer != "" && !last.Finished {
		if begun, err := w.Client.SeriesHasBegun(ctx, w.Table, last.Producer); begun || err != nil {
			return cmp.Or(err, errStoppedOtherwise)
		}
	}
	// A file may also have been moved since its load, or be a copy that is to finish it.
	owner := w.origin.visit
	isOwners := last.Producer == "" && owner.Producer != "" && (!owner.Finished || owner.Digest == w.now.Digest && w.isFrom(owner))
	if taken && !isOwners && w.in.location != "" {
		w.now.Producer = "load-" + hashed(fmt.Sprintf("%s %s %q %s", w.now.Look, last.Producer, w.here.key, w.now.Digest))
	}
	return nil
}

// checkIsUnknown is for an input of which no load has been found, and all of whose rows are about to be sent.
func (w *watch) checkIsUnknown() error {
	if w.SameFile && w.table.Version > 0 {
		return errors.New("--same-file was given, but no load of this path, or of this name and first row, is known. Nothing was loaded now, " +
			"since rows could land twice. Load it from the path that it had, with the same --as if it had one. If none of its rows has landed, leave out --same-file")
	}
	// The cluster can't compare it with a load that had its look and went under another series.
	if w.start.Look == w.now.Look && w.start.Producer != w.now.Look && w.origin.stored == nil {
		return w.mistakenFor(w.start.visit)
	}
	return nil
}

func (w *watch) carryOn(last visit) {
	w.now.Producer, w.now.Skipped, w.now.After, w.now.End = last.Producer, last.Skipped, last.After, last.End
}

// goOnAfter makes the input's load that of the rows after those which a finished load had.
func (w *watch) goOnAfter(ctx context.Context, last visit) error {
	landed, err := w.Client.HasLanded(ctx, w.Table, last.End.Series, last.End.Sequence)
	if w.carryOn(last); landed { // If not, a restore has lost some of them.
		w.now.Producer, w.now.Skipped = "load-"+hashed(fmt.Sprint(last.End.Series, " after ", last.End.Rows)), last.End.Rows
		w.now.After = &piecesEnd{last.End.Series, last.End.Sequence}
	}
	return err
}

// dropRows takes up to n rows, bad ones too, from the start of a batch. If none is left, so is no body.
func (in *input) dropRows(b batch, n int64) (_ batch, dropped int64, _ error) {
	if in.parquet != nil {
		return dropArrowRows(b, n)
	}
	rows, err := in.textRows(b.body)
	if err != nil || int64(len(rows)) <= n {
		return batch{}, int64(len(rows)), err
	}
	b.linesBefore += bytes.Count(b.body[len(in.header):rows[n].start], []byte("\n"))
	b.body = slices.Concat(in.header, b.body[rows[n].start:])
	return b, n, nil
}
