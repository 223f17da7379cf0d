package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
	Location string `json:"location,omitempty"`
	Modified int64  `json:"modified,omitempty"`
	// First and Last are of the first batch, and of the last once the load has finished.
	First    sample `json:"first,omitempty"`
	Last     sample `json:"last,omitempty"`
	Finished bool   `json:"finished,omitempty"`
	// Columns is how many the table had. Those that were added since are not in the samples.
	Columns int `json:"columns,omitempty"`
	// Has is the columns that the input itself had.
	Has columnSet `json:"has,omitempty"`
	// Damaged is all that a node gives of a note that it cannot read.
	Damaged bool `json:"damaged,omitempty"`
}

// watch follows one input's load in the notes. It files its visit under five keys, by which later loads find it.
type watch struct {
	*run
	in  *input
	now visit
	// fields is the names in its first batch.
	fields []string

	// These have the last load from this path on any host, and on this one; the last unfinished one of this name; the one
	// whose first row had the same values; and the one that owns the producer. A pipe has only name and start.
	path, here, name, start, origin filed
}

// filed is a note as it was before this load.
type filed struct {
	key    string
	stored json.RawMessage
	visit
}

const asAdvice = "Nothing was loaded now, since rows could land twice. To carry on with an earlier load, leave the part that " +
	"has landed exactly as it was, and give the same files and flags. If this is new data, load all of it with --as NAME"

// startWatch comes before an input's first write, which b is.
func (r *run) startWatch(ctx context.Context, in *input, b batch) (*watch, error) {
	w := &watch{run: r, in: in, now: visit{Producer: r.names.of(in), As: r.As, Location: in.location, Columns: len(r.table.Columns)}}
	w.now.Host, _ = os.Hostname() // Machines without one pass for the same.
	w.now.Has, w.fields = in.columnsOf(b)
	w.name.key = fmt.Sprintf("name %q %q", filepath.Base(in.name), partitionsOf(in.location))
	for hash := range in.rowHashes(b, r.table) {
		if w.now.First.add(hash); w.start.key == "" {
			w.start.key = fmt.Sprintf("start %q %x %s", r.As, hash, w.name.key)
		}
	}
	if in.location != "" {
		w.path.key, w.origin.key, w.now.Modified = "path "+in.location, "origin "+w.now.Producer, in.info.ModTime().UnixNano()
		w.here.key = fmt.Sprintf("here %q %s", w.now.Host, in.location)
	}
	atOnce([]*filed{&w.path, &w.here, &w.name, &w.start, &w.origin}, func(f *filed) { f.stored = r.notes.get(ctx, f.key, &f.visit) })
	if err := w.checkNotChanged(ctx); err != nil {
		return nil, err
	}
	atOnce(w.replaced(), func(f *filed) { r.notes.put(ctx, f.key, w.now) })
	return w, r.notes.err
}

// replaced returns the notes that are written before the first write. The producer's owner is known only after it.
func (w *watch) replaced() []*filed {
	return slices.DeleteFunc([]*filed{&w.path, &w.here, &w.name, &w.start}, func(f *filed) bool { return f.Producer == w.now.Producer })
}

