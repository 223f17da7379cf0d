package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/read/consume"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// This file turns consumers' requests about topics into questions for package consume, which knows only tables.

const (
	// maxFetchBytes bounds an answer, but for its first batch.
	maxFetchBytes = 8 << 20
	// maxFetchWait is below the time after which clients give a request up. So is searchWait.
	maxFetchWait, searchWait = 20 * time.Second, 20 * time.Second
	// firstFetchOfBatches is the oldest version of Fetch whose clients read record batches.
	firstFetchOfBatches = 4
	// These are the newest that kafka-go and kafka-python 2.0 have. Both would hand a control record to their application.
	kafkaGoFetch, oldKafkaPythonFetch = 10, 4
	// topicsAtOnce is how many of one ListOffsets are searched at a time.
	topicsAtOnce = 8
	// byOffsetSuffix ends the client.id of a consumer that is consume.Fetch.ByOffset.
	byOffsetSuffix = "by-offset"
	// What ListOffsets has in place of a time.
	latest, earliest = -1, -2
)

var (
	errOddTime  = errors.New("an offset can be found only by a time, or at either end")
	errOldFetch = errors.New("consumers need record batches, which came with Kafka 0.11")
)

// readRoute is routeOf for a consumer.
func (c *conn) readRoute(topic string) (topics.Route, error) {
	if err := c.Writes.Ready(); err != nil { // It may be cut off, or about to stop.
		return topics.Route{}, err
	}
	route, err := c.routeFor(c.ctx, topic, auth.Read)
	if err == nil && c.isOneStream(&route) {
		return c.eventsRoute(topic)
	}
	return route, err
}

// stillLeads comes after an answer has been found by a route. A topic that leaves a table raises its generation,
// so however old the node's copy of the topics was, the answer has nothing that the table got afterwards.
// A missing table has no generation, so the copy must be newer than the request then. The request's topics share refresh.
func (c *conn) stillLeads(topic string, route *topics.Route, g scan.Generation, refresh func() error) error {
	if g.Table == 0 {
		if err := refresh(); err != nil {
			return err
		}
	}
	now, err := c.Topics.RouteAt(c.on(route.Table), topic, g.Table, g.Number)
	if err == nil && (now.Table != route.Table || now.Shift != route.Shift || now.Debezium != route.Debezium) {
		return errMoved
	}
	return cmp.Or(err, c.Auth.Authorize(c.token(), auth.Read, route.Table))
}

func (c *conn) refreshOnce() func() error {
	return sync.OnceValue(func() error { return c.Topics.Refresh(c.ctx) })
}

// readCode returns 0 for no error.
func (c *conn) readCode(topic string, route *topics.Route, err error) int16 {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, consume.ErrOutOfRange):
		c.outOfRange.Inc()
		return kerr.OffsetOutOfRange.Code
	case errors.Is(err, consume.ErrMixed):
		c.failedReads.Inc()
		err = fmt.Errorf("%w. If the consumer orders them by their offsets, end its client.id with %s", err, byOffsetSuffix)
		c.readWarnings.Do(func() { c.Log.Warn("a Kafka consumer was refused", "topic", topic, "reason", err) })
		c.noteRefusal(topic, err) // A Fetch's answer has no room for the reason.
		return codeOf(err).Code
	case errors.Is(err, errOldFetch), errors.Is(err, errOddTime):
		return kerr.UnsupportedVersion.Code
	case errors.Is(err, table.ErrInvalid) && route.Table == "":
		return kerr.UnknownTopicOrPartition.Code
	}
	// Consumers give up on most of the other codes that producers retry.
	if code := codeOf(err); code == kerr.UnknownTopicOrPartition || code == kerr.TopicAuthorizationFailed {
		return code.Code
	}
	c.failedReads.Inc()
	c.readWarnings.Do(func() { c.Log.Warn("a Kafka consumer was told to try again", "topic", topic, "reason", err) })
	return kerr.NotLeaderForPartition.Code
}

