package httpapi

import (
	"bufio"
	"encoding/json"
	"net/http"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// versionLine is one line of a history.
type versionLine struct {
	Version uint64       `json:"version"`
	Parent  uint64       `json:"parent"`
	Kind    string       `json:"kind"`
	Time    string       `json:"time"`
	Ticket  string       `json:"ticket"`
	Node    string       `json:"node"`
	By      string       `json:"by,omitempty"`
	Writes  []writeEntry `json:"writes"`
	columnLine
	Steps   []stepLine `json:"steps,omitempty"` // of an edit
	Name    string     `json:"name,omitempty"`
	OldName string     `json:"old_name,omitempty"`
	Removed *int64     `json:"removed,omitempty"` // by a delete, an expiry or an update
	Key     string     `json:"key,omitempty"`     // of a delete

	// OlderThan is the time before which an expiry removed rows.
	OlderThan      string `json:"older_than,omitempty"`
	RemovedRejects int64  `json:"removed_rejects,omitempty"`
}

// columnLine is what a version did to one column.
type columnLine struct {
	Column *table.Column `json:"column,omitempty"`
	Was    *table.Column `json:"was,omitempty"`
}

type stepLine struct {
	Kind string `json:"kind"`
	columnLine
}

func columnLineOf(c *table.Change) (line columnLine) {
	if c.Column.Name != "" {
		line.Column = &c.Column
	}
	if c.Was.Name != "" && c.Kind != table.SetRescue { // There it is another column.
		line.Was = &c.Was
	}
	return line
}

type writeEntry struct {
	Key      string `json:"key"`
	Rows     int64  `json:"rows"`
	Rejected int64  `json:"rejected,omitempty"`
	// A Kafka batch's records count up from Offset.
	Offset *int64 `json:"offset,omitempty"`
}

// numbering gives a table's positions the offsets that one topic has for them.
type numbering struct {
	jumps  *table.Jumps
	shifts topics.Shifts
}

// writeEntries shows a write that came in parts as the one write that it was. If offsets is nil it shows none.
func writeEntries(record *table.Record, offsets *numbering) []writeEntry {
	entries, position := make([]writeEntry, 0, len(record.Writes)), record.Position()
	for _, write := range record.Writes {
		if write.Name.Kind != table.ByPart || len(entries) == 0 {
			entries = append(entries, writeEntry{Key: write.Name.String()})
		}
		last := &entries[len(entries)-1]
		last.Rows, last.Rejected = last.Rows+write.Rows, last.Rejected+write.Rejects
		if write.Name.Kind == table.ByStream && offsets != nil {
			if shift, known := offsets.shifts(record.Version); known {
				last.Offset = new(shift + offsets.jumps.Offset(position))
			}
		}
		position += write.Rows + write.Rejects
	}
	return entries
}

func lineOf(record table.Record, offsets *numbering) versionLine {
	line := versionLine{
		Version: record.Version,
		Parent:  record.Version - 1,
		Kind:    record.Kind.String(),
		Time:    time.UnixMicro(record.Time).UTC().Format("2006-01-02T15:04:05.000000Z"),
		Ticket:  record.Ticket.String(),
		Node:    record.Node,
		By:      record.Change.By,
		Writes:  []writeEntry{},

		RemovedRejects: record.RemovedOf(table.OfRejects),
	}
	if record.Tombstones() > 0 {
		line.Writes = writeEntries(&record, offsets)
	}
	switch record.Kind {
	case table.Append:
		line.Writes = writeEntries(&record, offsets)
	case table.Update:
		line.Writes, line.Removed = writeEntries(&record, offsets), new(record.Removed())
	case table.AddColumn, table.RenameColumn, table.WidenColumn, table.DropColumn, table.SetRescue:
		line.columnLine = columnLineOf(&record.Change)
	case table.EditTable:
		for _, step := range record.Change.Steps() {
			line.Steps = append(line.Steps, stepLine{step.Kind.String(), columnLineOf(&step)})
		}
	case table.Delete:
		line.Removed, line.Key = new(record.Removed()), record.Writes[0].Name.String()
		if record.Settles() {
			line.Kind, line.Key = "settle", ""
		}
	case table.Expire:
		removal := record.Change.Removal
		line.Removed, line.OlderThan = new(record.Removed()), removal.Rule.OlderThan(table.Timestamptz, time.UnixMicro(removal.Due))
		if record.Change.IsPurge() {
			line.OlderThan = ""
		}
	case table.RenameTable, table.UndropTable:
		line.Name, line.OldName = record.Change.Name, record.Change.OldName
	case table.Checkpoint, table.DropTable, table.EraseTable, table.SetRetention:
	}
	return line
}

var historyParameters = []string{"after", "limit", "offsets", "topic"}

func (h *handler) history(w http.ResponseWriter, r *http.Request) error {
	p := parseParameters(r)
	// offsets=true shows which version has a Kafka offset, which is no gain to measure. Off because only Kafka's users need it. Give it to
	// trace a record back to its write (journal/r5-kafka-offsets.md).
	after, left, offsets := p.after(), p.number("limit"), p.flag("offsets")
	topic := p.values.Get("topic")
	if topic != "" && !offsets {
		p.fail("topic says whose offsets to show, so it needs offsets=true")
	}
	if p.err != nil {
		return p.err
	}
	ctx, s := newStream(w, r)
	release, err := h.reads.Take(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	snap, err := readTable(ctx, h.Catalog, r.PathValue("table"), after)
	if err != nil {
		return err
	}
	generation := scan.GenerationOf(&snap)
	if err := generation.Check(r.Header.Get(generationHeader)); err != nil {
		return err
	}
	if err := h.checkAfter(ctx, r, after, generation); err != nil {
		return err
	}
	w.Header().Set(generationHeader, generation.String())
	if after == 0 { // "All of it" is all that retention has left.
		if after, err = h.Archive.Trimmed(ctx, snap.Root); err != nil {
			return err
		}
	}
	var numbered *numbering
	if offsets {
		shifts, err := h.Topics.ShiftsIn(ctx, topic, &snap)
		if err != nil {
			return err
		}
		numbered = &numbering{&snap.Root.Jumps, shifts}
	}
	s.describe(ndjsonType, snap.Head.Version)
	return h.send(ctx, s, func(out *bufio.Writer) error {
		if left == 0 || after >= snap.Head.Version {
			return nil
		}
		encoder := json.NewEncoder(out)
		encoder.SetEscapeHTML(false)
		for record, err := range h.Archive.History(ctx, snap, after) {
			if err == nil {
				err = encoder.Encode(lineOf(record, numbered))
			}
			if left--; err != nil || left == 0 {
				return err
			}
		}
		return nil
	})
}
