package kafka

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// Batches without an id are kept in order only within a connection, and kafkajs keeps its numbers apart only within a broker.
// So a node keeps a partition for such a client from its first batch until that connection has closed, and a join does not
// move it. A client may ask any node for the leaders, so that node first asks all the others what they keep for it.
//
// A first batch may still be on its way. So the client's other partitions stay too, with the brokers that there were when it
// connected, unless it is seen to have an id. Nothing is stored. claim.go guards the order where a partition moves all the same.

const (
	// keptWait is how long a peer's answer is waited for. One that is paused is usually evicted sooner.
	keptWait = 2 * time.Second
	// lateKeptWait is the least that a round of questions gets, if its request has spent keptWait waiting for an earlier round.
	lateKeptWait = keptWait / 4
	// keptGap is the least time between two rounds of questions about one client.
	keptGap = 20 * time.Millisecond
	// maxKeptTopics bounds what is kept for one client, and so an answer. One producer can't ask for the leaders of more.
	maxKeptTopics = maxTopics
	// returnWait is how long a dismissed connection's partitions are kept after it has closed.
	returnWait = time.Minute
	// shedWait is how long nothing is kept for a client that was refused for overload. It must be free to spread out
	// over the nodes that have joined, since with acks=0 it loses what is refused.
	shedWait = time.Minute
)

var errManyKept = table.Invalidf("producers without idempotence that share a token, a host and a client.id may write to %d topics at once: "+
	"turn idempotence on, or give them different ids", maxKeptTopics)

// clientKey is the same on all of a producer's connections. Producers that share one get the same leaders.
// Its upper half stands for the token alone.
type clientKey uint64

// group is one of 1,024 for each token. So made-up client ids neither fill the memory nor touch another token's clients.
func (k clientKey) group() uint64 { return uint64(k >> 22) }

// partitionSet has one bit for each partition, where keptAs says.
type partitionSet = map[uint32]uint32

// keptAs goes by the topic's checksum. Its partitions from 32 on count as another topic.
func keptAs(topic string, partition int32) (sum uint32, bit int32) {
	return table.Checksum([]byte(topic)) + uint32(partition/32), partition % 32
}

// keptPartition counts the connections that keep a partition. since is when the last of them began to.
type keptPartition struct {
	conns int
	since time.Time
}

// keeping is a server's part.
type keeping struct {
	asking    limit.Fresh[clientKey, keepers]
	shedUntil sync.Map // a time for each group of clients that has been refused

	mu        sync.Mutex
	clients   map[clientKey]map[uint32][]keptPartition
	conns     map[clientKey]map[*conn]table.Incarnation // each with its horizon: the newest broker when it signed in
	landing   map[clientKey]int                         // see claim.go
	questions map[uint64]*question
	mute      map[string]bool // the brokers that have let a round run out, and have not answered since
}

// question is one round of asking the peers.
type question struct {
	answers  keepers
	answered chan struct{} // has a value when there are new answers
}

// keepers has what each node keeps for one client, by its peer address.
type keepers map[string]*pb.KeptMessage

// known returns the brokers that there were when the client connected. It returns all if none of those is left, or if the client has an id.
func (k keepers) known(all *member.View) *member.View {
	horizon := uint64(math.MaxUint64)
	for _, answer := range k {
		if answer.Moves {
			return all
		}
		if answer.Horizon != 0 {
			horizon = min(horizon, answer.Horizon)
		}
	}
	old := slices.DeleteFunc(slices.Clone(all.Members), func(m member.Member) bool { return uint64(m.Incarnation) > horizon })
	if len(old) == 0 {
		return all
	}
	return &member.View{Members: old}
}

// among returns the members that keep a partition, or else those in known. With anyPartition, each counts that keeps one.
func (k keepers) among(all, known *member.View, topic string, partition int32, anyPartition bool) *member.View {
	var some []member.Member
	sum, bit := keptAs(topic, partition)
	for _, m := range all.Members {
		if kept := k[m.Address].GetPartitions(); kept[sum]>>bit&1 != 0 || anyPartition && len(kept) > 0 {
			some = append(some, m)
		}
	}
	if len(some) == 0 {
		return known
	}
	return &member.View{Members: some}
}

