// Package breach compares Debezium's events with the rows that their table has. That shows three breaches of the manual's setup
// which no event shows by itself: a deferrable key, rows that are not logged whole, and a second Connect.
//
// Connect sends events again after a restart or a lost connection, and a snapshot can be ahead of the stream. So a row counts against
// an event only if its position in Postgres's log is earlier. A row whose position is unknown counts for the event.
package breach

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// keysAtOnce is how many values a read can look for in its indexes.
	keysAtOnce = 256
	// maxSteps bounds the reads of earlier versions for one such group.
	maxSteps = 16
	// largeValue is the length from which Postgres may keep a value outside its row, and so outside its log.
	largeValue = 24
)

// Batch is one that can't be written before it has been compared.
type Batch struct {
	// Passed is how many of its first rows need no more comparing. Check raises it.
	Passed int

	root     table.Root
	source   table.Source
	doubts   []framed.Doubt
	snapshot framed.Position
	columns  table.Schema // those that are compared
	own      []change
}

// Of takes a batch's events and the file that they have made. It returns nil if there is nothing to compare.
// isFirst says that the batch is its producer's first for the topic.
func Of(root *table.Root, events *framed.Events, file []byte, isFirst bool) (*Batch, error) {
	if len(events.Doubts) == 0 && (!isFirst || events.Snapshot == framed.Position{}) {
		return nil, nil
	}
	b := &Batch{root: *root, source: events.Source, doubts: events.Doubts}
	if isFirst {
		b.snapshot = events.Snapshot
	}
	if len(b.doubts) == 0 {
		return b, nil
	}
	wanted, wantsAll := map[string]bool{}, slices.ContainsFunc(b.doubts, func(d framed.Doubt) bool { return d.Inserted })
	for _, d := range b.doubts {
		for _, name := range d.Blank {
			if wanted[name] = true; root.Schema.Index(name) < 0 {
				wanted[root.RescueColumn()] = true
			}
		}
	}
	b.columns = slices.DeleteFunc(slices.Clone(root.Schema), func(c table.Column) bool { return c.KeyPart == 0 && !wanted[c.Name] && !wantsAll })
	own, err := rows.Decode(slices.Concat(b.columns, hidden), file)
	if err != nil {
		return nil, err
	}
	if b.own, err = b.appendChanges(nil, own); slices.ContainsFunc(b.own, change.truncates) {
		b.doubts = nil
	}
	return b, err
}

// Check returns a table.ErrInvalid for a breach, or else an Unread if it can't tell yet. The stream's earlier batches must have landed.
func (b *Batch) Check(ctx context.Context, s *scan.Scanner) error {
	r := reader{b, s}
	if b.snapshot != (framed.Position{}) {
		if err := r.checkSnapshot(ctx); err != nil {
			return err
		}
	}
	own := map[string][]int{}
	for i, c := range b.own {
		own[c.key] = append(own[c.key], i)
	}
	left := slices.DeleteFunc(slices.Clone(b.doubts), func(d framed.Doubt) bool { return d.Row < b.Passed })
	for doubts := range slices.Chunk(left, max(keysAtOnce/len(b.root.Schema.Key()), 1)) {
		stored, err := r.histories(ctx, doubts)
		if err != nil {
			return err
		}
		for _, d := range doubts {
			key := b.own[d.Row].key
			history := slices.Clip(stored[key])
			for _, i := range own[key][:slices.Index(own[key], d.Row)] {
				history = append(history, b.own[i])
			}
			if err := b.judge(d, history); err != nil {
				return err
			}
			b.Passed = d.Row + 1
		}
	}
	return nil
}

// rowBefore returns the row that a key is sure to have had just before a position, given its changes in the order of their landing.
func rowBefore(at framed.Position, history []change) (row *change) {
	var removedAt uint64
	for i, c := range history {
		switch {
		case c.removes && c.at.Precedes(at):
			row, removedAt = nil, max(removedAt, c.at.LSN)
		case c.removes, c.at == framed.Position{}:
			row = nil
		case c.at.Precedes(at) && c.at.LSN >= removedAt && (row == nil || c.at.LSN >= row.at.LSN):
			row = &history[i]
		case c.at.Precedes(at), c.at.Millis == at.Millis: // It is a repeat, or a later event of the same transaction.
		default: // The table is ahead of the event.
			return nil
		}
	}
	return row
}

// reloads reports whether an INSERT has given a key the very row that it had. That happens when the source's table is dropped and filled again,
// which sends no event. A deferrable key would allow it too, but a statement then finds both of the equal rows or neither, so none is lost.
func (b *Batch) reloads(d framed.Doubt, row *change, history []change) bool {
	return d.Inserted && slices.ContainsFunc(history, func(c change) bool {
		differs := func(column table.Column) bool {
			return !column.IsFilled() && !bytes.Equal(c.values[column.Name], row.values[column.Name])
		}
		return c.at == d.Before && !slices.ContainsFunc(b.columns, differs)
	})
}

func (b *Batch) judge(d framed.Doubt, history []change) error {
	row := rowBefore(d.Before, history)
	if row == nil || b.reloads(d, row, history) {
		return nil
	} else if len(d.Blank) == 0 {
		return framed.ErrSecondRow
	}
	rescued, _ := parse(row.values[b.root.RescueColumn()]) // It may be null.
	for _, name := range d.Blank {
		if cmp.Or(len(row.values[name]), len(rescued[name])) > largeValue {
			return framed.ErrBlankBefore
		}
	}
	return nil
}
