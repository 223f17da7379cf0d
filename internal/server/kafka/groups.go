package kafka

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/kafka/coordinator"
	"github.com/turntable-db/turntable/internal/server/kafka/group"
	"github.com/turntable-db/turntable/internal/table"
)

// This file hands consumer groups' requests to package coordinator. A connection is read on while they wait,
// because a consumer may commit after every poll, faster than one commit after another can be stored.

const (
	// maxGroupRequest has room for a group that reads a thousand topics.
	maxGroupRequest = 512 << 10
	// A request that names many groups asks about groupsAtOnce of them at a time, until their answers come to maxGroupsAnswer.
	groupsAtOnce, maxGroupsAnswer = 32, 16 << 20
)

var errEarlierIncarnation = errors.New("the node has been out of the view since the client connected")

// isAboutGroups leaves out FindCoordinator and ListGroups, which need no coordinator.
func isAboutGroups(key kmsg.Key) bool {
	return slices.Contains([]kmsg.Key{
		kmsg.JoinGroup, kmsg.SyncGroup, kmsg.Heartbeat, kmsg.LeaveGroup, kmsg.OffsetCommit, kmsg.OffsetFetch,
		kmsg.OffsetDelete, kmsg.DescribeGroups, kmsg.DeleteGroups,
	}, key)
}

// serving returns an error, which closes the connection, unless the node has been a working member for as long as it has had it.
// Only a new connection lets a balancer choose another node. And a request that has lain in a paused node must go no further.
func (c *conn) serving() error {
	if err := c.Writes.Ready(); err != nil {
		return err
	} else if c.Writes.Status().Self != c.incarnation {
		return errEarlierIncarnation
	}
	return nil
}

// askGroups starts on a request for which isAboutGroups holds.
func (c *conn) askGroups(correlation int32, clientID *string, request kmsg.Request, body []byte) error {
	if len(body) > maxGroupRequest {
		return errLongRequest
	}
	weight := maxOpenBatches/2 + 1 // as for any answer that can be large
	if key := kmsg.Key(request.Key()); key == kmsg.OffsetCommit || key == kmsg.Heartbeat {
		weight = 0
	} else {
		c.commits.unanswered.Wait() // or it could overtake one that is challenged
	}
	r, err := c.reserve(correlation, weight)
	if err != nil {
		return err
	}
	c.holdJoin(request)
	if err := errors.Join(c.hold(r, min(len(body), maxOtherRequest)/smallestItem), c.knownToken(c.token()), c.serving(), c.ctx.Err()); err != nil {
		return err
	}
	if request.ReadFrom(body) != nil {
		return errMalformed
	}
	q := coordinator.Request{Body: request, Token: c.token(), Connection: c.serial}
	if q.Host, _, _ = net.SplitHostPort(fmt.Sprint(c.wire.RemoteAddr())); clientID != nil {
		q.ClientID = strings.Clone(*clientID) // or a member would keep the whole frame
	}
	if bytes := groupListBytes(request); bytes == 0 {
		r.later = c.begin(q)
	} else if r.response, err = c.build(r, kmsg.Key(request.Key()), bytes, func() (kmsg.Response, error) {
		if err := c.serving(); err != nil { // It may have waited.
			return nil, err
		}
		return c.begin(q)(), nil
	}); err != nil {
		return err
	}
	c.queue(r)
	return nil
}

// begin returns a function that waits for the response.
func (c *conn) begin(q coordinator.Request) func() kmsg.Response {
	switch body := q.Body.(type) {
	case *kmsg.OffsetCommitRequest:
		return c.throttleCommit(c.commit(q, body))
	case *kmsg.DescribeGroupsRequest:
		return func() kmsg.Response { return c.describeGroups(q, body) }
	case *kmsg.DeleteGroupsRequest:
		return func() kmsg.Response { return c.deleteGroups(q, body) }
	case *kmsg.JoinGroupRequest:
		q.Group = body.Group
	case *kmsg.SyncGroupRequest:
		q.Group = body.Group
	case *kmsg.HeartbeatRequest:
		q.Group = body.Group
	case *kmsg.LeaveGroupRequest:
		q.Group = body.Group
	case *kmsg.OffsetFetchRequest:
		if q.Group = body.Group; body.Topics == nil {
			return func() kmsg.Response { return c.allOffsets(q) }
		}
	case *kmsg.OffsetDeleteRequest:
		q.Group = body.Group
	}
	pending := c.Groups.Begin(q)
	return func() kmsg.Response { return pending.Await(c.ctx).Response }
}