// identify takes the client's id from the first request after it has signed in.
func (c *conn) identify(id *string) {
	if c.client != 0 || c.token() == "" {
		return
	}
	if id == nil {
		id = new("")
	}
	host, _, _ := net.SplitHostPort(fmt.Sprint(c.wire.RemoteAddr()))
	c.client = clientKey(binary.BigEndian.Uint32(c.owner[:]))<<32 | clientKey(table.Digest(fmt.Appendf(nil, "%x %s %s", c.owner, host, *id))>>32)
	if c.follows {
		c.noteHorizon()
	}
}

func (c *conn) noteHorizon() {
	var horizon table.Incarnation
	for _, m := range c.brokers().Members {
		horizon = max(horizon, m.Incarnation)
	}
	k := &c.keeping
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.conns[c.client] == nil {
		k.conns[c.client] = map[*conn]table.Incarnation{}
	}
	k.conns[c.client][c] = horizon
}

// keep is for each batch of a stream whose partition should not move. It reports whether a Metadata answer could have named another leader until now.
func (c *conn) keep(key streamKey, s *stream) (begins bool, _ error) {
	from := c.keepsFrom(c.client)
	if s.keptSince.After(from) {
		return false, nil
	}
	leadsAll := c.mayBeKafkajs() && len(c.keptFor(c.client)) > 0 // see dealtBy
	k := &c.keeping
	sum, bit := keptAs(key.topic, key.partition)
	k.mu.Lock()
	defer k.mu.Unlock()
	topics := k.clients[c.client]
	if topics == nil {
		topics = map[uint32][]keptPartition{}
		k.clients[c.client] = topics
	}
	if topics[sum] == nil && len(topics) >= maxKeptTopics {
		return false, errManyKept
	}
	if lacks := int(bit) + 1 - len(topics[sum]); lacks > 0 {
		topics[sum] = append(topics[sum], make([]keptPartition, lacks)...)
	}
	p := &topics[sum][bit]
	leads := leadsAll || p.conns > 0 && p.since.After(from)
	if s.keptSince.IsZero() {
		p.conns++
	}
	p.since = time.Now()
	s.keptSince = p.since
	return !leads && p.since.After(from), nil
}

func (c *conn) stopKeeping(key streamKey, s *stream) {
	if !s.keptSince.IsZero() {
		s.keptSince = time.Time{}
		c.keeping.letGo(c.client, key)
	}
}

// letGo is for a kept stream that its connection forgets.
func (k *keeping) letGo(client clientKey, key streamKey) {
	sum, bit := keptAs(key.topic, key.partition)
	k.mu.Lock()
	defer k.mu.Unlock()
	topics := k.clients[client]
	topics[sum][bit].conns--
	if !slices.ContainsFunc(topics[sum], func(p keptPartition) bool { return p.conns > 0 }) {
		delete(topics, sum)
	}
	if len(topics) == 0 {
		delete(k.clients, client)
	}
}

// letAllGo gives a producer that was dismissed time to come back. Otherwise it could hear of a new leader
// just as its first batches on the next connection were on their way here.
func (c *conn) letAllGo() {
	var kept []streamKey
	for key, s := range c.streams {
		if !s.keptSince.IsZero() {
			kept = append(kept, key)
		}
	}
	k, client := &c.keeping, c.client // so that the connection can be freed
	k.mu.Lock()
	if delete(k.conns[client], c); len(k.conns[client]) == 0 {
		delete(k.conns, client)
	}
	k.mu.Unlock()
	letGo := func() {
		for _, key := range kept {
			k.letGo(client, key)
		}
	}
	if c.dismissed.Load() && len(kept) > 0 {
		time.AfterFunc(returnWait, letGo)
	} else {
		letGo()
	}
}

// shed is for a client that has been refused for overload.
func (k *keeping) shed(client clientKey) {
	k.shedUntil.Store(client.group(), time.Now().Add(shedWait))
}

// keepsFrom returns the time from which a client's batches count. Before it the client was free to go elsewhere, and must not be called back.
func (s *Server) keepsFrom(client clientKey) time.Time {
	from := *s.joins.absentAt.Load()
	if shed, ok := s.keeping.shedUntil.Load(client.group()); ok && shed.(time.Time).After(from) {
		return shed.(time.Time)
	}
	return from
}

