package framed

import (
	"encoding/json"
	"regexp"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Postgres has times and floats that no column of their type can hold, such as 'infinity' and NaN. An evolving topic has chosen
// that type itself, and no alteration would end the wait. So it rescues such a field, and leaves its column null.

var (
	notFinite  = regexp.MustCompile(`^"(NaN|-?Infinity)"`)
	beyondTime = regexp.MustCompile(`^"(-?infinity"|[-+]\d{4,}-|\d{5,}-)`)
)

// isBeyond reports whether a value, as it has been spelt for a type, is or has one of those.
func isBeyond(spelt json.RawMessage, to table.Type) bool {
	switch {
	case isFloat(to.Primitive):
		return spelt[0] == '"' && notFinite.Match(spelt)
	case to.IsTime():
		return beyondTime.Match(spelt)
	case to.IsNested():
		for name, member := range rows.Members(spelt) {
			if isBeyond(member, memberType(to, name)) {
				return true
			}
		}
	}
	return false
}

// rescueBeyond moves such fields from a spelt row to the rescued ones of the row that is being made.
func (e *Events) rescueBeyond(out *rows.Records, row members) error {
	for i := 0; e.Evolves && i < len(e.columns); i++ {
		c := &e.columns[i]
		if c.Required || !row.has(c.Name) || !isBeyond(row[c.Name], c.Type) {
			continue
		} else if err := out.RescueInstead([]byte(c.Name), row[c.Name]); err != nil {
			return err // If it lacks a rescue column, the topic adds one.
		}
		delete(row, c.Name)
	}
	return nil
}
