package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// Crew keeps the shards of one run in step.
type Crew interface {
	// AwaitStart is called once this shard is ready. It returns when all are, with the moment at which they begin.
	AwaitStart(ctx context.Context) (time.Time, error)
	// EndBy asks for the load to end early, unless at is 0. It returns the earliest end that any shard has asked for, or 0.
	EndBy(at time.Duration) time.Duration
	// AwaitQuiet is called once this shard's writes are over, and returns when all the others' are.
	AwaitQuiet(ctx context.Context) error
	// Measured is given all that there is before the read-back. The record does not change afterwards, but the report does.
	Measured(*Report, *history.Record)
}

const (
	// The cluster is behind while most writes wait for longer than behindWait.
	behindWait = time.Second
	// endNotice is how long the other shards have to learn of an early end.
	endNotice = 5 * time.Second
)

// noteProgress takes the waits of the writes that were acknowledged since its last call.
func (r *run) noteProgress(recent Waits) {
	if keepsUp := recent.Count() > 0 && recent.Percentile(50) <= float64(behindWait.Milliseconds()); keepsUp || r.now() < r.Warmup {
		r.keptUp.Store(int64(r.now()))
	}
}

// awaitEnd returns at the end of the load, which is earlier than planned if the cluster has collapsed.
func (r *run) awaitEnd(ctx context.Context, end time.Duration) time.Duration {
	for r.Crew != nil && r.await(ctx, min(r.now()+time.Second, end)) && r.now() < end {
		var asked time.Duration
		if r.Collapse > 0 && r.now()-time.Duration(r.keptUp.Load()) > r.Collapse {
			asked = (r.now() + endNotice).Round(time.Second)
		}
		if early := r.Crew.EndBy(asked); early != 0 && early < end {
			r.progressf("the cluster has been behind for %v, so the load ends at %.0f s", r.Collapse, early.Seconds())
			end = max(early, r.now())
		}
	}
	r.await(ctx, end)
	return end
}

// closeRecord moves what was noted of the writes into the record. due is how many of the planned ones there were.
func (r *run) closeRecord(due int) {
	r.record.Attempts, r.record.Writes = r.attempts.drain(), make([]history.Write, due)
	for i, w := range r.plan.Writes[:due] {
		r.record.Writes[i] = history.Write{Due: w.Due, Rows: w.Rows, Table: w.Table}
		if r.kafka != nil {
			r.record.Writes[i].After = r.kafka.batches[i].after
		}
	}
	r.depots.dateSpares(r.record)
	for class, times := range r.timed {
		for _, t := range times.drain() {
			r.timings = append(r.timings, timing{class, t})
		}
	}
}

// spaceCollections lets garbage grow to four times a small heap, since collections would show up as the cluster's
// latency. But an hour's plan and record are gigabytes, and the machine may not have five times that.
func (r *run) spaceCollections() {
	const least, most, garbage = 25, 400, 2 << 30
	if !r.OwnProcess || os.Getenv("GOGC") != "" {
		return
	}
	runtime.GC()
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(live)
	debug.SetGCPercent(int(min(max(100*garbage/max(live[0].Value.Uint64(), 1), least), most)))
}
