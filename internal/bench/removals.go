package bench

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

const (
	classDelete  = "delete"
	mostRetained = 4
)

type rowOf struct{ write, row int32 }

// removals is what a run with Retention has asked to be removed.
type removals struct {
	// deleted has each row that a delete was sent for, and whether that was acknowledged.
	deleted map[rowOf]bool
	// written has the acknowledged writes of each table with retention, oldest first.
	written [mostRetained][]int32
	// ended is when retention was off again.
	ended time.Duration
}

// retainedTables returns how many of the first tables have retention.
func (r *run) retainedTables() int {
	if r.Retention == 0 {
		return 0
	}
	return min(mostRetained, len(r.record.Tables))
}

// remove sends a request that can remove rows, which needs its table's generation.
func (c *cluster) remove(ctx context.Context, node int, method, table, path, body string) error {
	const generation = "Turntable-Generation"
	meant := http.Header{}
	err := c.get(ctx, node, "/v1/tables/"+table, func(r *http.Response) error {
		meant.Set(generation, r.Header.Get(generation))
		return discard(r)
	})
	if err != nil {
		return err
	}
	return c.callWith(ctx, node, method, "/v1/tables/"+table+path, body, meant, discard)
}

func (r *run) setRetention(ctx context.Context, rule string) error {
	for _, name := range r.record.Tables[:r.retainedTables()] {
		err := r.cluster.persist(ctx, attemptTimeout, func(ctx context.Context, node int) error {
			return r.cluster.remove(ctx, node, http.MethodPatch, name, "", `{"retention": `+rule+`}`)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// endRetention keeps the tables still while they are checked.
func (r *run) endRetention(ctx context.Context) error {
	err := r.setRetention(ctx, "null")
	r.removals.ended = r.now()
	return err
}

// deleteParcel takes one of a table's newest rows, which retention has not had yet.
func (r *run) deleteParcel(ctx context.Context, table int) error {
	const newest = 2000
	r.mu.Lock()
	written := r.removals.written[table]
	if len(written) == 0 {
		r.mu.Unlock()
		return nil
	}
	write := written[len(written)-1-rand.IntN(min(len(written), newest))]
	chosen := rowOf{write, rand.Int32N(r.plan.Writes[write].Rows)}
	r.mu.Unlock()
	path := "/rows?where=parcel.eq." + string(r.plan.AppendParcel(nil, write, chosen.row))
	err := r.cluster.remove(ctx, rand.IntN(len(r.links)), http.MethodDelete, r.record.Tables[table], path, "")
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.removals.deleted == nil {
		r.removals.deleted = map[rowOf]bool{}
	}
	r.removals.deleted[chosen] = r.removals.deleted[chosen] || err == nil
	return err
}

// checkRemovals reads what is left of a table with retention, since its earlier versions lack the
// expired rows. It takes the counts out of chain's deletes, which the record does not have.
func (r *run) checkRemovals(ctx context.Context, table int, chain []history.Version) (rows int64, _ error) {
	var seen map[rowOf]int
	err := r.cluster.persist(ctx, windowTimeout, func(ctx context.Context, node int) error {
		seen = map[rowOf]int{}
		return r.eachRow(ctx, &history.Read{Table: int32(table), Node: int16(node)}, "", func(write, row int32) { seen[rowOf{write, row}]++ }, nil)
	})
	if err != nil {
		return 0, err
	}
	name := r.record.Tables[table]
	for write, fate := range r.record.Fates() {
		w := r.record.Writes[write]
		young := r.plan.Start().Add(w.Due - load.OldestScan + r.Retention).After(r.record.Start.Add(r.removals.ended))
		for row := int32(0); int(w.Table) == table && row < w.Rows; row++ {
			at := rowOf{int32(write), row}
			switch gone, asked := r.removals.deleted[at]; {
			case seen[at] > 1 || seen[at] == 1 && gone:
				r.findings.Add(history.Violationf(history.Doubled, "table %s has row %d of write %s %d times; deleted: %v", name, row, r.plan.Key(at.write), seen[at], gone))
			case seen[at] == 0 && young && !asked && fate.Version != 0:
				r.findings.Add(history.Violationf(history.Unasked, "table %s lacks row %d of write %s", name, row, r.plan.Key(at.write)))
			}
		}
	}
	expired := false
	for i := range chain {
		expired, chain[i].Removed = expired || chain[i].Kind == "expire", 0
	}
	if !expired {
		r.findings.Add(history.Violationf(history.Unproven, "no row of %s expired: run for longer, or with a shorter retention", name))
	}
	return int64(len(seen)), nil
}
