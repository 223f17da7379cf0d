package kafka

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/table"
)

// A node that refuses writes hangs up, so that its client asks another. But kafka-python's consumer ends if it loses a Metadata request
// while it looks for its coordinator. So its requests wait while no other node serves, as they would on a paused broker.
// If another does, Metadata is still answered for a moment. To answer and hang up would not do, since the client drops what came with the end.
//
// kafka-go's consumer ends after three failed tries to join its group, and only its JoinGroup request waits for long.
// So while no node serves, each names itself as the coordinator, and lets that request wait.
// It also asks only the first node in its list that lets it sign in. So if others may serve, a node that refuses writes names one of those.

const (
	// outageWait is longer than kafka-python waits by default.
	outageWait, outagePoll = 40 * time.Second, 100 * time.Millisecond
	// recoveryWait is how much later than its peers a node may get over an outage.
	recoveryWait = 10 * time.Second
	// partingTime is how much sooner than they it may notice one.
	partingTime = 5 * time.Second
)

// isKafkaPythonsConsumer takes the body of an ApiVersions request. A producer with an id of its user's choice passes too.
func isKafkaPythonsConsumer(software []byte, clientID *string) bool {
	isProducer := clientID != nil && strings.HasPrefix(*clientID, "kafka-python-producer")
	return isKafkaPython(software) && !isProducer
}

func isKafkaPython(software []byte) bool {
	return bytes.Contains(software, []byte("kafka-python")) && !bytes.Contains(software, []byte("confluent"))
}

// respondPatiently is respond, but for that client's sake.
func (c *conn) respondPatiently(request kmsg.Request, r *reply) (kmsg.Response, error) {
	if err := c.release(request); err != nil {
		return nil, err
	}
	var noneServed time.Time
	for began := time.Now(); ; {
		response, err := c.respond(request, r)
		if !c.kafkaPython.Load() || !errors.Is(err, table.ErrUnavailable) {
			if _, isMetadata := request.(*kmsg.MetadataRequest); isMetadata {
				c.parted = time.Time{}
			}
			return response, err
		} else if response != nil { // Its error codes make the client ask for Metadata, which may be the next request already.
			return response, nil
		}
		if len(c.others(c.Brokers())) == 0 {
			noneServed, c.parted = time.Now(), time.Time{}
		}
		if time.Since(noneServed) > recoveryWait {
			if c.parted = cmp.Or(c.parted, time.Now()); time.Since(c.parted) > partingTime {
				return nil, err
			} else if response := c.parting(request); response != nil {
				return response, nil
			}
		} else if time.Since(began) > outageWait {
			return nil, err
		}
		select {
		case <-time.After(outagePoll):
		case <-c.ctx.Done():
			return nil, err
		}
	}
}

// These are the newest versions that kafka-go has.
const kafkaGoFindCoordinator, kafkaGoJoin = 0, 2

// standIn returns the member, if any, that a node which refuses writes names as the coordinator. Any node that serves relays a group's requests.
func (c *conn) standIn(q *kmsg.FindCoordinatorRequest) (none member.Member) {
	if mayBeKafkaGo := q.Version == kafkaGoFindCoordinator && !c.kafkaPython.Load(); !mayBeKafkaGo {
		return none
	}
	members := c.Members()
	if i := slices.IndexFunc(members, func(m member.Member) bool { return m.Address == c.Address }); i >= 0 && c.isInOutage() {
		return members[i]
	}
	if others := c.others(c.Brokers()); len(others) > 0 {
		return others[rand.IntN(len(others))] // Some may be dead by now.
	}
	return none
}

// isInOutage reports whether no node has taken writes a moment ago, and this one takes none yet.
func (s *Server) isInOutage() bool {
	return s.Writes.Ready() != nil && time.Since(*s.joins.noneServedAt.Load()) < recoveryWait
}

// holdJoin returns once a request about a group need not wait for an outage to end.
func (c *conn) holdJoin(request kmsg.Request) {
	if kmsg.Key(request.Key()) != kmsg.JoinGroup || request.GetVersion() > kafkaGoJoin {
		return
	}
	for began := time.Now(); c.isInOutage() && time.Since(began) < outageWait && c.ctx.Err() == nil; c.sleep(outagePoll) {
		if c.heldJoin.Store(true); c.wire.HungUp() { // Its member would hold the group up for a session.
			c.close()
		}
	}
}

// isRecovering reports whether such a consumer may just have met an outage. Its end looks like a join, but must not dismiss it.
func (c *conn) isRecovering() bool {
	produces := c.plain.Load() || c.idempotent.Load()
	return (c.kafkaPython.Load() || c.heldJoin.Load()) && !produces && time.Since(*c.joins.absentAt.Load()) < recoveryWait
}

func (s *Server) others(all []member.Member) []member.Member {
	return slices.DeleteFunc(slices.Clone(all), func(m member.Member) bool { return m.Address == s.Address })
}

// parting answers Metadata, or returns nil. It has no catalog to ask, so it takes each topic to exist. The leaders will tell if one does not.
func (c *conn) parting(request kmsg.Request) kmsg.Response {
	members := slices.DeleteFunc(slices.Clone(c.Members()), func(m member.Member) bool { return m.Kafka == "" })
	q, isMetadata := request.(*kmsg.MetadataRequest)
	if !isMetadata || len(members) == 0 || q.Topics == nil {
		return nil
	}
	leaders := member.View{Members: members}
	for _, better := range [][]member.Member{c.others(members), c.others(c.Brokers())} {
		if len(better) > 0 {
			leaders.Members = better
		}
	}
	response := listingBrokers(q, members)
	for _, asked := range q.Topics {
		if asked.Topic == nil {
			continue
		}
		topic := kmsg.NewMetadataResponseTopic()
		topic.Topic = asked.Topic
		for i := range c.partitionsOf(*asked.Topic) {
			topic.Partitions = append(topic.Partitions, ledBy(i, placement.Pick(&leaders, c.dealtBy(q.Version, *asked.Topic, i))))
		}
		response.Topics = append(response.Topics, topic)
	}
	leadByOneID(q, response)
	return response
}
