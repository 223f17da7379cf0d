package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

// Consumers describes the Kafka consumer groups that read the hot tables from their first rows on. Each is one franz-go client with its default settings.
type Consumers struct {
	Groups int
	// Late has them begin only after the warm-up, and times their catching up in place of their waits.
	Late bool
}

const (
	classConsume = "consume" // from when a write was due until a group has its last row
	// consumedTables is the hot ones.
	consumedTables = 4
	// timeToJoin is left before the load begins.
	timeToJoin = 5 * time.Second
)

// consumer is one group.
type consumer struct {
	next map[[2]int32]int64 // by table and partition: the offset after the last that it has had
	had  []atomic.Int32     // by write: how many rows
	at   []time.Duration    // by write: when the last came
	// backlog counts the records from before it began, of which the last came at caughtUp.
	backlog         int64
	began, caughtUp time.Duration
}

// consuming is a run's groups.
type consuming struct {
	all   []*consumer
	stop  context.CancelFunc
	ended sync.WaitGroup
}

func (r *run) startConsumers(ctx context.Context) {
	ctx, r.consuming.stop = context.WithCancel(ctx)
	for i := range r.Consumers.Groups {
		c := &consumer{next: map[[2]int32]int64{}, had: make([]atomic.Int32, len(r.plan.Writes)), at: make([]time.Duration, len(r.plan.Writes))}
		r.consuming.all = append(r.consuming.all, c)
		r.consuming.ended.Go(func() {
			if r.Consumers.Late {
				r.await(ctx, r.Warmup)
			}
			if err := r.consume(ctx, c, fmt.Sprint("bench-", r.record.Start.UnixNano(), "-", i)); ctx.Err() == nil {
				r.findings.Add(history.Violationf(history.WrongAnswer, "a Kafka consumer: %v", err))
			}
		})
	}
}

func (r *run) consume(ctx context.Context, c *consumer, group string) error {
	var brokers []string
	for _, node := range r.Nodes {
		brokers = append(brokers, node.Kafka)
	}
	tables := r.record.Tables[:min(consumedTables, len(r.record.Tables))]
	var assigned atomic.Int64
	client, err := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.SASL(plain.Auth{User: "any", Pass: r.Token}.AsMechanism()), kgo.ConsumerGroup(group), kgo.ConsumeTopics(tables...),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { assigned.CompareAndSwap(0, int64(r.now())) }))
	if err != nil {
		return err
	}
	defer client.Close()
	for {
		fetches := client.PollFetches(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		now := r.now()
		c.began = time.Duration(assigned.Load())
		began := r.record.Start.Add(c.began)
		for record := range fetches.RecordsAll() { // The client retries by itself, and an error that lasts shows as missing rows.
			partition := [2]int32{int32(slices.Index(tables, record.Topic)), record.Partition}
			if record.Offset < c.next[partition] {
				continue // It has gone back to its last commit.
			}
			if c.next[partition] = record.Offset + 1; record.Timestamp.Before(began) {
				c.backlog, c.caughtUp = c.backlog+1, now
			}
			switch write, row, err := r.plan.Identify(record.Value); {
			case err != nil:
				return err
			case write == load.Foreign:
			case r.plan.Writes[write].Table != partition[0] || c.had[write].Add(1) != row+1:
				return fmt.Errorf("row %d of %s is out of place at %s/%d/%d", row, r.plan.Key(write), record.Topic, record.Partition, record.Offset)
			default:
				c.at[write] = now
			}
		}
	}
}

// reportConsumers first lets each group get every acknowledged write.
func (r *run) reportConsumers(ctx context.Context, report *Report, end time.Duration) {
	if len(r.consuming.all) == 0 {
		return
	}
	var owed []int32
	for i, fate := range r.record.Fates() {
		if fate.Version != 0 && r.record.Writes[i].Table < consumedTables {
			owed = append(owed, int32(i))
		}
	}
	deadline := time.Now().Add(history.StallLimit)
	for _, c := range r.consuming.all {
		lacks := func(write int32) bool { return c.had[write].Load() < r.plan.Writes[write].Rows }
		for slices.ContainsFunc(owed, lacks) && time.Now().Before(deadline) && ctx.Err() == nil {
			time.Sleep(retryGap)
		}
		if i := slices.IndexFunc(owed, lacks); i >= 0 {
			r.findings.Add(history.Violationf(history.StaleRead, "a Kafka consumer still lacked %s, %v after the last write", r.plan.Key(owed[i]), history.StallLimit))
		}
	}
	r.consuming.stop()
	r.consuming.ended.Wait()
	for _, c := range r.consuming.all {
		if r.Consumers.Late {
			report.Counts.Backlog += c.backlog
			report.CatchUpSeconds = max(report.CatchUpSeconds, (c.caughtUp - c.began).Seconds())
			continue
		}
		for _, write := range owed {
			if due := r.plan.Writes[write].Due; due >= r.Warmup && due < end {
				report.Waits.add(classConsume, fine, c.at[write]-due)
			}
		}
	}
}
