// Package kafka is the door for Kafka producers. A topic is a table, a record's value is a row,
// and a batch is one write, which goes through package write like any other. Nothing can be consumed.
//
// Package kmsg is the codec. conn.go reads requests and answers them in order, produce.go makes
// writes of their batches, and order.go has the rules that keep a producer from doubling one.
// docs/kafka.md is the user's side.
package kafka

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// Writes is what the door needs of *write.Service.
type Writes interface {
	Ready() error
	Epoch() table.Epoch
	Find(ctx context.Context, name string) (table.ID, error)
	Prepare(ctx context.Context, name string, parse func(table.Schema) (rows.File, error)) (write.Write, error)
	Append(write.Write) (table.Receipt, error)
	FormerTables(ctx context.Context, w *write.Write, since table.Epoch) ([]table.ID, error)
	Landing(ctx context.Context, w write.Write, former []table.ID) (version, head uint64, err error)
}

// Catalog is the part of the catalog that requests reach directly.
type Catalog interface {
	Names(ctx context.Context) ([]string, error)
	NextSerial(ctx context.Context) (uint64, table.Epoch, error)
}

// Config is what a Server stands on.
type Config struct {
	Writes  Writes
	Account *admission.Account
	Catalog Catalog
	Auth    auth.Authorizer
	// Brokers returns the members that take produce requests now.
	Brokers func() []member.Member
	// Secret is the same on all nodes, and ties producer ids to tokens.
	Secret []byte

	TLS        *tls.Config           // nil for plain text
	MaxBody    int64                 // of a batch, compressed or not
	Registerer prometheus.Registerer // optional
	Log        *slog.Logger          // optional
}

const (
	// maxStrangers bounds the connections that have shown no token. The oldest makes room.
	maxStrangers = 8192
	// maxSignedIn bounds the others. One of the token that has most makes room.
	maxSignedIn = 1 << 15
	// ownDescriptors are kept from clients, or half of all if the limit is low.
	ownDescriptors = 4096
	// recheckEvery is how often the tokens of open connections are checked again.
	recheckEvery = 500 * time.Millisecond
	// catalogWait leaves time to answer within the 5 s that a cut-off node has.
	catalogWait = 4 * time.Second
)

// Server is safe for concurrent use.
type Server struct {
	Config
	ctx  context.Context
	stop context.CancelFunc

	ids     producerIDs
	listing limit.Fresh[struct{}, []string]
	batches *prometheus.CounterVec

	remembered atomic.Int64 // streams, by all connections

	// These are lower than their constants if the limit on open files is low.
	strangerLimit, signedInLimit int

	mu        sync.Mutex
	signedIn  int
	byToken   map[string]map[*conn]struct{}
	conns     map[*conn]struct{}
	strangers list.List // of *conn, oldest first
}

// New returns a server that does nothing until Serve is called.
func New(c Config) *Server {
	c.Log = cmp.Or(c.Log, slog.Default())
	s := &Server{
		Config: c, ids: producerIDs{catalog: c.Catalog}, conns: map[*conn]struct{}{},
		batches: promauto.With(c.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "turntable_kafka_batches_total", Help: "Batches from Kafka producers, by the error code that they were answered with.",
		}, []string{"code"}),
	}
	descriptors := socket.DescriptorLimit()
	s.strangerLimit = min(maxStrangers, descriptors/8)
	s.signedInLimit = min(maxSignedIn, max(descriptors/2, descriptors-ownDescriptors)-s.strangerLimit)
	s.byToken = map[string]map[*conn]struct{}{}
	s.ctx, s.stop = context.WithCancel(context.Background())
	promauto.With(c.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "turntable_kafka_connections", Help: "Open connections of Kafka clients."},
		func() float64 { return float64(s.connections()) })
	return s
}

// Serve returns once l is closed.
func (s *Server) Serve(l net.Listener) {
	go s.recheckTokens()
	for {
		raw, err := l.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // most likely for want of file descriptors
			s.Log.Warn("could not accept a Kafka connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		default:
			go s.open(raw).serve()
		}
	}
}

// Close ends every connection.
func (s *Server) Close() {
	s.stop()
	s.mu.Lock()
	open := slices.Collect(maps.Keys(s.conns))
	s.mu.Unlock()
	for _, c := range open {
		c.close()
	}
}

func (s *Server) connections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.conns)
}

func (s *Server) open(raw net.Conn) *conn {
	c := newConn(s, raw)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.strangers.Len() == s.strangerLimit {
		s.strangers.Remove(s.strangers.Front()).(*conn).close()
	}
	s.conns[c], c.stranger = struct{}{}, s.strangers.PushBack(c)
	return c
}

// trust says that a connection has shown a token.
func (s *Server) trust(c *conn, token string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.token = token
	s.strangers.Remove(c.stranger)
	if s.signedIn == s.signedInLimit {
		most := s.byToken[token]
		for _, others := range s.byToken {
			if len(others) > len(most) {
				most = others
			}
		}
		for victim := range most {
			s.signOutLocked(victim)
			victim.close()
			break
		}
	}
	if s.byToken[token] == nil {
		s.byToken[token] = map[*conn]struct{}{}
	}
	s.byToken[token][c] = struct{}{}
	s.signedIn++
}

func (s *Server) signOutLocked(c *conn) {
	own := s.byToken[c.token]
	if _, ok := own[c]; !ok {
		return
	}
	s.signedIn--
	if delete(own, c); len(own) == 0 {
		delete(s.byToken, c.token)
	}
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	s.signOutLocked(c)
	s.strangers.Remove(c.stranger) // which does nothing if it has been removed
}

// recheckTokens closes the connections of tokens that have been revoked. Each request checks its
// token too, so this only takes back what idle connections and unfinished requests hold.
func (s *Server) recheckTokens() {
	for ticks := time.Tick(recheckEvery); s.ctx.Err() == nil; <-ticks {
		byToken := map[string][]*conn{}
		s.mu.Lock()
		for token, own := range s.byToken {
			byToken[token] = slices.Collect(maps.Keys(own))
		}
		s.mu.Unlock()
		// A check may wait for the catalog. Side by side, many of them wait for the same call.
		var checks sync.WaitGroup
		for tokens := range slices.Chunk(slices.Collect(maps.Keys(byToken)), 1+len(byToken)/1024) {
			checks.Go(func() {
				for _, token := range tokens {
					if errors.Is(s.knownToken(token), auth.ErrUnauthenticated) {
						for _, c := range byToken[token] {
							c.close()
						}
					}
				}
			})
		}
		checks.Wait()
	}
}
