package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A producer's name is a guess at which input this is, and can be wrong in two ways: a corrected
// file may get a new name, and another file may get an old one. This file stops the load in both cases.

// visit is the note of one input's load.
type visit struct {
	Producer string `json:"producer"`
	As       string `json:"as,omitempty"`
	Host     string `json:"host"`
	// Location is the file's masked path. Notes of 57518ada have the path itself.
	Location string `json:"location,omitempty"`
	Modified int64  `json:"modified,omitempty"`
	// Look is what Producer would be without --new and --same-file. Notes of 52f489f5 lack it, and Digest and End too.
	Look string `json:"look,omitempty"`
	// Digest is a hash of the file's bytes.
	Digest string `json:"digest,omitempty"`
	// Skipped is how many of the file's rows come before those of Producer.
	Skipped int64 `json:"skipped,omitempty"`
	// After is the write that had the last of those. LossEpoch is the table's lossEpoch, at which it still had them all.
	After     *piecesEnd `json:"after,omitempty"`
	LossEpoch uint64     `json:"loss_epoch,omitempty"`
	// First is of the first batch.
	First    sample  `json:"first,omitempty"`
	Finished bool    `json:"finished,omitempty"`
	End      *ending `json:"end,omitempty"`
	Form     form    `json:"form,omitzero"`
	// AfterPlain says of a load with --as that its path has had one without.
	AfterPlain bool `json:"after_plain,omitempty"`
	// Damaged is all that a node gives of a note that it cannot read.
	Damaged bool `json:"damaged,omitempty"`
}

// ending is how many rows a file had, bad ones too, and the write that had the last of them.
type ending struct {
	Rows     int64  `json:"rows"`
	Series   string `json:"series"`
	Sequence uint64 `json:"sequence"`
	// Landmarks are in the file's order. Notes of 143dcc3b lack them.
	Landmarks []landmark `json:"landmarks,omitempty"`
	// Open says that the last row was empty or had no line end, so the file may have grown within it.
	Open bool `json:"open,omitempty"`
}

// watch follows one input's load in the notes. It files its visit under six keys, by which later loads find it.
type watch struct {
	*run
	in  *input
	now visit
	// uncounted says that the receipts do not add up to the input's rows.
	uncounted bool
	// first and last are of the input's batches so far.
	first, last batch

	// These have the last load from this path on any host, and on this one; the last unfinished one of this name; the one
	// whose first row had the same values; the one with the same look and bytes; and the one that owns the producer. A pipe has only name and start.
	path, here, name, start, contents, origin filed
}

// filed is a note as it was before this load.
type filed struct {
	key    string
	stored json.RawMessage
	visit
}

const carryOnAdvice = "Nothing was loaded now, since rows could land twice. To carry on with an earlier load, leave the part that " +
	"has landed exactly as it was, and give the same files and flags. "

const (
	asAdvice      = carryOnAdvice + "If this is new data, load all of it with --new or --as NAME"
	stoppedAdvice = carryOnAdvice + "Only if none of its rows is in the table, load all of it with --as NAME"
)

