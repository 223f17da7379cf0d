//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
)

// kafka is three brokers, each of which is a controller too. A table is a topic, and a row a record.
type kafka struct {
	brokers kgo.Opt
	watched sync.Map // from a parcel to the channel that waits for its record
}

func startKafka(ctx context.Context, s *servers, settings ...string) (system, error) {
	if err := startBrokers(s, settings); err != nil {
		return nil, err
	}
	k := &kafka{brokers: kgo.SeedBrokers(s.address(0), s.address(1), s.address(2))}
	if err := k.createTopics(ctx); err != nil {
		return nil, err
	}
	consumer, err := kafkaClient(ctx, k.brokers, kgo.ConsumeTopics(tableName(probedTable)))
	if err != nil {
		return nil, err
	}
	go k.follow(ctx, consumer)
	return k, nil
}

func startBrokers(s *servers, settings []string) error {
	jars, err := filepath.Abs(filepath.Join(*kafkaJars, "*"))
	if err != nil {
		return err
	}
	s.stopWith = syscall.SIGKILL // the last broker would wait for a quorum
	file := func(i int) string { return fmt.Sprintf("%s/%d.properties", s.dir, i) }
	var formatting errgroup.Group
	for i := range copies {
		formatting.Go(func() error {
			lines := append([]string{
				"process.roles=broker,controller", fmt.Sprint("node.id=", i), fmt.Sprintf("log.dirs=%s/broker-%d", s.dir, i),
				fmt.Sprintf("listeners=PLAINTEXT://%s,CONTROLLER://%s", s.address(i), s.address(copies+i)), "controller.listener.names=CONTROLLER",
				fmt.Sprintf("controller.quorum.voters=0@%s,1@%s,2@%s", s.address(copies), s.address(copies+1), s.address(copies+2)),
				"min.insync.replicas=2", "auto.create.topics.enable=false",
			}, settings...)
			if err := os.WriteFile(file(i), []byte(strings.Join(lines, "\n")), 0o600); err != nil {
				return err
			}
			return s.command("java", "-XX:TieredStopAtLevel=1", "-cp", jars, "kafka.tools.StorageTool", "format", "-t", "dHVybnRhYmxlLWthZmthcw", "-c", file(i)).Run()
		})
	}
	err = formatting.Wait()
	for i := 0; i < copies && err == nil; i++ {
		// The collector's flags are those of Kafka's own start script. Compiler threads must not end, or their time could not be left out.
		err = s.start("java", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch", "-XX:-UsePerfData", "-XX:-UseDynamicNumberOfCompilerThreads",
			"-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:InitiatingHeapOccupancyPercent=35", "-XX:+ExplicitGCInvokesConcurrent",
			"-cp", jars, "kafka.Kafka", file(i))
	}
	return err
}

// partitions returns so many that none has over 1% of the load.
func partitions(table int) int32 {
	return int32(math.Ceil(100 * (shareBefore[table+1] - shareBefore[table])))
}

func (k *kafka) createTopics(ctx context.Context) error {
	admin, err := kafkaClient(ctx, k.brokers)
	if err != nil {
		return err
	}
	if err := await(ctx, func() error {
		cluster, err := kmsg.NewPtrMetadataRequest().RequestWith(ctx, admin)
		if err == nil && len(cluster.Brokers) < copies {
			return errors.New("not all brokers have started")
		}
		return err
	}); err != nil {
		return err
	}
	request := kmsg.NewPtrCreateTopicsRequest()
	for table := range tables {
		request.Topics = append(request.Topics, kmsg.CreateTopicsRequestTopic{Topic: tableName(table), NumPartitions: partitions(table), ReplicationFactor: copies})
	}
	created, err := request.RequestWith(ctx, admin)
	if err != nil {
		return err
	}
	for _, topic := range created.Topics {
		err = errors.Join(err, kerr.ErrorForCode(topic.ErrorCode))
	}
	return err
}

