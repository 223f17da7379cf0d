package model

import (
	"slices"

	"github.com/turntable-db/turntable/test/model/data"
)

// lookUpOften sends one node so many lookups in a few columns that it makes an index of them. It has a source of its own,
// so the seeds keep their meanings. The rows that have been checkpointed since its last call are in no row cache.
func (r *run) lookUpOften(step int) {
	s, random, nodes := r.model.at(r.model.head()), r.random, r.site
	columns := slices.DeleteFunc(slices.Clone(s.readable()), func(c column) bool {
		return !slices.Contains([]string{"string", "uuid", "int", "long", "binary"}, c.Type)
	})
	one := *r.site
	one.nodes = one.nodes[:1]
	r.random, r.site = data.NewRandom(uint64(step)), &one
	defer func() { r.random, r.site = random, nodes }()
	for _, c := range columns[:min(len(columns), 2)] {
		for range 8 {
			q := query{where: []condition{drawComparison(r.random, c, s.rows)}}
			if q.where[0].op = "eq"; r.random.OneIn(6) {
				q.after = new(r.drawVersion())
			}
			r.checkRead(q, ndjsonType)
		}
	}
}
