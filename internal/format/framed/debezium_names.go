package framed

import (
	"cmp"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A migration can pass a name from one of the source's columns to another, and the events on its two sides then need different columns for it.
//
// Postgres adds columns only at the end, so a name that has moved towards the end belongs to another column now. The events then wait
// until it does in the table too. Those before them in their batch keep the columns that they had before the table was altered.

// Names is what a stream's fields have meant. Its zero value knows nothing.
type Names struct {
	last *shape
	// fitted is about the batch that waits, by rising counts.
	fitted []fit
}

// shape is the fields of the latest event's row.
type shape struct {
	schema uint64
	at     Position
	fields map[string]placedField
}

type placedField struct {
	place  int
	column table.FieldID // 0 if it has none
}

// fit says that so many of a batch's records have fitted a table's columns, as they were then.
type fit struct {
	records int
	naming
}

// naming finds the columns of a table by their present and earlier names.
type naming struct {
	columns table.Schema
	intake  table.Intake
	byName  map[string]*table.Column
}

func namingOf(root *table.Root) naming {
	n := naming{root.Schema, root.Intake, map[string]*table.Column{}}
	for _, earlier := range root.Intake.Renamed {
		if i := root.Schema.Field(earlier.Field); i >= 0 {
			n.byName[earlier.Name] = &root.Schema[i]
		}
	}
	for i := range root.Schema {
		n.byName[root.Schema[i].Name] = &root.Schema[i]
	}
	return n
}

// Size is about how many bytes it takes.
func (n *Names) Size() (size int64) {
	const perField, perColumn = 64, 256
	if n.last != nil {
		size = perField * int64(len(n.last.fields))
	}
	for _, f := range n.fitted {
		size += perColumn * int64(len(f.byName))
	}
	return size
}

// waiting returns what the next try of a batch must know, whose first records have fitted now, and have other schemas than the one that has not.
func (n *Names) waiting(records int, now naming) Names {
	if known := len(n.fitted); records == 0 || known > 0 && records <= n.fitted[known-1].records {
		return *n
	}
	return Names{n.last, append(slices.Clip(n.fitted), fit{records, now})}
}

// rename gives the fields of an event that has fitted the table before their columns' present names. It leaves out those whose columns have been dropped.
func (e *Events) rename(sent *envelope) {
	i := slices.IndexFunc(e.Names.fitted, func(f fit) bool { return e.records < f.records })
	if i < 0 {
		return
	}
	then := &e.Names.fitted[i]
	reused := then.intake.Reused(then.columns, sent.hasField)
	sent.renamed = map[string]string{}
	for name, c := range then.byName {
		if slices.Contains(reused, name) {
			continue
		} else if sent.renamed[name] = ""; e.columns.Field(c.ID) >= 0 {
			sent.renamed[name] = e.columns[e.columns.Field(c.ID)].Name
		}
	}
	sent.before, sent.after = sent.withPresentNames(sent.before), sent.withPresentNames(sent.after)
}

func (v *envelope) withPresentNames(row sentRow) sentRow {
	if v.renamed == nil || row == nil {
		return row
	}
	present := make(sentRow, len(row))
	for name, value := range row {
		if now, hadColumn := v.renamed[name]; !hadColumn {
			present[name] = value
		} else if now != "" {
			present[now] = value
		}
	}
	return present
}

// place is 0 if the event's format does not say.
func (v sentValue) place() int32 {
	if v.tape == nil && v.schema != nil {
		return v.schema.place
	}
	return v.at
}

// unhidden counts the fields so far whose columns are older than some column, but were not in the last shape.
// Postgres logs no generated column, so one appears in its old place when it becomes an ordinary one.
func (s *shape) unhidden(last *shape, before table.FieldID) (count int) {
	logged := map[table.FieldID]bool{0: true}
	for _, field := range last.fields {
		logged[field.column] = true
	}
	for name, field := range s.fields {
		if _, hadName := last.fields[name]; !hadName && !logged[field.column] && field.column < before {
			count++
		}
	}
	return count
}

// followShape takes an event's row as it was sent.
func (e *Events) followShape(sent *envelope, row sentRow) error {
	last := e.Names.last
	if sent.at == (Position{}) || row == nil {
		return nil
	} else if last != nil && last.schema == sent.schema && e.isShapeOfNow {
		last.at = sent.at
		return nil
	}
	next := &shape{sent.schema, sent.at, map[string]placedField{}}
	for place, name := range slices.SortedFunc(maps.Keys(row), func(a, b string) int { return cmp.Compare(row[a].place(), row[b].place()) }) {
		if row[name].place() == 0 {
			return nil
		}
		field := placedField{place: place}
		if now, hadColumn := sent.renamed[name]; hadColumn && now != "" {
			field.column = e.byName[now].ID
		} else if c := e.columnOf(name); c != nil && !hadColumn {
			field.column = c.ID
		}
		next.fields[name] = field
		if isLater := last != nil && sent.op != opRead && last.at.Precedes(sent.at); !isLater {
			continue // A repeat has an earlier shape, and a snapshot has generated columns too.
		} else if was := last.fields[name]; field.column != 0 && was.column == field.column && was.place < place && was.place < place-next.unhidden(last, field.column) {
			return table.Invalidf("the source has given the name %.100q to another column: rename or drop the table's column, as the source has. "+
				"If it is the same column in a new table, copy the source anew", name)
		}
	}
	e.Names.last, e.isShapeOfNow = next, true
	return nil
}