// shifted returns a topic's offset for its table's. A partition of which nothing has expired starts at 0 in any topic.
func shifted(offset, shift int64, isStart bool) int64 {
	if offset == consume.Unknown {
		return -1
	} else if isStart && offset == 0 {
		return 0
	}
	return offset + shift
}

// fetchedTopic is one topic of a request. partitions has one element for each that was asked for, and Table those that could be.
type fetchedTopic struct {
	consume.Table
	route      topics.Route
	partitions []consume.Partition
}

// fetch has no sessions, so each request names all its partitions. There are no transactions, so every record is committed.
func (c *conn) fetch(q *kmsg.FetchRequest, r *reply) (kmsg.Response, error) {
	f := consume.Fetch{
		Token: c.token(), Unserved: c.unserved, MinBytes: int(q.MinBytes), MaxBytes: min(int(q.MaxBytes), maxFetchBytes),
		Wait: min(time.Duration(q.MaxWaitMillis)*time.Millisecond, maxFetchWait), OnlyRecords: c.misreadsControlBatches(q), ByOffset: c.byOffset.Load(),
	}
	q.Topics = eachTopicOnce(q.Topics)
	fetched, refreshFirst := make([]fetchedTopic, len(q.Topics)), c.refreshOnce()
	for i := range fetched {
		t := &fetched[i]
		if c.readTopic(t, &q.Topics[i], q.Version, refreshFirst); len(t.Partitions) > 0 {
			f.Tables = append(f.Tables, &t.Table)
		}
		if len(t.Partitions) < len(t.partitions) {
			f.Wait = 0
		}
	}
	if len(f.Tables) > 0 {
		if err := c.hold(r, c.Logs.Fetch(c.ctx, &f)/(itemBytes/2)); err != nil { // The records are copied twice.
			c.Logs.Sent(&f)
			return nil, err
		}
		r.fetch, c.unserved = &f, f.Unserved
		c.meetFetched(f.Tables)
	}
	response, refresh := q.ResponseKind().(*kmsg.FetchResponse), c.refreshOnce()
	for i := range fetched {
		response.Topics = append(response.Topics, c.fetchedTopic(q.Topics[i].Topic, &fetched[i], refresh))
	}
	return response, c.sendsElsewhere()
}

// eachTopicOnce joins the entries that have the same topic.
func eachTopicOnce(asked []kmsg.FetchRequestTopic) (joined []kmsg.FetchRequestTopic) {
	places := map[string]int{}
	for _, t := range asked {
		if i, met := places[t.Topic]; met {
			joined[i].Partitions = append(joined[i].Partitions, t.Partitions...)
		} else {
			places[t.Topic], joined = len(joined), append(joined, t)
		}
	}
	return joined
}

// sendsElsewhere returns an error, which closes the connection, if only a new one can lead the client to a node that serves it.
func (c *conn) sendsElsewhere() error {
	if c.Proxied {
		return c.Writes.Ready()
	}
	return nil
}

func (c *conn) readTopic(t *fetchedTopic, asked *kmsg.FetchRequestTopic, version int16, refresh func() error) {
	var err error
	if t.route, err = c.readRoute(asked.Topic); version < firstFetchOfBatches {
		err = errOldFetch
	}
	t.Name, t.MayBeMissing, t.Arrived = t.route.Table, t.route.Evolve, t.route.Arrived
	t.partitions = make([]consume.Partition, len(asked.Partitions))
	for i, from := range asked.Partitions {
		p := &t.partitions[i]
		// An offset from before the topic's move lies in a gap before the table's first record.
		p.Number, p.Offset, p.MaxBytes = from.Partition, max(from.FetchOffset, 0)-t.route.Shift, int(from.PartitionMaxBytes)
		if p.Err = err; err == nil {
			p.Err = c.checkPartition(asked.Topic, &t.route, p.Number, refresh)
		}
		if p.Err == nil && from.FetchOffset < 0 {
			p.Err = consume.ErrOutOfRange
		} else if p.Err == nil {
			t.Partitions = append(t.Partitions, p)
		}
	}
}

