package kafka

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestReadRequestsAreBoundedByThePartitionsThatTheyName(t *testing.T) {
	name := strings.Repeat("t", 249)
	for count, want := range map[int]error{maxNamed: nil, maxNamed + 1: errLongRequest} {
		for _, q := range []kmsg.Request{
			&kmsg.FetchRequest{Topics: slices.Repeat([]kmsg.FetchRequestTopic{{Topic: name, Partitions: make([]kmsg.FetchRequestTopicPartition, 1)}}, count)},
			&kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: name, Partitions: make([]kmsg.ListOffsetsRequestTopicPartition, count)}}},
			&kmsg.ListOffsetsRequest{Topics: slices.Repeat([]kmsg.ListOffsetsRequestTopic{{Topic: name, Partitions: make([]kmsg.ListOffsetsRequestTopicPartition, 1)}}, count)},
		} {
			key := kmsg.Key(q.Key())
			for version := range offered[key] + 1 {
				q.SetVersion(version)
				if items, err := itemsOf(key, version, q.AppendTo(nil)); !errors.Is(err, want) || err == nil && items < count/2 {
					t.Errorf("%s %d of %d partitions is charged %d items: %v", key.Name(), version, count, items, err)
				}
			}
		}
	}
}