func (s *Server) keptFor(client clientKey) partitionSet {
	k, kept, from := &s.keeping, partitionSet{}, s.keepsFrom(client)
	k.mu.Lock()
	defer k.mu.Unlock()
	for sum, partitions := range k.clients[client] {
		for i := range partitions {
			if p := &partitions[i]; p.conns > 0 && p.since.After(from) {
				kept[sum] |= 1 << i
			}
		}
	}
	return kept
}

func (s *Server) answerAbout(client clientKey, serial uint64) *pb.KeptMessage {
	answer := &pb.KeptMessage{Serial: serial, Answer: true, Partitions: s.keptFor(client)}
	// A client that was refused for overload must be as free to spread out as one with an id.
	shed, _ := s.keeping.shedUntil.Load(client.group())
	answer.Moves = shed != nil && time.Now().Before(shed.(time.Time))
	s.keeping.mu.Lock()
	defer s.keeping.mu.Unlock()
	for c, horizon := range s.keeping.conns[client] {
		answer.Moves = answer.Moves || c.idempotent.Load()
		if !c.dismissed.Load() {
			answer.Horizon = min(cmp.Or(answer.Horizon, math.MaxUint64), uint64(horizon))
		}
	}
	return answer
}

// Receive takes a message that a peer's door has sent through Config.Send.
func (s *Server) Receive(from string, m *pb.KeptMessage) error {
	if !m.Answer {
		if client := clientKey(m.Client); !s.handsOver(client) {
			s.Send(from, s.answerAbout(client, m.Serial))
		}
		return nil
	}
	s.keeping.mu.Lock()
	defer s.keeping.mu.Unlock()
	delete(s.keeping.mute, from)
	if q := s.keeping.questions[m.Serial]; q != nil {
		q.answers[from] = m
		select {
		case q.answered <- struct{}{}:
		default:
		}
	}
	return nil
}

// keepers returns what the brokers keep for the client, as far as they say so in time.
// It never gives up on a round, which ends by itself. That would lose all the answers, and move every partition.
func (c *conn) keepers() keepers {
	if len(c.brokers().since) < 2 {
		return nil
	}
	s, client, came := c.Server, c.client, time.Now()
	found, _ := s.keeping.asking.Get(c.ctx, client, func() (keepers, error) {
		return s.askPeers(client, max(keptWait-time.Since(came), lateKeptWait)), nil
	})
	return found
}

func (s *Server) askPeers(client clientKey, wait time.Duration) keepers {
	return s.ask(func() []member.Member { return s.joins.roster.Load().Members }, client, wait, keepers{s.Address: s.answerAbout(client, 0)})
}

// ask repeats its question until each of the peers has answered or is no longer one. A mute one is asked only once.
// Otherwise a producer's batches would queue behind one whole wait after another. The answers are added to those in known.
func (s *Server) ask(peers func() []member.Member, client clientKey, wait time.Duration, known keepers) keepers {
	k, ask := &s.keeping, &pb.KeptMessage{Serial: rand.Uint64(), Client: uint64(client)}
	q := &question{answers: known, answered: make(chan struct{}, 1)}
	k.mu.Lock()
	k.questions[ask.Serial] = q
	k.mu.Unlock()
	again, end := time.Tick(brokersPoll), time.After(wait)
	for send, repeats, ended := true, false, false; ; {
		silent := k.silent(q, peers(), repeats, ended)
		if len(silent) == 0 || ended {
			break
		}
		for i := 0; send && i < len(silent); i++ {
			s.Send(silent[i], ask)
		}
		select {
		case <-q.answered:
			send = false
		case <-again:
			send, repeats = true, true
		case <-end:
			ended = true
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.questions, ask.Serial)
	return q.answers
}

// silent returns the addresses whose answers are still wanted. If the round has ended, they are mute from now on.
func (k *keeping) silent(q *question, brokers []member.Member, repeats, ended bool) (addresses []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, m := range brokers {
		if _, answered := q.answers[m.Address]; !answered && (!repeats || !k.mute[m.Address]) {
			addresses = append(addresses, m.Address)
		}
	}
	if ended {
		maps.DeleteFunc(k.mute, func(address string, _ bool) bool {
			return !slices.ContainsFunc(brokers, func(m member.Member) bool { return m.Address == address })
		})
		for _, address := range addresses {
			k.mute[address] = true
		}
	}
	return addresses
}
