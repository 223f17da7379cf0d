package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAPartitionsEndFailsOnceAfterItsStart(t *testing.T) {
	var f failedStarts
	ask := func(partition int32, when int64, code int16) int16 {
		q := &kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{
			Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: partition, Timestamp: when}},
		}}}
		r := &kmsg.ListOffsetsResponse{Topics: []kmsg.ListOffsetsResponseTopic{{
			Topic: "t", Partitions: []kmsg.ListOffsetsResponseTopicPartition{{Partition: partition, ErrorCode: code}},
		}}}
		f.pair(q, r)
		return r.Topics[0].Partitions[0].ErrorCode
	}
	again, unknown := kerr.NotLeaderForPartition.Code, kerr.UnknownTopicOrPartition.Code
	for i, step := range []struct {
		partition   int32
		when        int64
		found, told int16
	}{
		{0, earliest, unknown, unknown}, {1, latest, 0, 0}, {0, 1000, 0, 0}, {0, latest, 0, again}, {0, latest, 0, 0},
		{0, earliest, unknown, unknown}, {0, latest, unknown, unknown}, {0, latest, 0, 0},
		{0, earliest, again, again}, {0, earliest, again, again}, {0, earliest, 0, 0}, {0, latest, 0, 0},
	} {
		if told := ask(step.partition, step.when, step.found); told != step.told {
			t.Errorf("step %d got the code %d, and not %d", i, told, step.told)
		}
	}
	for partition := range int32(2 * maxFailedStarts) {
		ask(partition, earliest, unknown)
	}
	if len(f) != maxFailedStarts {
		t.Errorf("%d failures are remembered", len(f))
	}
}