func (c *conn) fetchedTopic(name string, t *fetchedTopic, refresh func() error) kmsg.FetchResponseTopic {
	var moved error
	if len(t.Partitions) > 0 {
		// If the node has begun to refuse writes while the fetch waited, the client may have asked another by now.
		moved = cmp.Or(c.stillLeads(name, &t.route, t.Generation, refresh), c.Writes.Ready())
	}
	topic := kmsg.NewFetchResponseTopic()
	topic.Topic, topic.Partitions = name, make([]kmsg.FetchResponseTopicPartition, len(t.partitions))
	for i := range t.partitions {
		p, answer := &t.partitions[i], &topic.Partitions[i]
		answer.Default()
		answer.Partition, answer.HighWatermark, answer.RecordBatches = p.Number, -1, []byte{}
		if answer.ErrorCode = c.readCode(name, &t.route, cmp.Or(moved, p.Err)); answer.ErrorCode != 0 {
			continue
		}
		answer.LogStartOffset, answer.HighWatermark = shifted(p.Start, t.route.Shift, true), shifted(p.End, t.route.Shift, false)
		answer.LastStableOffset, answer.RecordBatches = answer.HighWatermark, slices.Grow(answer.RecordBatches, p.Bytes)
		for _, b := range p.Batches {
			answer.RecordBatches = b.AppendTo(answer.RecordBatches, t.route.Shift)
		}
		c.fetchedBytes.Add(float64(p.Bytes))
	}
	return topic
}

func (c *conn) listOffsets(q *kmsg.ListOffsetsRequest) (kmsg.Response, error) {
	response, deadline := q.ResponseKind().(*kmsg.ListOffsetsResponse), time.Now().Add(searchWait)
	response.Topics = make([]kmsg.ListOffsetsResponseTopic, len(q.Topics))
	var searches errgroup.Group
	searches.SetLimit(topicsAtOnce)
	refresh := c.refreshOnce()
	for i := range q.Topics {
		searches.Go(func() error {
			c.contain(func() { response.Topics[i] = c.listTopic(&q.Topics[i], deadline, refresh) })
			return nil
		})
	}
	err := searches.Wait()
	if c.mayBeLibrdkafka() {
		c.noStarts.pair(q, response)
	}
	return response, cmp.Or(err, c.sendsElsewhere())
}

// listTopic searches once for all the partitions that are asked about the same time.
func (c *conn) listTopic(asked *kmsg.ListOffsetsRequestTopic, deadline time.Time, refresh func() error) kmsg.ListOffsetsResponseTopic {
	route, refusal := c.readRoute(asked.Topic)
	ctx, cancel := context.WithDeadline(c.on(route.Table), deadline)
	defer cancel()
	topic, byTime := kmsg.NewListOffsetsResponseTopic(), map[int64][]int{}
	topic.Topic = asked.Topic
	for i, p := range asked.Partitions {
		answer, err := kmsg.NewListOffsetsResponseTopicPartition(), refusal
		if err == nil {
			err = c.checkPartition(asked.Topic, &route, p.Partition, refresh)
		}
		answer.Partition, answer.ErrorCode = p.Partition, c.readCode(asked.Topic, &route, err)
		if topic.Partitions = append(topic.Partitions, answer); answer.ErrorCode == 0 {
			byTime[p.Timestamp] = append(byTime[p.Timestamp], i)
		}
	}
	for when, some := range byTime {
		var partitions table.PartitionSet
		for _, i := range some {
			partitions |= 1 << asked.Partitions[i].Partition
		}
		found, err := c.findOffsets(ctx, &route, partitions, when)
		if route.Evolve && errors.Is(err, table.ErrNotFound) { // Its first record will make it.
			found, err = c.emptyOffsets(ctx, &route, when)
		} else if errors.Is(err, table.ErrNotFound) && c.mayBeLibrdkafka() && c.mayHaveHadTable(ctx, route.Table) {
			err = errMoved // Told of an unknown topic, it would follow auto.offset.reset, and by default skip to the end.
		}
		err = cmp.Or(c.stillLeads(asked.Topic, &route, found.Generation, refresh), err)
		mayBeStart := when == earliest || when == latest && c.needsReachableEnds(&route)
		for _, i := range some {
			answer := &topic.Partitions[i]
			if answer.ErrorCode = c.readCode(asked.Topic, &route, err); err == nil {
				answer.Offset, answer.Timestamp = shifted(found.Found[answer.Partition].Offset, route.Shift, mayBeStart), found.Found[answer.Partition].Timestamp
				answer.OldStyleOffsets = []int64{answer.Offset}
			}
		}
	}
	return topic
}