// allOffsets leaves out the topics and partitions that are not there now. Kafka has no offsets for those, and its tools fail at them.
func (c *conn) allOffsets(q coordinator.Request) kmsg.Response {
	response := c.Groups.Begin(q).Await(c.ctx).Response.(*kmsg.OffsetFetchResponse)
	ctx, cancel := context.WithTimeout(c.on(""), catalogWait)
	defer cancel()
	refresh, all := sync.OnceValue(func() error { return c.Topics.Refresh(ctx) }), response.Topics
	if len(all) == 0 || refresh() != nil {
		return response
	}
	response.Topics = nil
	for _, t := range all {
		if c.checkCommitted(ctx, t.Topic, refresh) == kerr.UnknownTopicOrPartition.Code {
			continue
		} else if route, err := c.Topics.Route(t.Topic); err == nil {
			t.Partitions = slices.DeleteFunc(t.Partitions, func(p kmsg.OffsetFetchResponseTopicPartition) bool { return !route.Has(p.Partition) })
		}
		if len(t.Partitions) > 0 {
			response.Topics = append(response.Topics, t)
		}
	}
	return response
}

// commit answers by itself for the partitions that are not there, or that the token may not read.
func (c *conn) commit(q coordinator.Request, asked *kmsg.OffsetCommitRequest) func() kmsg.Response {
	ctx, cancel := context.WithTimeout(c.on(""), catalogWait)
	defer cancel()
	refresh := sync.OnceValue(func() error { return c.Topics.Refresh(ctx) })
	response, allowed := group.Answer(asked, 0).(*kmsg.OffsetCommitResponse), *asked
	allowed.Topics = nil
	var open []*int16
	for i, t := range asked.Topics {
		code, kept := c.checkCommitted(ctx, t.Topic, refresh), kmsg.OffsetCommitRequestTopic{Topic: t.Topic}
		route, _ := c.Topics.Route(t.Topic)
		for j, p := range t.Partitions {
			result := &response.Topics[i].Partitions[j].ErrorCode
			if *result = code; code != 0 {
				continue
			} else if err := c.checkPartition(t.Topic, &route, p.Partition, refresh); errors.Is(err, errNoPartition) {
				*result = kerr.UnknownTopicOrPartition.Code
				continue
			} else if err != nil {
				*result = coordinator.CodeOf(err).Code
				continue
			}
			kept.Partitions, open = append(kept.Partitions, p), append(open, result)
		}
		if len(kept.Partitions) > 0 {
			allowed.Topics = append(allowed.Topics, kept)
		}
	}
	if len(open) == 0 {
		return func() kmsg.Response { return response }
	}
	await := c.beginCommit(q, &allowed)
	return func() kmsg.Response {
		code := await()
		for _, result := range open {
			*result = code
		}
		return response
	}
}

// checkCommitted returns an error code. refresh brings the node's copy of the topics up to date.
func (c *conn) checkCommitted(ctx context.Context, topic string, refresh func() error) int16 {
	check := func() error {
		route, err := c.Topics.Route(topic)
		if route.Table == "" {
			return err
		}
		if err = c.Auth.Authorize(c.token(), auth.Read, route.Table); err == nil && !route.Evolve {
			_, err = c.Writes.Find(ctx, route.Table)
		}
		return err
	}
	err := check()
	if err != nil {
		if err = refresh(); err == nil {
			err = check()
		}
	}
	switch {
	case err == nil:
		return 0
	case errors.Is(err, auth.ErrForbidden):
		return kerr.TopicAuthorizationFailed.Code
	case errors.Is(err, table.ErrNotFound), errors.Is(err, table.ErrInvalid):
		return kerr.UnknownTopicOrPartition.Code
	}
	return coordinator.CodeOf(err).Code
}

