package kafka

import (
	"fmt"
	"iter"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/kafka/order"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// This file has what producers and consumers of a managed topic need. table/managed.go says what that is.

// batchOverhead is the bytes of a batch before its records. Kafka counts them against max.message.bytes.
const batchOverhead = 61

var (
	errNoKafkaKey = table.Invalidf("a compacted topic takes no record without a key")
	errOverTopics = fmt.Errorf("%w for the topic's max.message.bytes", order.ErrTooLarge)
)

// readAsBytes makes a row of each record without looking into its value, which the Builder keeps.
func (p *parsing) readAsBytes(out *rows.Records, values iter.Seq[[]byte]) (rows.File, error) {
	for range values {
		if out.IsKeyed() && out.Key() == nil {
			return rows.File{}, errNoKafkaKey
		} else if err := out.AsSent(); err != nil {
			return rows.File{}, err
		}
	}
	return out.File()
}

// checkPartition refuses a managed topic's partition only by a new copy of the topics, since the topic may just have grown.
func (c *conn) checkPartition(topic string, route *topics.Route, partition int32, refresh func() error) error {
	if route.Has(partition) {
		return nil
	} else if partition < 0 || partition >= table.MaxPartitions {
		return errNoPartition
	} else if err := refresh(); err != nil {
		return err
	}
	switch now, err := c.Topics.Route(topic); {
	case err != nil:
		return err
	case !now.Has(partition):
		return errNoPartition
	case now.Table != route.Table:
		return errMoved
	}
	return nil
}
