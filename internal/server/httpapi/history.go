package httpapi

import (
	"bufio"
	"encoding/json"
	"net/http"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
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
	if c.Was.Name != "" {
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

// writeEntries shows a write that came in parts as the one write that it was. Without jumps it shows no offsets.
func writeEntries(record *table.Record, jumps *table.Jumps) []writeEntry {
	entries, position := make([]writeEntry, 0, len(record.Writes)), record.Position()
	for _, write := range record.Writes {
		if write.Name.Kind != table.ByPart || len(entries) == 0 {
			entries = append(entries, writeEntry{Key: write.Name.String()})
		}
		last := &entries[len(entries)-1]
		last.Rows, last.Rejected = last.Rows+write.Rows, last.Rejected+write.Rejects
		if write.Name.Kind == table.ByStream && jumps != nil {
			last.Offset = new(jumps.Offset(position))
		}
		position += write.Rows + write.Rejects
	}
	return entries
}

func lineOf(record table.Record, jumps *table.Jumps) versionLine {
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
		line.Writes = writeEntries(&record, jumps)
	}
	switch record.Kind {
	case table.Append:
		line.Writes = writeEntries(&record, jumps)
	case table.Update:
		line.Writes, line.Removed = writeEntries(&record, jumps), new(record.Removed())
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
	case table.RenameTable, table.UndropTable:
		line.Name, line.OldName = record.Change.Name, record.Change.OldName
	case table.Checkpoint, table.DropTable, table.EraseTable, table.SetRetention:
	}
	return line
}

var historyParameters = []string{"after", "limit", "offsets"}

func (h *handler) history(w http.ResponseWriter, r *http.Request) error {
	p := parseParameters(r)
	// offsets=true shows which version has a Kafka offset, which is no gain to measure. Off because only Kafka's users need it. Give it to
	// trace a record back to its write (journal/r5-kafka-offsets.md).
	after, left, offsets := p.after(), p.number("limit"), p.flag("offsets")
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
	var jumps *table.Jumps
	if offsets {
		jumps = &snap.Root.Jumps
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
				err = encoder.Encode(lineOf(record, jumps))
			}
			if left--; err != nil || left == 0 {
				return err
			}
		}
		return nil
	})
}
