package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/cluster/placement"
)

// Java's admin client of Kafka 4.0 and 4.1 remembers partitions' leaders, and waits for ever for one that is no longer listed (KAFKA-20673).
// Connect and MirrorMaker then can't read their own topics to the end, and Streams purges nothing. Any node serves any partition,
// so that client goes on hearing of a former broker's id, with a live node's address.

// maxFormer is how many former brokers a node remembers.
const maxFormer = 64

// formerAfter returns the ids of the former brokers, oldest first, once r has been replaced by next.
func (r *roster) formerAfter(next *roster) []int32 {
	former := slices.Clone(r.former)
	for _, m := range r.Members {
		if id := brokerID(m); !slices.Contains(former, id) {
			former = append(former, id)
		}
	}
	for _, m := range next.Members {
		former = slices.DeleteFunc(former, func(id int32) bool { return id == brokerID(m) })
	}
	return former[max(len(former)-maxFormer, 0):]
}

// mayBeJavasAdmin goes by how that client asks for the brokers, which is without topics.
func (c *conn) mayBeJavasAdmin(q *kmsg.MetadataRequest) bool {
	return c.java.Load() && q.Topics != nil && len(q.Topics) == 0
}

// listingFormer is listingBrokers for that client.
func listingFormer(q *kmsg.MetadataRequest, r *roster) *kmsg.MetadataResponse {
	response := listingBrokers(q, r.Members)
	for _, id := range r.former {
		standIn := brokerID(placement.Pick(&r.View, uint64(id)))
		broker := response.Brokers[slices.IndexFunc(response.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == standIn })]
		broker.NodeID = id
		response.Brokers = append(response.Brokers, broker)
	}
	return response
}
