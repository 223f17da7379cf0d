package kafka

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func (s site) groupClient(options ...kgo.Opt) *kgo.Client {
	var seeds []string
	for _, node := range s.Info().Role(up.RoleNode) {
		seeds = append(seeds, node.Kafka)
	}
	c, err := kgo.NewClient(append(options, kgo.SeedBrokers(seeds...), kgo.SASL(plain.Auth{User: "any", Pass: s.Info().Token}.AsMechanism()))...)
	s.must(err)
	return c
}

// ledger is what a producer and a group's members have been told.
type ledger struct {
	sync.Mutex
	produced  int
	consumed  map[string]bool
	committed map[int32]int64
}

// consume commits after every poll, and leaves the group when ctx ends.
func (l *ledger) consume(ctx context.Context, t *testing.T, member *kgo.Client) {
	defer member.CloseAllowingRebalance()
	for ; ctx.Err() == nil; member.AllowRebalance() {
		records := member.PollFetches(ctx).Records()
		l.Lock()
		for _, r := range records {
			if l.consumed[string(r.Value)] = true; r.Offset < l.committed[r.Partition] {
				t.Errorf("partition %d has given offset %d after a commit of %d", r.Partition, r.Offset, l.committed[r.Partition])
			}
		}
		l.Unlock()
		if member.CommitRecords(ctx, records...) == nil {
			l.Lock()
			for _, r := range records {
				l.committed[r.Partition] = r.Offset + 1
			}
			l.Unlock()
		}
	}
}

func (l *ledger) produce(ctx context.Context, producer *kgo.Client) {
	defer producer.Close()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		l.Lock()
		record := &kgo.Record{Topic: "t", Key: fmt.Append(nil, l.produced), Value: fmt.Appendf(nil, `{"n":%d}`, l.produced)}
		l.produced++
		l.Unlock()
		producer.Produce(ctx, record, nil)
	}
}

// catchUp returns once the group has had all records so far, and some more.
func (l *ledger) catchUp(t *testing.T, after string) {
	l.Lock()
	began, wanted := time.Now(), l.produced+100
	l.Unlock()
	cluster.Eventually(t, 2*patience, func() error {
		l.Lock()
		defer l.Unlock()
		for n := range wanted {
			if !l.consumed[fmt.Sprintf(`{"n":%d}`, n)] {
				return fmt.Errorf("after %s, no member has had record %d", after, n)
			}
		}
		return nil
	})
	t.Log(after, time.Since(began))
}

func TestAGroupMissesNothingAndRepeatsNothingCommittedWhileMembersAndNodesChange(t *testing.T) {
	s, l := start(t, 3), &ledger{consumed: map[string]bool{}, committed: map[int32]int64{}}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	join := func() (leave func()) {
		ctx, leave := context.WithCancel(ctx)
		member := s.groupClient(kgo.ConsumerGroup("g"), kgo.ConsumeTopics("t"), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.HeartbeatInterval(200*time.Millisecond))
		running.Go(func() { l.consume(ctx, t, member) })
		return leave
	}
	producer := s.groupClient()
	running.Go(func() { l.produce(ctx, producer) })
	join()
	leave := join()
	l.catchUp(t, "the start")
	for round := range 3 {
		victim := nodeName(s.connect(0).coordinator("g"))
		leave()
		if leave = join(); round == 1 {
			s.Pause(victim)
			time.Sleep(4 * time.Second)
			s.Resume(victim)
			l.catchUp(t, "a pause")
		} else {
			s.Kill(victim)
			l.catchUp(t, "a kill")
			s.Restart(victim)
		}
		s.AwaitReady(patience, victim)
	}
}

// BenchmarkManyGroups has 1,000 groups commit 16 offsets once a second each, on S3's latency, and then kills a node. Give it -benchtime 30x for 30 s.
func BenchmarkManyGroups(b *testing.B) {
	const groups = 1000
	c := cluster.Start(b, up.Config{StoreProfile: "s3", CatalogLatency: 2 * time.Millisecond})
	c.Caller("node-1", patience).Expect(b, 201, "PUT", "/v1/tables/t", `{"columns": [{"name": "n", "type": "long"}]}`)
	s := site{new(testing.T), c}
	var clients [groups]client
	for i := range clients {
		clients[i] = s.connect(i % 2)
	}
	// run returns the commits' waits, in order.
	run := func(from, seconds int) []time.Duration {
		var running sync.WaitGroup
		began, waits := time.Now(), make([]time.Duration, groups*seconds)
		for i, client := range clients {
			running.Go(func() {
				q := outsider(fmt.Sprint("g", i)).commitOf("t", 0, 0, "")
				q.Topics[0].Partitions = make([]kmsg.OffsetCommitRequestTopicPartition, 16)
				for n := i; n < len(waits); n += groups {
					for p := range q.Topics[0].Partitions {
						q.Topics[0].Partitions[p] = kmsg.OffsetCommitRequestTopicPartition{Partition: int32(p), Offset: int64(from*groups+n)*1000 + int64(p*n%1000)}
					}
					due := began.Add(time.Duration(n) * time.Second / groups)
					time.Sleep(time.Until(due))
					if err := client.sendCommit(q); err != nil {
						b.Error(err)
					}
					waits[n] = time.Since(due)
				}
			})
		}
		running.Wait()
		if slices.Sort(waits); waits[0] == 0 {
			b.Fatal("a commit has failed")
		}
		return waits
	}
	total := func(series string) float64 {
		return c.Metric("node-1", series) + c.Metric("node-2", series) + c.Metric("node-3", series)
	}
	const writes, calls = `turntable_kafka_group_writes_total{outcome="stored"}`, "turntable_catalog_calls_total"
	run(0, 1)
	writesBefore, callsBefore := total(writes), total(calls)
	waits := run(1, b.N)
	b.ReportMetric((total(writes)-writesBefore)/float64(b.N), "writes/s")
	b.ReportMetric((total(calls)-callsBefore)/float64(b.N), "catalog-calls/s")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	c.Kill("node-3")
	b.ReportMetric(slices.Max(run(1+b.N, 2)).Seconds()*1000, "kill-ms")
}