// startWatch comes before an input's first write, which b is.
func (r *run) startWatch(ctx context.Context, in *input, b batch) (*watch, error) {
	w := &watch{run: r, in: in, now: visit{Producer: r.names.of(in), As: r.As, Location: masked(in.location), LossEpoch: lossEpoch(r.table.Generation)}}
	w.now.Host, _ = os.Hostname() // Machines without one pass for the same.
	w.now.Look = w.now.Producer
	w.name.key = fmt.Sprintf("name %q %q", filepath.Base(in.name), partitionsOf(in.location))
	for hash := range in.rowHashes(b, r.table) {
		if w.now.First.add(hash); w.start.key == "" {
			w.start.key = fmt.Sprintf("start %q %x %s", r.As, hash, w.name.key)
		}
	}
	var taken bool
	var err error
	if in.location != "" {
		w.path.key, w.now.Modified = "path "+in.location, in.info.ModTime().UnixNano()
		w.here.key, w.origin.key = fmt.Sprintf("here %q %s", w.now.Host, in.location), originKey(w.now.Look)
		if w.now.Digest, err = digestOf(in.location); err != nil {
			return nil, err
		}
		w.contents.key = fmt.Sprintf("contents %s %s", w.now.Look, w.now.Digest)
	}
	// This comes before the notes, so that they show the load that took the name, even if it runs beside this one.
	if r.New || r.SameFile {
		if taken, err = r.Client.SeriesHasBegun(ctx, r.Table, w.now.Look); err != nil {
			return nil, err
		}
	}
	read := func(f *filed) { f.stored = r.notes.get(ctx, f.key, &f.visit) }
	atOnce([]*filed{&w.path, &w.here, &w.name, &w.start, &w.contents, &w.origin}, read)
	w.now.AfterPlain = r.As != "" && (w.path.AfterPlain || w.path.Producer != "" && w.path.As == "")
	if err := w.identify(ctx, taken); err != nil {
		return nil, cmp.Or(r.notes.err, err)
	}
	if in.location == "" {
		r.notes.put(ctx, originKey(w.now.Producer), visit{Producer: w.now.Producer}) // see hasUnnotedLoads
	} else if w.now.Producer != w.now.Look {
		w.origin = filed{key: originKey(w.now.Producer)}
		read(&w.origin)
	}
	if err := w.settleForm(ctx); err != nil {
		return nil, err
	}
	atOnce(w.replaced(), func(f *filed) { r.notes.put(ctx, f.key, w.now) })
	return w, r.notes.err
}

func originKey(producer string) string { return "origin " + producer }

// replaced returns the notes that are written before the first write. The producer's owner is known only after it.
func (w *watch) replaced() []*filed {
	return slices.DeleteFunc([]*filed{&w.path, &w.here, &w.name, &w.start, &w.contents}, func(f *filed) bool { return f.Producer == w.now.Producer })
}

// identify names the input's writes, or refuses it if it may be a changed form of one that has landed wholly or partly.
func (w *watch) identify(ctx context.Context, taken bool) error {
	damaged := w.path.Damaged || w.here.Damaged || w.name.Damaged || w.start.Damaged || w.contents.Damaged
	if damaged && w.As == "" && !w.SameFile && !w.New {
		return errors.New("a note of an earlier load like it is damaged, so it is not known whether its rows have landed. Nothing was loaded now. " +
			"If it is new data, load it with --new or --as NAME. If it is the same file, with the same first row, say so with --same-file")
	}
	if known, err := w.chooseSeries(ctx, taken); known || err != nil {
		return err
	}
	// A pipe, or a file in another place, has no path to go by.
	mayRepeat := func(f filed) bool { return !w.New && w.concerns(f.visit) && f.look() != w.now.Look }
	leavesStopped := w.New && w.concerns(w.name.visit) && w.name.Producer != w.now.Producer
	if (mayRepeat(w.name) || leavesStopped) && 2*w.now.First.shared(w.name.First) > len(w.name.First) {
		return errors.New("an earlier load stopped part-way in an input of this name, which started differently or was elsewhere, but had mostly the same rows. " + stoppedAdvice)
	}
	// Whoever names two files in one command means both.
	if mayRepeat(w.start) && withoutPlace(w.start.look()) != withoutPlace(w.now.Look) && !w.names.has(w.pathOf(w.start.visit), w.in) {
		return errors.New("an input of this name was loaded before, whose first row had the same values in another spelling. " + asAdvice)
	}
	return w.checkUnnoted(ctx)
}

// undo is for a load whose first write is sure to have added nothing.
func (w *watch) undo(ctx context.Context) {
	atOnce(w.replaced(), func(f *filed) { w.notes.put(ctx, f.key, f.stored) })
}

