package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// --same-file passes over as many rows as an earlier load had. That is right only if they are still the file's first rows.
// So a load notes the rows at both ends of its file, and the next one looks for them in their places.

// landmark is a row's place in its file, from 0, and a hash of its values that does not depend on the table.
type landmark struct {
	Row  int64  `json:"row"`
	Hash uint64 `json:"hash"`
}

const landmarksPerEnd = 8

func isNearAnEnd(row, rows int64) bool { return row < landmarksPerEnd || row >= rows-landmarksPerEnd }

// hashOfValues is 0 for a row without a value.
func hashOfValues(row []field) (hash uint64) {
	for _, f := range row {
		sum := sha256.Sum256(appendPlain(append([]byte(f.name), 0), "", f.text))
		hash += binary.BigEndian.Uint64(sum[:])
	}
	return hash
}

func (in *input) hashOfRecord(record []byte) uint64 {
	for row := range in.fields(batch{body: slices.Concat(in.header, record)}) {
		return hashOfValues(row)
	}
	return hashOfValues([]field{{text: record}}) // a bad row
}

// textRow is a row of a batch of text, and where it begins in the body.
type textRow struct {
	start  int
	record []byte
}

// textRows returns what a node counts in a body, as rows or as rejects.
func (in *input) textRows(body []byte) (rows []textRow, _ error) {
	start, blankIsRow := len(in.header), in.blankIsRow()
	var record []byte
	for r := bufio.NewReader(bytes.NewReader(body[start:])); start < len(body); start += len(record) {
		var err error
		if record, err = appendLines(record[:0], r, '\n', in.csv != nil); err != nil {
			return nil, err
		}
		if blankIsRow || len(bytes.TrimSpace(record)) > 0 {
			rows = append(rows, textRow{start, body[start:min(start+len(record), len(body))]})
		}
	}
	return rows, nil
}

// withLandmarks completes the ending of an input that began and ended with those batches.
func (in *input) withLandmarks(end ending, first, last batch) (*ending, error) {
	if in.parquet != nil {
		end.Landmarks = slices.Concat(first.landmarks, last.landmarks)
	} else {
		head, headErr := in.textRows(first.asRead)
		tail, tailErr := in.textRows(last.asRead)
		if err := cmp.Or(headErr, tailErr); err != nil {
			return nil, err
		}
		end.Landmarks, tail = nil, tail[max(0, len(tail)-landmarksPerEnd):]
		for i, row := range head[:min(len(head), landmarksPerEnd)] {
			end.Landmarks = append(end.Landmarks, landmark{int64(i), in.hashOfRecord(row.record)})
		}
		for i, row := range tail {
			end.Landmarks = append(end.Landmarks, landmark{end.Rows - int64(len(tail)-i), in.hashOfRecord(row.record)})
		}
		lacksLineEnd := in.unit == "line" && in.text.last != '\n' && in.text.last != '\r'
		end.Open = lacksLineEnd || end.Landmarks[len(end.Landmarks)-1].Hash == 0
	}
	slices.SortFunc(end.Landmarks, func(a, b landmark) int { return cmp.Compare(a.Row, b.Row) })
	end.Landmarks = slices.Compact(end.Landmarks)
	return &end, nil
}

// survey reads the file once more, calls see for each row that is wanted, and counts them all.
func (w *watch) survey(ctx context.Context, wanted func(row int64) bool, see func(landmark)) (rows int64, err error) {
	in, err := w.reopen(w.in)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, in.close()) }()
	if in.parquet != nil {
		in.parquet.isLandmark = wanted
		in.parquet.start(w.table, in.partitions)
		defer in.parquet.stop()
	}
	return in.survey(ctx, wanted, see)
}

func (in *input) survey(ctx context.Context, wanted func(row int64) bool, see func(landmark)) (rows int64, _ error) {
	for ctx.Err() == nil {
		b, err := in.next()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return 0, err
		}
		if in.parquet != nil {
			for _, mark := range b.landmarks {
				see(mark)
			}
			rows = int64(in.lines)
			continue
		}
		all, err := in.textRows(b.body)
		if err != nil {
			return 0, err
		}
		for _, row := range all {
			if wanted(rows) {
				see(landmark{rows, in.hashOfRecord(row.record)})
			}
			rows++
		}
	}
	return 0, ctx.Err()
}

