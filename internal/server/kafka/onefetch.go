package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// kafka-python's iterator yields a record twice if two brokers' answers have it, as they do when a partition moves while a fetch waits.
// But that client has only one fetch under way for each broker's id, and keeps a connection even when its id gets another address.
// So it is told that one id leads everything, and only the address behind that id changes. journal/r7-kafka-pythons-leaders.md has the options.

// onlyLeader is that id. Its node is listed under its own id too, which leaves the client an idle connection for its other requests.
const onlyLeader = 1

// leadByOneID takes a response in which all partitions have the same leader.
// It leaves that of the library's admin client, which alone asks what it may do. That one looks leaders up in a list of brokers from another answer.
func leadByOneID(q *kmsg.MetadataRequest, response *kmsg.MetadataResponse) {
	if q.IncludeTopicAuthorizedOperations {
		return
	}
	leader, only := int32(-1), []int32{onlyLeader}
	for _, topic := range response.Topics {
		for i := range topic.Partitions {
			p := &topic.Partitions[i]
			leader, p.Leader, p.Replicas, p.ISR = p.Leader, onlyLeader, only, only
		}
	}
	if i := slices.IndexFunc(response.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == leader }); i >= 0 {
		broker := response.Brokers[i]
		broker.NodeID = onlyLeader
		response.Brokers = append(response.Brokers, broker)
	}
}

// release returns an error, which hangs up, if that client asks a node that refuses writes for records while others may serve.
// Only a new connection takes it to the id's new address. The pause lets it read the answers that it has been sent.
func (c *conn) release(request kmsg.Request) error {
	key := kmsg.Key(request.Key())
	if isRead := key == kmsg.Fetch || key == kmsg.ListOffsets; !isRead || !c.kafkaPython.Load() || c.Writes.Ready() == nil {
		return nil
	}
	if c.sleep(readingWait); c.isInOutage() {
		return nil
	}
	return c.Writes.Ready()
}
