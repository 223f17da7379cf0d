package model

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/turntable-db/turntable/test/model/data"
)

// export leaves what test/readers/test_model.py needs to check other engines: TABLE.arrow has
// the model's rows, and TABLE.json has conditions, each with the numbers of the rows that match.
func (r *run) export() {
	const conditions = 8
	type filter struct {
		Column string `json:"column"`
		Type   string `json:"type"`
		Op     string `json:"op"`
		Text   string `json:"text"`
		Number *int64 `json:"number"` // of a date or a time, since Python has no year 0
		Rows   []int  `json:"rows"`
	}
	s := r.model.now()
	var filters []filter
	for range conditions {
		filtered := data.Pick(r.random, s.columns...)
		c := drawComparison(r.random, column{filtered.ForEngines(), filtered.id}, s.rows)
		f := filter{Column: c.column.Name, Type: c.column.Type, Op: c.op, Text: c.column.Text(c.constant), Rows: []int{}}
		if n, ok := c.constant.(int64); ok {
			f.Number = &n
		}
		for i, row := range s.rows {
			if c.holds(row) {
				f.Rows = append(f.Rows, i)
			}
		}
		filters = append(filters, f)
	}
	described, err := json.Marshal(filters)
	r.must(err)
	rows, err := data.Arrow(s.answer(query{}))
	r.must(err)
	r.must(os.WriteFile(filepath.Join(*exportDir, r.table+".json"), described, 0o600))
	r.must(os.WriteFile(filepath.Join(*exportDir, r.table+".arrow"), rows, 0o600))
}