// answered takes the outcome of the first write. It refuses a file that has been taken for another.
// meanwhile says that the write landed after this command had begun. A duplicate that has not landedBefore may be of its own retry.
//
// The load that lands a producer's first write owns it. If that load dies before it can say so, or was of an earlier
// release, the next one does. That loses nothing: the first has not succeeded, and is refused if it was of another file.
func (w *watch) answered(ctx context.Context, b batch, duplicate, landedBefore, meanwhile bool) error {
	if w.in.location == "" {
		return nil
	}
	const patience, pause = 10 * time.Second, 50 * time.Millisecond
	racing := landedBefore && (meanwhile || w.start.Producer == w.now.Producer && !w.isFrom(w.start.visit))
	var owner visit
	stored := w.notes.get(ctx, w.origin.key, &owner)
	for began := time.Now(); racing && stored == nil && w.notes.usable() && time.Since(began) < patience; {
		time.Sleep(pause)
		stored = w.notes.get(ctx, w.origin.key, &owner)
	}
	lostInRestore := !duplicate && bytes.Equal(stored, w.origin.stored)
	if stored != nil && !lostInRestore && !w.SameFile && !w.isFrom(owner) && !w.takesOver(owner, b) {
		if landedBefore {
			w.undo(ctx)
		}
		return w.mistakenFor(owner)
	}
	w.now.Finished = w.in.isAll(b) || landedBefore && owner.Finished
	w.notes.put(ctx, w.origin.key, w.now)
	return w.notes.err
}

func (w *watch) mistakenFor(owner visit) error {
	where := w.pathOf(owner)
	if owner.Damaged {
		where = "a file whose note is damaged"
	} else if owner.Host != w.now.Host {
		where = owner.Host + ":" + where
	}
	return fmt.Errorf("it has the name and the first rows of %s, which was loaded before, so it does not count as loaded. "+
		"If it is new data, load it with --as NAME. If it is the same file, say so with --same-file", where)
}

// isFrom reports whether the input is the file of an earlier visit, under another path or moved. A move keeps the time of the last change.
func (w *watch) isFrom(v visit) bool {
	there, err := os.Stat(w.pathOf(v))
	if v.Host != w.now.Host || errors.Is(err, fs.ErrNotExist) {
		return w.now.Modified == v.Modified
	}
	madeWay := err == nil && there.ModTime().UnixNano() != v.Modified && w.now.Modified == v.Modified
	return w.pathOf(v) == w.in.location || madeWay || err == nil && os.SameFile(there, w.in.info)
}

// takesOver reports whether the input may finish a long load that has stopped elsewhere, as in a container that is gone.
// If it is another file after all, nothing is lost: the other load has not succeeded, and is refused from now on.
func (w *watch) takesOver(owner visit, first batch) bool {
	_, err := os.Stat(w.pathOf(owner))
	return !owner.Finished && !owner.Damaged && (owner.Host != w.now.Host || errors.Is(err, fs.ErrNotExist)) && !w.in.isAll(first)
}

// isAll reports whether the input is known to end with its first batch.
func (in *input) isAll(first batch) bool {
	if in.parquet != nil {
		return int64(in.lines) == in.parquet.total
	}
	return len(first.body) < batchSize
}

// finish comes after the input's last write.
func (w *watch) finish(ctx context.Context, p Progress, writes uint64) (err error) {
	end := ending{Rows: p.Skipped + p.Repeated + p.Rows + p.Rejected, Series: w.now.Producer, Sequence: writes}
	if writes > 0 && !w.uncounted {
		w.now.End = &end
	} else if writes > 0 && w.now.End != nil && w.now.End.Series != end.Series {
		w.now.End = nil
	}
	if w.in.isTextPipe() {
		w.notes.put(ctx, w.shortPieceKey(writes), shortPiece{len(w.last.body)})
	}
	changed := []*filed{&w.name}
	if w.in.location != "" {
		changed = append(changed, &w.path, &w.here, &w.start, &w.contents)
		if w.now.End != nil {
			if w.now.End, err = w.in.withLandmarks(*w.now.End, w.first, w.last); err != nil {
				return err
			}
		}
	}
	if !w.now.Finished {
		w.now.Finished, changed = true, append(changed, &w.origin)
	}
	if w.in.location != "" && writes > 1 {
		var owner visit
		if w.notes.get(ctx, w.origin.key, &owner) != nil && !w.SameFile && !w.isFrom(owner) {
			return w.mistakenFor(owner) // It has taken over.
		}
	}
	atOnce(changed, func(f *filed) {
		switch {
		case f != &w.name:
			w.notes.put(ctx, f.key, w.now)
		case f.Producer != w.now.Producer && !f.Damaged && f.First.shared(w.now.First) == 0:
			w.notes.put(ctx, f.key, f.stored) // That load may still be taken up again.
		default:
			w.notes.put(ctx, f.key, nil)
		}
	})
	return w.notes.err
}
