package kafka

import (
	"cmp"
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// This file has DeleteRecords, by which Kafka Streams empties its repartition topics.

// Purger is what that needs of *remove.Remover.
type Purger interface {
	Purge(ctx context.Context, name, generation string, starts map[int32]int64, authorize func() (by string, _ error)) error
}

var (
	errOnlyCompacted = errors.New("records can't be deleted by offset from a topic whose cleanup.policy is only compact")
	errBeyondEnd     = errors.New("the offset is below 0 or beyond the partition's end")
)

func (c *conn) deleteRecords(q *kmsg.DeleteRecordsRequest) (kmsg.Response, error) {
	names := namesOf(q.Topics, func(t *kmsg.DeleteRecordsRequestTopic) string { return t.Topic })
	response := q.ResponseKind().(*kmsg.DeleteRecordsResponse)
	response.Topics = make([]kmsg.DeleteRecordsResponseTopic, len(names))
	outcomes, err := c.administer(names, auth.Admin, q.TimeoutMillis, false, func(ctx context.Context, r *topics.Request, i int) (err error) {
		response.Topics[i].Partitions, err = c.purge(ctx, r, q.Topics[i].Partitions)
		return err
	})
	if err != nil {
		return nil, err
	}
	for i, o := range outcomes {
		answer := &response.Topics[i]
		if answer.Topic = names[i]; o.code == 0 {
			continue
		}
		for _, p := range q.Topics[i].Partitions {
			answer.Partitions = append(answer.Partitions, kmsg.DeleteRecordsResponseTopicPartition{Partition: p.Partition, LowWatermark: -1, ErrorCode: o.code})
		}
	}
	return response, nil
}

// purge makes no version if every partition starts high enough already. It replaces an offset of latest by the end that it finds first,
// so that another try takes no records which have come since.
func (c *conn) purge(ctx context.Context, r *topics.Request, asked []kmsg.DeleteRecordsRequestTopicPartition) ([]kmsg.DeleteRecordsResponseTopicPartition, error) {
	route, err := c.Topics.ManagedRoute(ctx, r)
	if err != nil {
		return nil, err
	} else if route.OnlyCompacts {
		return nil, errOnlyCompacted
	}
	ends, err := c.Logs.Ends(ctx, route.Table)
	if err != nil {
		return nil, err
	}
	starts, err := c.Logs.Starts(ctx, limit.Client{Token: c.token(), Table: route.Table}, route.Arrived)
	if err = cmp.Or(err, c.stillLeads(r.Topic, &route, ends.Generation, c.refreshOnce())); err != nil {
		return nil, err
	} else if starts.Generation != ends.Generation {
		return nil, errMoved
	}
	answers, raised := make([]kmsg.DeleteRecordsResponseTopicPartition, len(asked)), map[int32]int64{}
	for i := range asked {
		p, answer := &asked[i], &answers[i]
		if answer.Partition, answer.LowWatermark = p.Partition, -1; !route.Has(p.Partition) {
			answer.ErrorCode = adminCodeOf(errNoPartition).Code
			continue
		}
		start, end := starts.Found[p.Partition].Offset, shifted(ends.Found[p.Partition].Offset, route.Shift, false)
		if p.Offset == latest {
			p.Offset = end
		}
		if p.Offset < 0 || p.Offset > end {
			answer.ErrorCode = adminCodeOf(errBeyondEnd).Code
		} else if answer.LowWatermark = shifted(start, route.Shift, true); p.Offset-route.Shift > start {
			answer.LowWatermark, raised[p.Partition] = p.Offset, max(raised[p.Partition], p.Offset-route.Shift)
		}
	}
	if len(raised) == 0 {
		return answers, nil
	} else if err := c.Purger.Purge(ctx, route.Table, ends.Generation.String(), raised, func() (string, error) { return r.By, r.Stands() }); err != nil {
		return nil, err
	}
	return answers, nil
}
