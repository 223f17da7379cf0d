package kafka

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/test/cluster"
)

// A client can't split such a request, so one that is refused comes again for ever.
func TestOneRequestMayNameTenThousandTablesWithTheLongestNames(t *testing.T) {
	const tables, atOnce = 10_000, 16
	s := start(t, 1)
	metadata, produce, describe := &kmsg.MetadataRequest{Version: 8}, batch(-1, -1, -1, 1).Request(patience), &kmsg.DescribeConfigsRequest{Version: 3}
	one := produce.Topics[0]
	produce.Topics = nil
	for i := range tables {
		one.Topic = fmt.Sprintf("%s.t%062d", strings.Repeat("n", 63), i)
		metadata.Topics, produce.Topics = append(metadata.Topics, kmsg.MetadataRequestTopic{Topic: new(one.Topic)}), append(produce.Topics, one)
		describe.Resources = append(describe.Resources, kmsg.DescribeConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: one.Topic})
	}
	var creating sync.WaitGroup
	for first := range atOnce {
		creating.Go(func() {
			for admin, i := s.Caller("node-1", patience), first; i < tables; i += atOnce {
				if answer := admin.Call("PUT", "/v1/tables/"+produce.Topics[i].Topic, `{"columns": [{"name": "n", "type": "long"}]}`); answer.Status != http.StatusCreated {
					t.Error(answer)
				}
			}
		})
	}
	creating.Wait()
	s.restart()
	cluster.Eventually(t, patience, func() error {
		for _, topic := range ask[*kmsg.MetadataResponse](s.connect(0), metadata).Topics {
			if len(topic.Partitions) != 16 {
				return fmt.Errorf("%s: %w", *topic.Topic, kerr.ErrorForCode(topic.ErrorCode))
			}
		}
		return nil
	})
	for _, r := range ask[*kmsg.DescribeConfigsResponse](s.connect(0), describe).Resources {
		s.must(kerr.ErrorForCode(r.ErrorCode))
	}
	for c := s.connect(0); len(produce.Topics) > 0; {
		asked := produce.Topics
		answers := ask[*kmsg.ProduceResponse](c, produce).Topics
		produce.Topics = nil
		for i, answer := range answers {
			if err := kerr.ErrorForCode(answer.Partitions[0].ErrorCode); kerr.IsRetriable(err) {
				produce.Topics = append(produce.Topics, asked[i])
			} else {
				s.must(err)
			}
		}
		if len(produce.Topics) == len(asked) {
			t.Fatalf("none of %d batches has landed", len(asked))
		}
	}
}