const noteCannotShow = "the note of that load can't show that they are still its first rows"

// checkSkipped refuses a changed file unless the rows that are to be passed over are those that the last load had.
func (w *watch) checkSkipped(ctx context.Context, last visit) error {
	if w.now.Skipped == 0 || last.Digest == w.now.Digest {
		return nil
	}
	end := cmp.Or(last.End, &ending{Rows: w.now.Skipped})
	doubt, err := w.doubtAbout(ctx, end, last.Digest)
	if doubt == noteCannotShow && err == nil {
		if same, err := w.beginsAsLanded(ctx, last); same || err != nil {
			return err
		}
	}
	if doubt == "" || err != nil {
		return err
	}
	return fmt.Errorf("the %d rows that it had before have landed, but %s. Nothing was loaded now, since rows could be left out or land twice. "+
		"Put the new rows into a file of another name, and load that", end.Rows, doubt)
}

// doubtAbout says why the file may not begin with the rows that end counts, or nothing.
func (w *watch) doubtAbout(ctx context.Context, end *ending, digest string) (string, error) {
	missing := slices.Clone(end.Landmarks)
	rows, err := w.survey(ctx,
		func(row int64) bool {
			return slices.ContainsFunc(end.Landmarks, func(m landmark) bool { return m.Row == row })
		},
		func(seen landmark) { missing = slices.DeleteFunc(missing, func(m landmark) bool { return m == seen }) })
	mayHaveGrown := rows > end.Rows || end.Open
	switch {
	case err != nil:
		return "", err
	case rows < end.Rows:
		return fmt.Sprintf("it has only %d now", rows), nil
	case len(end.Landmarks) == 0:
		return w.in.doubtAboutStart(ctx, end.Rows, digest)
	case len(missing) == 0:
		return "", nil
	case len(missing) == len(end.Landmarks), mayHaveGrown && missing[len(missing)-1].Row == end.Rows-1:
		return "the last of them has changed, or is no longer in its place", nil
	}
	// A row that is gone has been corrected. One that is elsewhere has made way for another.
	var doubt string
	_, err = w.survey(ctx, func(int64) bool { return true }, func(seen landmark) {
		at := slices.IndexFunc(missing, func(m landmark) bool { return m.Hash == seen.Hash })
		if at >= 0 && doubt == "" && !slices.Contains(end.Landmarks, seen) {
			doubt = fmt.Sprintf("its row %d is now row %d", missing[at].Row+1, seen.Row+1)
		}
	})
	return doubt, err
}

// doubtAboutStart is doubtAbout for a note without landmarks. Its release had other rules for which lines of CSV are rows.
func (in *input) doubtAboutStart(ctx context.Context, noted int64, digest string) (_ string, err error) {
	f, err := os.Open(in.location)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	size, err := sizeWithDigest(f, digest)
	if size == 0 {
		return noteCannotShow, err
	} else if in.csv == nil {
		return "", nil
	}
	start, err := openText(bufio.NewReader(io.NewSectionReader(f, 0, size)), in.csv.Dialect)
	if err != nil {
		return "", err
	}
	rows, err := start.survey(ctx, func(int64) bool { return false }, nil)
	if err != nil || rows == noted {
		return "", err
	}
	return fmt.Sprintf("an earlier release counted them, and the same lines are %d rows now", rows), nil
}

// sizeWithDigest returns the size of those first lines which are the file that had a digest, or 0.
func sizeWithDigest(f io.Reader, digest string) (size int64, _ error) {
	hash := sha256.New()
	for r := bufio.NewReader(f); ; {
		line, err := r.ReadSlice('\n')
		text := trimLineEnd(line)
		for _, part := range [][]byte{text, line[len(text):]} {
			size += int64(len(part))
			if hash.Write(part); digestText(hash) == digest {
				return size, nil
			}
		}
		if errors.Is(err, io.EOF) {
			return 0, nil
		} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return 0, err
		}
	}
}