// askEach makes a request for each of some groups, since they may have different coordinators.
func (c *conn) askEach(q coordinator.Request, names []string, about func(name string) kmsg.Request) (responses []kmsg.Response) {
	size := 0
	for some := range slices.Chunk(names, groupsAtOnce) {
		var all []*coordinator.Pending
		for _, name := range some {
			if q.Group, q.Body = name, about(name); size < maxGroupsAnswer && c.ctx.Err() == nil && c.serving() == nil {
				all = append(all, c.Groups.Begin(q))
			} else {
				responses = append(responses, group.Answer(q.Body, kerr.CoordinatorLoadInProgress.Code))
			}
		}
		for _, pending := range all {
			response := pending.Await(c.ctx).Response
			responses, size = append(responses, response), size+len(response.AppendTo(nil))
		}
	}
	return responses
}

func (c *conn) describeGroups(q coordinator.Request, asked *kmsg.DescribeGroupsRequest) kmsg.Response {
	response := asked.ResponseKind().(*kmsg.DescribeGroupsResponse)
	for _, r := range c.askEach(q, asked.Groups, func(name string) kmsg.Request {
		return &kmsg.DescribeGroupsRequest{Version: asked.Version, Groups: []string{name}}
	}) {
		response.Groups = append(response.Groups, r.(*kmsg.DescribeGroupsResponse).Groups...)
	}
	if asked.IncludeAuthorizedOperations {
		tellGroupRights(response)
	}
	return response
}

func (c *conn) deleteGroups(q coordinator.Request, asked *kmsg.DeleteGroupsRequest) kmsg.Response {
	response := asked.ResponseKind().(*kmsg.DeleteGroupsResponse)
	for _, r := range c.askEach(q, asked.Groups, func(name string) kmsg.Request {
		return &kmsg.DeleteGroupsRequest{Version: asked.Version, Groups: []string{name}}
	}) {
		response.Groups = append(response.Groups, r.(*kmsg.DeleteGroupsResponse).Groups...)
	}
	return response
}

func (c *conn) findCoordinator(q *kmsg.FindCoordinatorRequest) (kmsg.Response, error) {
	r := q.ResponseKind().(*kmsg.FindCoordinatorResponse)
	r.NodeID, r.Port = -1, -1
	if q.CoordinatorType != 0 { // Producers report this code to their callers. Most others they retry for ever.
		r.ErrorCode, r.ErrorMessage = kerr.TransactionalIDAuthorizationFailed.Code, new("Turntable has no transactions. Leave out transactional.id, and use idempotence")
		return r, nil
	}
	found := c.Groups.Find(q.CoordinatorKey)
	if err := c.Writes.Ready(); err != nil { // Its view may be old. Losing the connection makes the client ask another node.
		if found = c.standIn(q); found.Kafka == "" {
			return nil, err
		}
	}
	switch err := c.Auth.Authorize(c.token(), auth.Read, ""); {
	case err != nil:
		r.ErrorCode, r.ErrorMessage = coordinator.CodeOf(err).Code, new(err.Error())
	case found.Incarnation == 0:
		r.ErrorCode, r.ErrorMessage = kerr.CoordinatorNotAvailable.Code, new("no node coordinates consumer groups yet. After an upgrade, run turntable finish-upgrade")
	default:
		host, port, _ := net.SplitHostPort(found.Kafka) // the node joined them itself
		number, _ := strconv.ParseUint(port, 10, 16)
		r.NodeID, r.Host, r.Port = brokerID(found), host, int32(number)
	}
	return r, nil
}

// listGroups shows those that are coordinated at this node's address. Clients ask every broker, and put the lists together.
// Java's gets all from each, and drops the repeats. It keeps a connection to the node that stood in for another, when that is back. See former.go.
func (c *conn) listGroups(q *kmsg.ListGroupsRequest) (kmsg.Response, error) {
	groups, err := c.Directory.List(c.ctx, c.token())
	isHere := c.Groups.AtThisBroker()
	if err != nil || isHere == nil {
		return group.Answer(q, coordinator.CodeOf(err).Code), c.Writes.Ready()
	}
	response := q.ResponseKind().(*kmsg.ListGroupsResponse)
	for _, g := range groups {
		if c.java.Load() || isHere(g.Name) {
			response.Groups = append(response.Groups, kmsg.ListGroupsResponseGroup{Group: g.Name, ProtocolType: g.ProtocolType})
		}
	}
	return response, nil
}
