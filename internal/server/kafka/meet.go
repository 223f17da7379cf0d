package kafka

import (
	"context"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/read/consume"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// A request's topics are taken one by one, which keeps each partition in order. For a table that is new to the node,
// that means reading its columns and then the topics, which are read at most every 5 ms: 50 s for 10,000 tables.
// So a request with several such tables has them read together first. That only fills caches, and refuses nothing.

const (
	// meetTogether is how many topics of a Produce request are looked at ahead of their batches.
	meetTogether = 256
	// leastMet is the fewest new tables for which that is worth a wait.
	leastMet = 4
	// readsAtOnce is how many of a request's tables are read from the catalog at a time.
	readsAtOnce = 64
	// meetWait is all that it adds to a refusal while the catalog does not answer.
	meetWait = 500 * time.Millisecond
)

// meetTables comes before the batches of some topics are started.
func (c *conn) meetTables(asked []kmsg.ProduceRequestTopic) {
	if len(asked) < leastMet {
		return
	}
	var names []string
	for i := range asked {
		route, err := c.Topics.Route(asked[i].Topic)
		if id, generation, known := c.Writes.Known(route.Table); err != nil || known && c.Topics.HasMet(id, generation) {
			continue
		}
		if c.Auth.Authorize(c.token(), right, route.Table) == nil {
			names = append(names, strings.Clone(route.Table)) // A read may outlast the frame.
		}
	}
	if len(names) < leastMet || c.Writes.Ready() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, meetWait)
	defer cancel()
	finding, findCtx := contain.WithContext(ctx)
	finding.SetLimit(readsAtOnce)
	for _, name := range names {
		finding.Go(func() error {
			_, _ = c.Writes.Find(limit.WithRequest(findCtx, limit.Client{Token: c.token(), Table: name}, nil), name)
			return nil
		})
	}
	_ = finding.Wait() // Each batch meets its own table's failure again, and reports it.
	generations := map[table.ID]uint64{}
	for _, name := range names {
		if id, generation, known := c.Writes.Known(name); known {
			generations[id] = generation
		}
	}
	c.Topics.Meet(ctx, generations)
}

// meetFetched comes between a fetch and the checks that its topics still lead to these tables.
func (c *conn) meetFetched(tables []*consume.Table) {
	generations := map[table.ID]uint64{}
	for _, t := range tables {
		if g := t.Generation; !c.Topics.HasMet(g.Table, g.Number) {
			generations[g.Table] = g.Number
		}
	}
	if len(generations) >= leastMet {
		ctx, cancel := context.WithTimeout(c.ctx, meetWait)
		defer cancel()
		c.Topics.Meet(ctx, generations)
	}
}
