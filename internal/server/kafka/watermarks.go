package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/table"
)

// For a partition's watermarks, librdkafka sends two ListOffsets requests at once: one for its start, and then one for its end.
// If an error for the start reaches it together with the end, it forgets the error, and tells its application that the partition starts at its end.
// So once a start has failed, the next question for that partition's end fails too.

// maxFailedStarts is more than the threads with which a program is likely to ask at once.
const maxFailedStarts = 64

// failedStarts has the last partitions of one connection whose start has failed, and whose end has not been asked for since.
type failedStarts []topicPartition

type topicPartition struct {
	topic     uint64 // its digest, since a name that failed may be long
	partition int32
}

// pair notes a failed start, or turns the end that follows it into a failure.
func (f *failedStarts) pair(q *kmsg.ListOffsetsRequest, response *kmsg.ListOffsetsResponse) {
	if len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return
	}
	when, answer := q.Topics[0].Partitions[0].Timestamp, &response.Topics[0].Partitions[0]
	asked := topicPartition{table.Digest([]byte(q.Topics[0].Topic)), answer.Partition}
	switch i := slices.Index(*f, asked); {
	case when == earliest && answer.ErrorCode != 0:
		*f = append((*f)[max(len(*f)-maxFailedStarts+1, 0):], asked)
	case when == earliest: // Any earlier failure had no end after it.
		*f = slices.DeleteFunc(*f, func(failed topicPartition) bool { return failed == asked })
	case when == latest && i >= 0:
		if *f = slices.Delete(*f, i, i+1); answer.ErrorCode == 0 {
			answer.ErrorCode, answer.Offset, answer.OldStyleOffsets = kerr.NotLeaderForPartition.Code, -1, nil
		}
	}
}
