package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/server/kafka/group"
)

// Behind a balancer all nodes have one address, so a client can't choose its group's coordinator. The node that
// it reaches therefore relays the request over the mesh. The mesh may lose a message, and a JoinGroup may rightly wait for
// minutes. So the node asks now and then whether the coordinator still has the request. It never sends one twice.

const (
	probeInterval = time.Second
	// answerWait bounds any request but those of a rebalance.
	answerWait = 10 * time.Second
)

type origin struct {
	address string
	serial  uint64
}

// Pending is a request that is under way.
type Pending struct {
	service *Service
	request Request
	to      member.Member
	serial  uint64 // 0 unless it was relayed
	reply   chan group.Reply
	rivalAt atomic.Pointer[time.Time]
}

// Begin does not block. One goroutine's requests reach the coordinator in order. Await must follow.
func (s *Service) Begin(q Request) *Pending {
	p := &Pending{service: s, request: q, to: s.Find(q.Group), reply: make(chan group.Reply, 1)}
	switch body := q.Body.AppendTo(nil); {
	case !group.IsName(q.Group):
		p.refuse(kerr.InvalidGroupID)
	case p.to.Incarnation == 0:
		p.refuse(kerr.NotCoordinator)
	case p.to.Address == s.Address:
		s.serve(q, len(body), p.finish)
	default:
		p.serial = rand.Uint64() | 1
		s.relayed.Store(p.serial, p)
		s.Send(p.to.Address, &pb.GroupMessage{
			Serial: p.serial, Key: int32(q.Body.Key()), Version: int32(q.Body.GetVersion()), Body: body,
			Group: q.Group, Token: []byte(q.Token), ClientId: []byte(q.ClientID), Host: q.Host, Challenge: q.Confirms, Connection: q.Connection,
		})
	}
	return p
}

// finish keeps the first reply that it is given.
func (p *Pending) finish(r group.Reply) {
	if r.RivalAge != 0 {
		p.rivalAt.Store(new(time.Now().Add(-r.RivalAge)))
	}
	select {
	case p.reply <- r:
	default:
	}
}

// Overtaken reports, after Await, whether the member may have committed on another connection since a time.
func (p *Pending) Overtaken(since time.Time) bool {
	at := p.rivalAt.Load()
	return at != nil && !at.Before(since)
}

func (p *Pending) refuse(why *kerr.Error) {
	p.finish(group.Reply{Response: group.Answer(p.request.Body, why.Code)})
}

// Await returns the reply. If the coordinator changes meanwhile or ctx ends, that is one which clients retry.
func (p *Pending) Await(ctx context.Context) group.Reply {
	s, wait := p.service, answerWait
	defer s.relayed.Delete(p.serial)
	if key := kmsg.Key(p.request.Body.Key()); key == kmsg.JoinGroup || key == kmsg.SyncGroup {
		wait += group.MaxRebalance
	}
	began, ticks := time.Now(), time.Tick(tickInterval)
	for probed := began; ; {
		select {
		case r := <-p.reply:
			return r
		case <-ctx.Done():
			p.refuse(kerr.NotCoordinator)
		case now := <-ticks:
			if s.Find(p.request.Group).Incarnation != p.to.Incarnation || now.Sub(began) > wait {
				p.refuse(kerr.NotCoordinator)
			} else if p.serial != 0 && now.Sub(probed) >= probeInterval {
				s.Send(p.to.Address, &pb.GroupMessage{Kind: pb.GroupMessage_PROBE, Serial: p.serial})
				probed = now
			}
		}
	}
}

// Receive takes a peer's message, and does not block.
func (s *Service) Receive(from string, m *pb.GroupMessage) error {
	switch m.Kind {
	case pb.GroupMessage_REQUEST:
		return s.onRequest(origin{from, m.Serial}, m)
	case pb.GroupMessage_PROBE:
		if _, has := s.serving.Load(origin{from, m.Serial}); !has {
			s.Send(from, &pb.GroupMessage{Kind: pb.GroupMessage_LOST, Serial: m.Serial})
		}
	case pb.GroupMessage_ANSWER, pb.GroupMessage_LOST:
		if p, waits := s.relayed.Load(m.Serial); waits {
			p.(*Pending).onAnswer(m)
		}
	}
	return nil
}

func (s *Service) onRequest(from origin, m *pb.GroupMessage) error {
	body := kmsg.RequestForKey(int16(m.Key))
	if body == nil {
		return fmt.Errorf("no Kafka request has the key %d", m.Key)
	}
	body.SetVersion(int16(m.Version))
	if err := body.ReadFrom(m.Body); err != nil {
		return err
	}
	s.serving.Store(from, nil)
	q := Request{Group: m.Group, Body: body, Token: string(m.Token), ClientID: string(m.ClientId), Host: m.Host, Confirms: m.Challenge, Connection: m.Connection}
	s.serve(q, len(m.Body), func(r group.Reply) {
		s.Send(from.address, &pb.GroupMessage{Kind: pb.GroupMessage_ANSWER, Serial: from.serial, Body: r.Response.AppendTo(nil), Challenge: r.Challenge, RivalAge: int64(r.RivalAge)})
		s.serving.Delete(from)
	})
	return nil
}

func (p *Pending) onAnswer(m *pb.GroupMessage) {
	if response := p.request.Body.ResponseKind(); m.Kind == pb.GroupMessage_ANSWER && response.ReadFrom(m.Body) == nil {
		p.finish(group.Reply{Response: response, Challenge: m.Challenge, RivalAge: time.Duration(m.RivalAge)})
	} else {
		p.refuse(kerr.NotCoordinator)
	}
}