// checkNotChanged refuses an input that the cluster would take for a new one, if it may be a changed form of one that has landed wholly or partly.
func (w *watch) checkNotChanged(ctx context.Context) error {
	// An input is new if the user says so with --as, or if the earlier one was only finished under another --as.
	mayRepeat := func(f filed) bool {
		return f.Producer != "" && f.Producer != w.now.Producer && (f.As == w.As || w.As == "" && !f.Finished)
	}
	here := w.here
	if here.Producer == w.path.Producer {
		here = w.path // Another host may have finished that load.
	}
	switch {
	case (w.path.Damaged || w.here.Damaged || w.name.Damaged || w.start.Damaged) && w.As == "" && !w.SameFile:
		return errors.New("a note of an earlier load like it is damaged, so it is not known whether its rows have landed. Nothing was loaded now. " +
			"If it is new data, load it with --as NAME. If it is the same file, with the same first row, say so with --same-file")
	case w.path.Producer == w.now.Producer || here.Producer == w.now.Producer:
		return nil
	case mayRepeat(here) && !here.Finished && here.Host == w.now.Host:
		return errors.New("an earlier load of this file stopped part-way, and it started differently then. " + asAdvice)
	case mayRepeat(w.name) && 2*w.now.First.shared(w.name.First) > len(w.name.First):
		return errors.New("an earlier load stopped part-way in an input of this name, which started differently but had mostly the same rows. " + asAdvice)
	}
	for _, f := range slices.CompactFunc([]filed{w.path, here}, func(a, b filed) bool { return a.key == b.key }) {
		if !mayRepeat(f) {
			continue
		}
		if shares, err := w.hasAny(ctx, f.visit); err != nil {
			return err
		} else if shares {
			return errors.New("it was loaded before, when it started differently but had some of the same rows. " + asAdvice)
		}
		if !f.Has.within(w.fields, w.table) {
			return errors.New("it was loaded before, when it had a column that it now lacks, so its rows can't be compared. " + asAdvice)
		}
	}
	// Whoever names two files in one command means both.
	if mayRepeat(w.start) && withoutPlace(w.start.Producer) != withoutPlace(w.now.Producer) && !w.names.has(w.start.Location, w.in) {
		return errors.New("an input of this name was loaded before, whose first row had the same values in another spelling. " + asAdvice)
	}
	return w.checkNotRequoted(ctx)
}

// hasAny looks for the sampled rows of an earlier visit. It reads the whole file, since its rows may have been sorted anew.
func (w *watch) hasAny(ctx context.Context, v visit) (_ bool, err error) {
	hashes, then := slices.Concat(v.First, v.Last), w.table
	if v.Columns > 0 && v.Columns < len(then.Columns) {
		then.Columns = then.Columns[:v.Columns]
	}
	in, err := w.open(w.in.name)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, in.close()) }()
	if err := in.fillPartitions(w.table); err != nil {
		return false, err
	}
	if in.parquet != nil {
		in.parquet.spellsAll = true
		in.parquet.start(w.table, in.partitions)
		defer in.parquet.stop()
	}
	for ctx.Err() == nil {
		b, err := in.next()
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		for hash := range in.rowHashes(b, then) {
			if slices.Contains(hashes, hash) {
				return true, nil
			}
		}
	}
	return false, ctx.Err()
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
	where := owner.Location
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
	there, err := os.Stat(v.Location)
	if v.Host != w.now.Host || errors.Is(err, fs.ErrNotExist) {
		return w.now.Modified == v.Modified
	}
	return v.Location == w.now.Location || err == nil && os.SameFile(there, w.in.info)
}

// takesOver reports whether the input may finish a long load that has stopped elsewhere, as in a container that is gone.
// If it is another file after all, nothing is lost: the other load has not succeeded, and is refused from now on.
func (w *watch) takesOver(owner visit, first batch) bool {
	_, err := os.Stat(owner.Location)
	return !owner.Finished && !owner.Damaged && (owner.Host != w.now.Host || errors.Is(err, fs.ErrNotExist)) && !w.in.isAll(first)
}

// isAll reports whether the input is known to end with its first batch.
func (in *input) isAll(first batch) bool {
	if in.parquet != nil {
		return int64(in.lines) == in.parquet.total
	}
	return len(first.body) < batchSize
}

// finish comes after the input's last write, which is that of last.
func (w *watch) finish(ctx context.Context, last batch, batches uint64) error {
	changed := []*filed{&w.path, &w.here, &w.name}
	if !w.now.Finished {
		w.now.Finished, changed = true, append(changed, &w.origin)
	}
	if w.in.location != "" && batches > 1 {
		var owner visit
		if w.notes.get(ctx, w.origin.key, &owner) != nil && !w.SameFile && !w.isFrom(owner) {
			return w.mistakenFor(owner) // It has taken over.
		}
		for hash := range w.in.rowHashes(last, w.table) {
			w.now.Last.add(hash)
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
