package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

// Rejects lists a table's rejects, or prints only their records. q.Columns is set only to add Kafka's to the usual ones.
func (s *Session) Rejects(ctx context.Context, name string, q client.Query, records bool) error {
	if records {
		return s.printRecords(ctx, name, q)
	}
	heading, kafka := []string{"VERSION", "TOKEN", "RECORD", "ERROR"}, len(q.Columns) > 0
	if kafka {
		heading = slices.Insert(heading, 2, "PARTITION", "KEY")
	}
	g := newGrid(s.Out, heading...)
	for r, err := range s.Client.Rejects(ctx, name, q) {
		if err == nil {
			err = s.show(r, func() error {
				cells := []string{strconv.FormatUint(r.Version, 10), r.Token, fmt.Sprintf("%.60s", r.Record), r.Error}
				if kafka && r.Partition != nil {
					cells = slices.Insert(cells, 2, strconv.Itoa(int(*r.Partition)), fmt.Sprintf("%.40s", r.Key))
				} else if kafka {
					cells = slices.Insert(cells, 2, "", "")
				}
				return g.add(cells...)
			})
		}
		if err != nil {
			return err
		}
	}
	if s.JSON {
		return nil
	}
	return g.flush()
}

// recordForm is how a reject's record is to be read.
type recordForm struct {
	isCSV  bool
	header string
}

// writeOf is the same for all the rejects of one write.
func writeOf(r client.Reject) string {
	return fmt.Sprintf("%d %q %d", r.Version, r.Token, r.ReceivedAt.UnixMicro())
}

// recordForms gives the forms of rejects that come in their order.
type recordForms struct{ write, header string }

// next gives CSV no header if the reject that had it was deleted, since another write's would put values in the wrong columns.
func (f *recordForms) next(r client.Reject) (form recordForm) {
	if write := writeOf(r); write != f.write {
		*f = recordForms{write: write}
	}
	form.header, form.isCSV = interchange.HeaderOfReject(r.Error, f.header)
	f.header = form.header
	return form
}

// line returns r's record as it would be in a body of form f, without a line end. ok is false if no body can hold it.
func (f recordForm) line(r client.Reject) (line []byte, ok bool) {
	if f.isCSV {
		return r.Record, f.header != ""
	}
	var compact bytes.Buffer
	if _, isFramed := framed.ID(r.Record); isFramed {
		return r.Record, false
	} else if !bytes.Contains(r.Record, []byte("\n")) {
		return r.Record, len(bytes.TrimSpace(r.Record)) > 0
	} else if json.Compact(&compact, r.Record) != nil {
		return r.Record, false
	}
	return compact.Bytes(), true
}

func isObject(record []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(record), []byte("{")) }

// printRecords prints every record, and then fails if load would not read the output as those records.
// Whoever goes on to load it and delete the rejects would otherwise lose some.
func (s *Session) printRecords(ctx context.Context, name string, q client.Query) error {
	var forms recordForms
	var form recordForm
	var flaw string
	begun := false
	for r, err := range s.Client.Rejects(ctx, name, q) {
		if err != nil {
			return err
		}
		before := form
		form = forms.next(r)
		line, ok := form.line(r)
		switch {
		case !form.isCSV && len(bytes.TrimSpace(line)) == 0:
			form = before // A tombstone has nothing to lose, and a blank line would be a row in some CSV.
			if form.isCSV {
				continue
			}
		case flaw != "":
		case !ok:
			flaw = fmt.Sprintf("one of version %d is not one row, or has lost its CSV header", r.Version)
		case begun && form != before:
			flaw = fmt.Sprintf("in version %d the format or the CSV header changes", r.Version)
		case !begun && (form.isCSV && isObject([]byte(form.header)) || !form.isCSV && !isObject(line)):
			flaw = "the first is no JSON object, and has no CSV header that can be told from a row"
		}
		if form.isCSV && form != before {
			line = append([]byte(form.header+"\n"), line...)
		}
		begun = begun || len(bytes.TrimSpace(line)) > 0
		if _, err := s.Out.Write(append(line, '\n')); err != nil {
			return err
		}
	}
	if flaw != "" {
		return fmt.Errorf("all the records were printed, but they can't be loaded as one file: %s. "+
			"`turntable rejects %s --resend` sends each in its own form", flaw, name)
	}
	return nil
}
