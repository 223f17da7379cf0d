package framed

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Some events of a source that breaks the manual's setup look just like a sound source's, and only the table's rows tell them apart.
// This file picks out those events. Package breach compares them with the rows.

// Position is where an event is in Postgres's log. Each row keeps that of its event. It orders no events, and only shows which are repeats.
type Position struct {
	// Millis is when its transaction committed, or when its snapshot was taken.
	Millis uint64
	LSN    uint64
}

// Precedes needs both numbers to agree, since a clock can be set back, and another server's log can begin anywhere.
func (p Position) Precedes(later Position) bool { return p.Millis <= later.Millis && p.LSN < later.LSN }

// PositionIn takes a row's notes. The result is zero if they have none.
func PositionIn(notes []byte) (p Position) {
	for id, n := range rows.Notes(notes) {
		if id == rows.PositionNote {
			p = Position{p.LSN, n}
		}
	}
	return p
}

// position is zero unless the event is from Postgres, and has one.
func (v *envelope) position() (p Position) {
	if !v.isFromPostgres() || json.Unmarshal(v.source[sourceTime], &p.Millis) != nil || json.Unmarshal(v.source[sourcePosition], &p.LSN) != nil || p.LSN == 0 {
		return Position{}
	} else if v.op == opRead {
		p.LSN-- // The first change after a snapshot can have its number.
	}
	return p
}

// Doubt is a delete that is a breach if its key had a row just before some position.
type Doubt struct {
	// Row is the delete's place among the batch's rows.
	Row    int
	Before Position
	// Blank, unless it is empty, has the fields that the delete says were blank. It is then a breach only if that row has a large value in one.
	// Otherwise its transaction has created the key at Before, although the key had a row.
	Blank []string
	// Inserted says that it has done so by an INSERT.
	Inserted bool

	isMove bool // the event after it has shown that it is half of an update of the key
}

// The refusals of a Doubt.
var (
	ErrSecondRow = table.Invalidf("a transaction has created a key that had a row, and then deletes one of the two: "+
		"make the source's primary key NOT DEFERRABLE, %s", sendWholeRows)
	ErrBlankBefore = table.Invalidf(`a delete's "before" lacks a large value that its row has, so an update of the key would lose that: %s`, sendWholeRows)
)

// doubt follows the row of an event. created is how its transaction has created its key, if it has.
func (e *Events) doubt(sent *envelope, created creation) {
	if sent.op == opRead && e.Snapshot == (Position{}) {
		e.Snapshot = sent.at
	}
	// A blank "before" costs a value only in an update of the key, whose creation comes next and has the same position.
	if last := len(e.Doubts) - 1; last >= 0 && len(e.Doubts[last].Blank) > 0 && !e.Doubts[last].isMove {
		if e.Doubts[last].isMove = sent.op == opCreate && sent.at == e.Doubts[last].Before; !e.Doubts[last].isMove {
			e.Doubts = e.Doubts[:last]
		}
	}
	if sent.op != opDelete || sent.at == (Position{}) {
		return
	} else if created.at != (Position{}) {
		e.Doubts = append(e.Doubts, Doubt{Row: e.rows, Before: created.at, Inserted: !created.isMove})
	} else if blank := e.mayBeUnlogged(sent.before); len(blank) > 0 {
		e.Doubts = append(e.Doubts, Doubt{Row: e.rows, Before: sent.at, Blank: blank})
	}
}

// mayBeUnlogged returns the blank fields that may be arrays or bit strings, for which Debezium has no placeholder.
// It returns none if the row is whole: of a column that may be null, Debezium otherwise sends only null or the default.
func (e *Events) mayBeUnlogged(before sentRow) (blank []string) {
	for _, name := range slices.Sorted(maps.Keys(before)) {
		value, c := before[name].asJSON(), e.columnOf(name)
		form, text := "", string(value.json)
		if s := value.schema; s != nil && before[name].tape == nil {
			if form = s.Type; s.Optional && text != "null" && text != string(s.Default) && !e.isKey(name) {
				return nil
			}
		}
		couldHoldOne := c == nil && e.rescues || c != nil && slices.Contains([]table.Primitive{table.List, table.Binary, table.JSON}, c.Type.Primitive)
		mayBeOne := form == "array" || form == "bytes" || form == "" && couldHoldOne
		if isBlank := text == "null" || text == "[]" || text == `""`; !isBlank || !mayBeOne || e.isKey(name) {
			continue
		} else if c != nil {
			name = c.Name
		}
		blank = append(blank, name)
	}
	return blank
}
