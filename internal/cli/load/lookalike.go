package load

import (
	"bytes"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unicode"
)

// A producer's name is a guess at which input this is, and can be wrong in two ways: a corrected
// file may get a new name, and another file may get an old one. This file stops the load in both cases.

// visit is the note of one input's load.
type visit struct {
	Producer, As string
	Sample       sample
	Landed       bool // this input, and no look-alike, is known to own the producer
	Finished     bool
}

// origin is the note of where a producer's rows came from.
type origin struct {
	Location string
	Modified int64
}

// watch follows one input's load in the notes.
type watch struct {
	notes *notes
	in    *input
	now   visit
	// before is the last load from this path, and stopped the last unfinished one of this name.
	before, stopped visit
}

func (w *watch) pathKey() string   { return "path " + w.in.location }
func (w *watch) originKey() string { return "origin " + w.now.Producer }
func (w *watch) nameKey() string {
	return fmt.Sprintf("name %q %q", filepath.Base(w.in.name), partitionsOf(w.in.location))
}

// startWatch comes before an input's first write. It refuses an input that the cluster would take
// for a new one, if it may be a changed form of one that has landed wholly or partly.
func startWatch(n *notes, in *input, now visit) (*watch, error) {
	w := &watch{notes: n, in: in, now: now}
	n.get(w.pathKey(), &w.before)
	n.get(w.nameKey(), &w.stopped)
	// An input is new if the user says so with --as, or if the earlier one was only finished under another --as.
	mayRepeat := func(v visit) bool {
		return v.Producer != "" && v.Producer != now.Producer && (v.As == now.As || now.As == "" && !v.Finished)
	}
	const advice = "Nothing was loaded now, since rows could land twice. To carry on with an earlier load, leave the part that " +
		"has landed exactly as it was, and give the same files and flags. If this is new data, load all of it with --as NAME"
	switch {
	case w.before.Producer == now.Producer:
		w.now = w.before
	case mayRepeat(w.before) && !w.before.Finished:
		return nil, errors.New("an earlier load of this file stopped part-way, and it started differently then. " + advice)
	case mayRepeat(w.before) && now.Sample.shared(w.before.Sample) > 0:
		return nil, errors.New("it was loaded before, when it started differently but had some of the same rows. " + advice)
	case mayRepeat(w.stopped) && 2*now.Sample.shared(w.stopped.Sample) > len(w.stopped.Sample):
		return nil, errors.New("an earlier load stopped part-way in an input of this name, which started differently but had mostly the same rows. " + advice)
	}
	if !w.now.Finished {
		w.save()
		n.put(w.nameKey(), w.now)
	}
	return w, nil
}

func (w *watch) save() {
	if w.in.location != "" {
		w.notes.put(w.pathKey(), w.now)
	}
}

// undo is for a load whose first write is sure to have added nothing.
func (w *watch) undo() {
	w.restore(w.pathKey(), w.before)
	w.restore(w.nameKey(), w.stopped)
}

func (w *watch) restore(key string, v visit) {
	if v.Producer == "" {
		w.notes.remove(key)
	} else {
		w.notes.put(key, v)
	}
}

// answered takes the outcome of the first write. It refuses a file that has been taken for another.
func (w *watch) answered(landedBefore bool) error {
	if w.in.location == "" || landedBefore && w.now.Landed {
		return nil
	}
	var first origin
	known := w.notes.get(w.originKey(), &first)
	if landedBefore && known && !w.in.isFrom(first) {
		w.undo()
		return fmt.Errorf("it has the name and the first rows of %s, which was loaded before, so nothing was loaded now. "+
			"If it is new data, load it with --as NAME. If it is the same file, load it from there", first.Location)
	}
	// If it had landed, and not by a run from this path, another machine or an earlier release has loaded it from who knows where.
	if !landedBefore || known || w.before.Producer == w.now.Producer {
		w.notes.put(w.originKey(), origin{w.in.location, w.in.info.ModTime().UnixNano()})
	}
	w.now.Landed, w.now.Finished = true, false
	w.save()
	return nil
}

func (w *watch) finish() {
	w.now.Finished = true
	w.save()
	if w.stopped.Producer != w.now.Producer && w.stopped.Sample.shared(w.now.Sample) == 0 {
		w.restore(w.nameKey(), w.stopped) // That load may still be taken up again.
	} else {
		w.notes.remove(w.nameKey())
	}
}

// isFrom reports whether in is the file that was at o, under another path or moved. A move keeps the time of the last change.
func (in *input) isFrom(o origin) bool {
	there, err := os.Stat(o.Location)
	if errors.Is(err, fs.ErrNotExist) {
		return in.info.ModTime().UnixNano() == o.Modified
	}
	return o.Location == in.location || err == nil && os.SameFile(there, in.info)
}

// sample is the lowest hashes of an input's first rows. Inputs that share many rows share some of these, in any order.
type sample []uint64

const sampleSize = 32

func sampleOf(lines []byte) (s sample) {
	var plain []byte
	for line := range bytes.Lines(lines) {
		if plain = appendPlain(plain[:0], line); len(plain) == 0 {
			continue
		}
		h := fnv.New64a()
		_, _ = h.Write(plain) // It never fails.
		if at, found := slices.BinarySearch(s, h.Sum64()); !found && at < sampleSize {
			s = slices.Insert(s, at, h.Sum64())
			s = s[:min(len(s), sampleSize)]
		}
	}
	return s
}

// appendPlain leaves out what a spreadsheet or a library may spell otherwise: quotes, spaces, case and a number's ".0".
func appendPlain(dst, line []byte) []byte {
	isSeparator := func(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) && c != '.' }
	for word := range bytes.FieldsFuncSeq(line, isSeparator) {
		if bytes.Contains(word, []byte(".")) {
			word = bytes.TrimSuffix(bytes.TrimRight(word, "0"), []byte("."))
		}
		dst = append(append(dst, bytes.ToLower(word)...), ' ')
	}
	return dst
}

func (s sample) shared(other sample) (n int) {
	for _, h := range s {
		if slices.Contains(other, h) {
			n++
		}
	}
	return n
}

// sample takes the input's first batch.
func (in *input) sample(b batch) sample {
	if in.parquet != nil {
		return sampleOf(b.firstRows)
	}
	return sampleOf(b.body[len(in.header):])
}
