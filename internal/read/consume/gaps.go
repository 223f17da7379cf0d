package consume

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A partition has gaps, where other partitions' records, rejects and removed rows are. This file takes consumers across them.

// controlBatch is the attribute of a batch whose record is for the client, and not for its application.
const controlBatch = 1 << 5

// commitMarker is the record with which Kafka ends a transaction.
var commitMarker = func() []byte {
	key := kmsg.ControlRecordKey{Type: kmsg.ControlRecordKeyTypeCommit}
	r := kmsg.Record{Key: key.AppendTo(nil), Value: new(kmsg.EndTxnMarker).AppendTo(nil)}
	r.Length = int32(len(r.AppendTo(nil)) - 1)
	return r.AppendTo(nil)
}()

// gapBefore returns a batch that takes a consumer on to an offset, and gives its application nothing.
// A batch without records would not do: librdkafka takes it for a record that did not fit, and kafkajs stays where it is.
func gapBefore(offset int64) Batch {
	return newBatch(&kmsg.RecordBatch{
		FirstOffset: offset - 1, Attributes: controlBatch, FirstTimestamp: -1, MaxTimestamp: -1, NumRecords: 1, Records: commitMarker,
	})
}

// maxGaps is how many consumers of one partition can be in different gaps at once, without losing their progress.
const maxGaps = 32

// gaps are stretches in which a partition has no record, with the one that was noted last at the end. They outlive the chunks that
// showed them. So a consumer that asks for the same offset again and again gets across a gap whose chunks don't fit in memory together.
type gaps []span

// end returns that of the gap in which a position lies, or else the position.
func (g gaps) end(position int64) int64 {
	for _, gap := range g {
		if gap.from <= position && position < gap.to {
			return gap.to
		}
	}
	return position
}

// note joins a gap with those that it touches.
func (g *gaps) note(gap span) {
	others := slices.DeleteFunc(*g, func(old span) bool {
		touches := old.from <= gap.to && gap.from <= old.to
		if touches {
			gap = span{min(gap.from, old.from), max(gap.to, old.to)}
		}
		return touches
	})
	*g = append(others[max(len(others)-maxGaps+1, 0):], gap)
}
