package kafka

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kbin"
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

func TestRequestsThatListTopicsAreBoundedByTheirNumber(t *testing.T) {
	name, value := strings.Repeat("t", 249), new("value")
	for count, want := range map[int]error{maxTopics: nil, maxTopics + 1: errLongRequest} {
		for elements, requests := range map[int][]kmsg.Request{
			1: {
				&kmsg.MetadataRequest{Topics: slices.Repeat([]kmsg.MetadataRequestTopic{{Topic: &name}}, count)},
				&kmsg.DeleteTopicsRequest{TopicNames: slices.Repeat([]string{name}, count)},
			},
			2: {
				&kmsg.DeleteRecordsRequest{Topics: slices.Repeat([]kmsg.DeleteRecordsRequestTopic{{Partitions: make([]kmsg.DeleteRecordsRequestTopicPartition, 1)}}, count)},
				&kmsg.DescribeConfigsRequest{Resources: slices.Repeat([]kmsg.DescribeConfigsRequestResource{{ConfigNames: []string{name}}}, count)},
				&kmsg.AlterConfigsRequest{Resources: slices.Repeat([]kmsg.AlterConfigsRequestResource{{Configs: []kmsg.AlterConfigsRequestResourceConfig{{Value: value}}}}, count)},
				&kmsg.IncrementalAlterConfigsRequest{Resources: slices.Repeat([]kmsg.IncrementalAlterConfigsRequestResource{{
					Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: name}},
				}}, count)},
			},
			3: {&kmsg.CreatePartitionsRequest{Topics: slices.Repeat([]kmsg.CreatePartitionsRequestTopic{{
				Assignment: []kmsg.CreatePartitionsRequestTopicAssignment{{Replicas: []int32{1}}},
			}}, count)}},
			4: {&kmsg.CreateTopicsRequest{Topics: slices.Repeat([]kmsg.CreateTopicsRequestTopic{{
				ReplicaAssignment: []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Replicas: []int32{1}}}, Configs: []kmsg.CreateTopicsRequestTopicConfig{{Value: value}},
			}}, count)}},
		} {
			for _, q := range requests {
				key := kmsg.Key(q.Key())
				for version := range offered[key] + 1 {
					q.SetVersion(version)
					body := q.AppendTo(nil)
					if _, err := itemsOf(key, version, body); !errors.Is(err, want) || countElements(&kbin.Reader{Src: body}, shapes[key]) != elements*count {
						t.Errorf("%s %d of %d topics is miscounted: %v", key.Name(), version, count, err)
					}
				}
			}
		}
	}
}