// kafkaClient returns one that lasts as long as ctx.
func kafkaClient(ctx context.Context, options ...kgo.Opt) (*kgo.Client, error) {
	client, err := kgo.NewClient(append(options, kgo.DisableClientMetrics(),
		kgo.RetryBackoffFn(func(int) time.Duration { return backoff }), kgo.MetadataMinAge(backoff), kgo.UnknownTopicRetries(-1))...)
	if err == nil {
		context.AfterFunc(ctx, client.Close)
	}
	return client, err
}

// producer is the client for both Kafka and Turntable's Kafka port. It is idempotent, and keeps to one partition.
// It flushes by hand, so that a write is sent at once and as exactly one batch.
func producer(ctx context.Context, writer, table int, options ...kgo.Opt) (sender, error) {
	partition := func(string) func(*kgo.Record, int) int {
		return func(_ *kgo.Record, partitions int) int { return writer % partitions }
	}
	client, err := kafkaClient(ctx, append(options,
		kgo.DefaultProduceTopic(tableName(table)), kgo.RecordPartitioner(kgo.BasicConsistentPartitioner(partition)),
		kgo.RequiredAcks(kgo.AllISRAcks()), kgo.ProducerLinger(0), kgo.ManualFlushing(), kgo.ProducerBatchCompression(kgo.NoCompression()))...)
	return func(ctx context.Context, w *write) error {
		var answers kgo.FirstErrPromise
		for line := range bytes.Lines(w.ndjson()) {
			client.Produce(ctx, kgo.SliceRecord(line[:len(line)-1]), answers.Promise())
		}
		if err := client.Flush(ctx); err != nil {
			return err
		}
		return answers.Err()
	}, err
}

func (k *kafka) connect(ctx context.Context, writer, table int) (sender, error) {
	return producer(ctx, writer, table, k.brokers)
}

// watch waits for a consumer to get the record, since Kafka has no query.
func (k *kafka) watch(w *write) finder {
	arrived := make(chan []byte, 1)
	k.watched.Store(w.firstParcel(), arrived)
	return func(ctx context.Context) ([]byte, error) {
		select {
		case row := <-arrived:
			return row, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (k *kafka) follow(ctx context.Context, consumer *kgo.Client) {
	for ctx.Err() == nil {
		for record := range consumer.PollFetches(ctx).RecordsAll() {
			var row struct{ Parcel string }
			_ = json.Unmarshal(record.Value, &row) // check finds a damaged one
			if arrived, ok := k.watched.LoadAndDelete(row.Parcel); ok {
				arrived.(chan []byte) <- record.Value
			}
		}
	}
}

func (k *kafka) scan(ctx context.Context, table int, each func([]byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	consumer, err := kafkaClient(ctx, k.brokers, kgo.ConsumeTopics(tableName(table)), kgo.FetchMaxWait(backoff))
	if err != nil {
		return err
	}
	left, err := countRecords(ctx, consumer, table)
	for left > 0 && err == nil {
		fetches := consumer.PollFetches(ctx)
		for record := range fetches.RecordsAll() {
			if err := each(record.Value); err != nil {
				return err
			}
			left--
		}
		err = fetches.Err()
	}
	return err
}

func countRecords(ctx context.Context, client *kgo.Client, table int) (records int64, _ error) {
	topic := kmsg.ListOffsetsRequestTopic{Topic: tableName(table)}
	for partition := range partitions(table) {
		topic.Partitions = append(topic.Partitions, kmsg.ListOffsetsRequestTopicPartition{Partition: partition, CurrentLeaderEpoch: -1, Timestamp: -1})
	}
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = append(request.Topics, topic)
	ends, err := request.RequestWith(ctx, client)
	if err != nil {
		return 0, err
	}
	for _, end := range ends.Topics[0].Partitions {
		records, err = records+end.Offset, errors.Join(err, kerr.ErrorForCode(end.ErrorCode))
	}
	return records, err
}
