package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// A path that has other contents than at its last load may hold new rows, or the old ones corrected.
// Nothing in the file can tell which, so the user says it, with --new or --same-file.

const whichAdvice = "Nothing was loaded now, since rows could land twice. If all its rows are new, give --new. " +
	"If it is the same file, corrected or grown, give --same-file"

// digestOf hashes a file's bytes.
func digestOf(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, f)
	return fmt.Sprintf("%.16x", hash.Sum(nil)), errors.Join(err, f.Close())
}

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

// chooseSeries settles the name of the input's writes. taken says that rows have landed under its look.
// known is true if it carries on or repeats the last load of its path.
func (w *watch) chooseSeries(ctx context.Context, taken bool) (known bool, _ error) {
	last := w.lastOfPath()
	if !w.concerns(last) {
		last = visit{}
	}
	sameLook := withoutPlace(last.look()) == withoutPlace(w.now.Look)
	// The cluster compares each piece with the one that has landed, so carrying on is safe whatever has changed.
	carriesOn := sameLook && (!last.Finished || last.Digest == "")
	unchanged := last.Digest != "" && last.Digest == w.now.Digest && last.As == w.As
	// Even with --new, a file may have been moved since its load, or be a copy that is to finish it.
	owner := w.origin.visit
	isOwners := last.Producer == "" && owner.Producer != "" && (!owner.Finished || owner.Digest == w.now.Digest && w.isFrom(owner))
	switch {
	case carriesOn || unchanged:
		w.carryOn(last)
		return true, nil
	case w.New && taken && !isOwners:
		w.now.Producer = "load-" + hashed(fmt.Sprintf("%s %s %q %s", w.now.Look, last.Producer, w.here.key, w.now.Digest))
		return false, nil
	case w.New, last.Producer == "", w.SameFile && taken && !sameLook:
		return false, nil
	case w.SameFile && last.Finished && last.End != nil:
		return true, w.goOnAfter(ctx, last)
	case w.SameFile:
		w.carryOn(last)
		return true, nil
	case !last.Finished:
		return false, errors.New("an earlier load of this file stopped part-way, and it started differently then. " + asAdvice)
	}
	return false, errors.New("it was loaded before, and has other contents now. " + whichAdvice + ". To load it again under a name of its own, give --as NAME")
}

func (w *watch) carryOn(last visit) {
	w.now.Producer, w.now.Skipped, w.now.End = last.Producer, last.Skipped, last.End
}

// goOnAfter makes the input's load that of the rows after those which a finished load had.
func (w *watch) goOnAfter(ctx context.Context, last visit) error {
	landed, err := w.Client.HasLanded(ctx, w.Table, last.End.Series, last.End.Sequence)
	if w.carryOn(last); landed { // If not, a restore has lost some of them.
		w.now.Producer, w.now.Skipped = "load-"+hashed(fmt.Sprint(last.End.Series, " after ", last.End.Rows)), last.End.Rows
	}
	return err
}

// dropRows takes up to n rows, bad ones too, from the start of a batch. If none is left, so is no body.
func (in *input) dropRows(b batch, n int64) (_ batch, dropped int64, _ error) {
	if in.parquet != nil {
		return dropArrowRows(b, n)
	}
	rest, blankIsRow := b.body[len(in.header):], in.blankIsRow()
	for r := bufio.NewReader(bytes.NewReader(rest)); len(rest) > 0; {
		record, err := appendLines(nil, r, '\n', in.csv != nil)
		if err != nil {
			return b, dropped, err
		}
		if blankIsRow || len(bytes.TrimSpace(record)) > 0 {
			if dropped == n {
				b.body = slices.Concat(in.header, rest)
				return b, dropped, nil
			}
			dropped++
		}
		rest, b.linesBefore = rest[min(len(record), len(rest)):], b.linesBefore+bytes.Count(record, []byte("\n"))
	}
	return batch{}, dropped, nil
}
