package cli

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli/load"
	"github.com/turntable-db/turntable/internal/format/framed"
)

const (
	// resendSize decides where a write's rejects are cut. If it changes, a resending that was stopped cannot go on.
	resendSize = 2 << 20
	// versionsPerDelete is well below what one condition may list.
	versionsPerDelete = 500
)

// ResendOptions has what the user vouches for.
type ResendOptions struct {
	// ReplaceLater lets a reject undo its key's later changes, where newest_by does not prevent that.
	ReplaceLater bool
	// MixWithKafka lets rejects land in a keyed table that has had only Kafka's records.
	MixWithKafka bool
	// DecimalPoint says that 1.200 in CSV is 1.2.
	DecimalPoint bool
}

var (
	errWouldReplace = errors.New("the table has a key and no newest_by, so a reject that lands now would undo any later write, removal or delete of its key. " +
		"Nothing has been sent. Save the records with --records and load those that are still current, or give --replace-later to send them all")
	errWouldRevive = errors.New("the table has a key and gets Kafka's records, so a reject that lands now could bring back a key that a later tombstone has removed. " +
		"Nothing has been sent. Produce the records that are still current again, or give --replace-later to send them all")
)

// resender sends rejects again, and deletes a version's once all of them have landed, as rows or as new rejects.
// Each write is named after the one that its rejects came in, so a second run repeats it and adds nothing.
type resender struct {
	client *client.Client
	table  client.Table
	opts   ResendOptions

	doubts map[uint64]error // about the versions that are not sent, since a value could change

	sendsAny, sendsKafkas bool // of the rejects that have been saved

	version   uint64            // that is being sent
	whole     bool              // all of its rejects so far have been sent, or are in the piece
	sequences map[string]uint64 // the last of each of its series
	piece     piece
	landed    []uint64 // the versions that are yet to be deleted

	Rows     int64 `json:"rows"`
	Rejected int64 `json:"rejected"` // that still do not fit, and are rejects anew
	Unsent   int64 `json:"unsent"`
	Deleted  int64 `json:"deleted"`
}

// piece is the body of one write.
type piece struct {
	series    string
	form      recordForm
	body      []byte
	records   int64
	hasObject bool
}

// Resend tries a table's rejects again. Only those that have landed again are deleted.
func (s *Session) Resend(ctx context.Context, name string, q client.Query, opts ResendOptions) (err error) {
	r := resender{client: s.Client, opts: opts, doubts: map[uint64]error{}}
	if r.table, err = s.Client.Table(ctx, name); err != nil {
		return err
	}
	q.Limit = 1 // This read only has a node check that q.After counts in this table.
	for _, err := range s.Client.Rejects(ctx, name, q) {
		if err != nil {
			return err
		}
	}
	// A node breaks off a reader that is as slow as the writes would make this one.
	spool, err := os.CreateTemp("", "turntable-rejects-*")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, spool.Close()) }()
	if err := errors.Join(os.Remove(spool.Name()), r.save(ctx, q.After, spool)); err != nil {
		return err
	}
	if err := r.checkKeyed(ctx); err != nil {
		return err
	}
	if err := r.sendAll(ctx, spool); client.Code(err) == "table_altered" {
		return fmt.Errorf("%w\nRun the same command again to carry on, with the table's new name if it has one: no record is lost, and none will land twice", err)
	} else if err != nil {
		return fmt.Errorf("%w\nRun the same command again to carry on: no record is lost, and none will land twice", err)
	}
	err = s.show(r, func() error {
		_, err := fmt.Fprintf(s.Out, "Loaded %s into %s. %s still did not fit, and %s could not be sent. Deleted %s that had landed again.\n",
			count(r.Rows, "row"), name, count(r.Rejected, "record"), thousands(r.Unsent), count(r.Deleted, "reject"))
		return err
	})
	return errors.Join(err, r.explainDoubts())
}

func (r *resender) explainDoubts() error {
	if len(r.doubts) == 0 {
		return nil
	}
	first := slices.Min(slices.Collect(maps.Keys(r.doubts)))
	return fmt.Errorf("the rejects of %s were left as they are. In version %d, %w. Save them with `turntable rejects %s --records`, "+
		"check their numbers, load that file, and then delete them", count(int64(len(r.doubts)), "version"), first, r.doubts[first], r.table.Name)
}

// screen finds the versions whose records could be stored with other values than were meant. It takes the rejects in their order.
type screen struct {
	*resender
	forms   recordForms
	of      uint64
	form    recordForm
	records interface { // of that version and form
		Add(record []byte)
		Doubt() error
	}
}

func (s *screen) take(reject client.Reject) {
	if form := s.forms.next(reject); form != s.form || reject.Version != s.of {
		s.judge()
		if s.of, s.form = reject.Version, form; form.isCSV {
			s.records = load.NewRejectedCSV(s.table, form.header, s.opts.DecimalPoint)
		} else {
			s.records = load.NewRejectedJSON(s.table)
		}
	}
	if s.form.isCSV {
		s.records.Add(reject.Record)
	} else if line, ok := s.form.line(reject); ok {
		s.records.Add(line)
	}
}

func (s *screen) judge() {
	if s.records == nil {
		return
	}
	if doubt := s.records.Doubt(); doubt != nil {
		s.doubts[s.of] = doubt
	}
}