// emptyOffsets is for a topic whose table is still to be made. If one has been dropped, the ends must not fall.
func (c *conn) emptyOffsets(ctx context.Context, route *topics.Route, when int64) (empty consume.Offsets, err error) {
	found := consume.Found{Timestamp: -1}
	if when >= 0 {
		found.Offset = consume.Unknown
	} else if when == latest {
		found.Offset, err = c.Topics.FreeOffset(ctx, route)
	}
	for partition := range empty.Found {
		empty.Found[partition] = found
	}
	if err == nil && found.Offset > 0 {
		err = c.keepFormerEnds(ctx, route.Table, found.Offset, &empty)
	}
	return empty, err
}

// keepFormerEnds lowers the ends from a name's free offset to those of its last table, since that may come back without a jump.
func (c *conn) keepFormerEnds(ctx context.Context, name string, free int64, ends *consume.Offsets) error {
	released, err := c.Catalog.LastReleased(ctx, name)
	if delete(released, 0); err != nil || len(released) == 0 { // 0 stands for what a restore has lost.
		return err
	}
	last := slices.MaxFunc(slices.Sorted(maps.Keys(released)), func(a, b table.ID) int { return cmp.Compare(released[a], released[b]) })
	snap, err := c.Catalog.ReadID(catalog.NotShowing(ctx), last, 0)
	if errors.Is(err, table.ErrNotFound) {
		return nil
	} else if err == nil && !snap.Root.Erased && snap.EndOffset() >= free {
		ends.Found, err = c.Logs.EndsOf(ctx, &snap)
	}
	return err
}

func (c *conn) findOffsets(ctx context.Context, route *topics.Route, partitions table.PartitionSet, when int64) (consume.Offsets, error) {
	switch {
	case when == latest && c.needsReachableEnds(route):
		return c.Logs.ReachableEnds(ctx, route.Table, route.Arrived, partitions)
	case when == latest:
		return c.Logs.Ends(ctx, route.Table)
	case when == earliest:
		return c.Logs.Starts(ctx, limit.Client{Token: c.token(), Table: route.Table}, route.Arrived)
	case when < 0:
		return consume.Offsets{}, errOddTime
	}
	return c.Logs.AtTime(ctx, route.Table, partitions, when)
}

// misreadsControlBatches reports whether the client would show one as a record, or may be librdkafka.
// When that closes, it drops the records that it has fetched ahead, but commits the offset of a control batch behind them.
func (c *conn) misreadsControlBatches(q *kmsg.FetchRequest) bool {
	return q.Version == kafkaGoFetch || q.Version == oldKafkaPythonFetch || c.mayBeLibrdkafka()
}

// needsReachableEnds reports whether the client may be a stream processor that gets no control batches, and the topic its changelog.
func (c *conn) needsReachableEnds(route *topics.Route) bool {
	return c.mayBeLibrdkafka() && table.IsManaged(route.Table)
}

func (c *conn) mayBeLibrdkafka() bool { return c.librdkafka.Load() || c.unfamiliar.Load() }

// softwareWithControlBatches is known to commit one only after the records before it.
var softwareWithControlBatches = []string{"apache-kafka-java", "kafka-python", "kgo", "sarama"}

// isUnfamiliar takes an ApiVersions request. A program may give librdkafka any name, and before 1.4 it asked at version 0, which has none.
func isUnfamiliar(version int16, body []byte) bool {
	const firstWithName = 3
	if version < firstWithName {
		return version == 0
	}
	r := kbin.Reader{Src: body}
	kmsg.SkipTags(&r) // of the header
	return !slices.Contains(softwareWithControlBatches, r.CompactString())
}