func (r *resender) save(ctx context.Context, after uint64, spool *os.File) error {
	out := bufio.NewWriter(spool)
	encoder, screened := json.NewEncoder(out), screen{resender: r}
	columns := []string{"version", "token", "received_at", "error", "record", partitionColumn}
	for reject, err := range r.client.Rejects(ctx, r.table.Name, client.Query{After: after, Generation: r.table.Generation, Columns: columns}) {
		if err == nil {
			err = encoder.Encode(reject)
		}
		if err != nil {
			return err
		}
		screened.take(reject)
		if _, ok := r.sendable(reject, screened.form); ok {
			r.sendsAny, r.sendsKafkas = true, r.sendsKafkas || reject.Partition != nil
		}
	}
	screened.judge()
	err := out.Flush()
	_, seekErr := spool.Seek(0, io.SeekStart)
	return errors.Join(err, seekErr)
}

// checkKeyed refuses, without the user's word, to shut out a keyed table's consumers or to undo a key's later changes.
// A Kafka tombstone takes its newest_by from the key's rows, and a reject is no row, so newest_by does not guard such a table.
func (r *resender) checkKeyed(ctx context.Context) (err error) {
	if len(r.table.Key) == 0 || !r.sendsAny {
		return nil
	}
	byKafka := r.sendsKafkas
	if !byKafka {
		_, byKafka, err = firstRow(ctx, r.client, r.table, client.Query{Where: []string{partitionColumn + ".is_not.null"}})
	}
	if err == nil && byKafka && !r.opts.MixWithKafka {
		err = checkIsMixed(ctx, r.client, r.table)
	}
	switch {
	case err != nil || r.opts.ReplaceLater:
		return err
	case r.table.NewestBy == "":
		return errWouldReplace
	case byKafka:
		return errWouldRevive
	}
	return nil
}

// sendable returns a reject's record as a line of a body. A Kafka record may have any bytes. Unless it is a JSON object,
// it could only become a reject again, without its key and headers, and without the bytes that pass for a line's end.
func (r *resender) sendable(reject client.Reject, form recordForm) (line []byte, ok bool) {
	line, ok = form.line(reject)
	canBeRow := reject.Partition == nil || isObject(line) && json.Valid(line)
	return line, ok && canBeRow && !r.isEvent(line)
}

func (r *resender) sendAll(ctx context.Context, spool io.Reader) error {
	var forms recordForms
	for decoder := json.NewDecoder(spool); ; {
		// Only the real end may count: a version that was read in part would be deleted whole.
		var reject client.Reject
		if err := decoder.Decode(&reject); errors.Is(err, io.EOF) {
			return r.endVersion(ctx, 1)
		} else if err != nil {
			return err
		}
		if reject.Version != r.version {
			if err := r.endVersion(ctx, versionsPerDelete); err != nil {
				return err
			}
			r.version, r.whole, r.sequences = reject.Version, true, map[string]uint64{}
		}
		if err := r.add(ctx, reject, forms.next(reject)); err != nil {
			return err
		}
	}
}

func (r *resender) add(ctx context.Context, reject client.Reject, form recordForm) error {
	line, ok := r.sendable(reject, form)
	if !ok || r.doubts[reject.Version] != nil {
		r.Unsent, r.whole = r.Unsent+1, false
		return nil
	}
	sum := sha256.Sum256([]byte(writeOf(reject)))
	series := fmt.Sprintf("rejects-%x", sum[:16])
	if p := &r.piece; p.series != series || p.form != form || len(p.body)+len(line) > resendSize {
		if err := r.flush(ctx); err != nil {
			return err
		}
		if *p = (piece{series: series, form: form}); form.isCSV {
			p.body = []byte(form.header + "\n")
		}
	}
	p := &r.piece
	p.body, p.records, p.hasObject = append(append(p.body, line...), '\n'), p.records+1, p.hasObject || isObject(line)
	return nil
}

// isEvent reports whether a record is one of Debezium's. It would not fit as a row, and to land it now would undo its key's later changes.
// Its reject must stay as it is, since later events may take large values from it.
func (r *resender) isEvent(record []byte) bool {
	var fields map[string]json.RawMessage
	if len(r.table.Key) == 0 || !framed.IsEvent(record) || json.Unmarshal(record, &fields) != nil {
		return false
	}
	return slices.ContainsFunc(r.table.Key, func(name string) bool { return fields[name] == nil }) // A row that only looks like one has its key.
}

func (r *resender) flush(ctx context.Context) error {
	p := r.piece
	r.piece = piece{}
	if !p.form.isCSV && !p.hasObject { // It may be CSV from before headers were kept, and can be no row as JSON.
		r.Unsent, r.whole = r.Unsent+p.records, r.whole && p.records == 0
		return nil
	}
	r.sequences[p.series]++
	w := client.Write{
		Body: p.body, Format: client.NDJSON, Divert: true, Series: p.series, Sequence: r.sequences[p.series],
		Generation: r.table.Generation, Within: r.table.Generation,
	}
	if p.form.isCSV {
		w.Format = client.CSV
	}
	receipt, err := r.client.Write(ctx, r.table.Name, w)
	if err != nil {
		return err
	}
	r.whole = r.whole && (receipt.Uncounted || receipt.Rows+receipt.Rejected == p.records)
	if !receipt.Duplicate || receipt.Retried {
		r.Rows, r.Rejected = r.Rows+receipt.Rows, r.Rejected+receipt.Rejected
	}
	return nil
}

// endVersion also deletes the rejects that have landed again, once they are of so many versions.
func (r *resender) endVersion(ctx context.Context, versions int) error {
	if err := r.flush(ctx); err != nil {
		return err
	}
	if r.whole {
		r.landed = append(r.landed, r.version)
	}
	if len(r.landed) < versions {
		return nil
	}
	where, err := client.In("version", r.landed...)
	if err != nil {
		return err
	}
	receipt, err := r.client.Delete(ctx, r.table.Name, client.Delete{Where: []string{where}, Generation: r.table.Generation, Rejects: true})
	r.landed, r.Deleted = nil, r.Deleted+receipt.Rows
	return err
}
