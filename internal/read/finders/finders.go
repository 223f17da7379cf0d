// Package finders sends the lookups of a large, busy table to the few nodes that have its index in memory.
//
// Those nodes are the table's finders: one in each zone, at least three, and more if there are very many lookups.
// Every node reports to all others which large tables it has run lookups in. From the reports each works out
// whether it should be a finder, and says so in its own. Other nodes then send it their clients' lookups.
//
// This only spreads work. A finder reads the catalog after a lookup has reached it, as any node would, so its answer is
// never stale. The client's own node checks the token, and runs the lookup itself if no finder does.
// See journal/r7-where-a-lookup-runs.md.
package finders

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/sys/metric"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// FormatFinders lets nodes send pb.LookupMessage. Before it, each node runs its own lookups.
const FormatFinders = table.FormatContracts

// Scanner is what finders need of *scan.Scanner.
type Scanner interface {
	Open(ctx context.Context, name string, q scan.Query) (*scan.Result, error)
	PrepareLookups(ctx context.Context, name string, byField map[table.FieldID]int64) (indexedRows int64, err error)
	Runs(rowindex.Key) rowindex.Runs
}

// Config holds a Service's parts.
type Config struct {
	// Standing returns the members that can take jobs, and whether this node can. It must not block.
	Standing func() (view *member.View, self table.Incarnation, active bool)
	// Hot returns the other roles, which finders keep away from.
	Hot func() placement.Hot
	// ShortOfCPU reports whether requests queue for a core.
	ShortOfCPU func() bool
	// OwnReads returns how many reads this node is running for its own clients.
	OwnReads func() int64
	// Slow reports whether this node is clearly slower than its peers. As a finder, it then gets lookups only if no other is ready.
	Slow func() bool
	// Send may lose the message, and must not block.
	Send    func(address string, m *pb.LookupMessage)
	Scanner Scanner
	// Showing makes a context for reads whose rows go to a client.
	Showing func(context.Context) context.Context
	// Write encodes a read's rows.
	Write func(ctx context.Context, to io.Writer, mediaType string, r *scan.Result) error
	// LargeRows is for tests. It is the size from which a table gets finders.
	LargeRows  int64
	Registerer prometheus.Registerer // optional
}

// Service is one node's part. It is safe for concurrent use.
type Service struct {
	config    Config
	ctx       context.Context
	places    *limit.Limit                  // for peers' lookups
	questions sync.Map                      // an id → chan *pb.LookupMessage_Answer
	answered  *lru.Cache[string, time.Time] // when each address last did; each counts as one
	copying   chan struct{}
	waiting   *limit.Limit // for the lookups that have a place, or wait for one
	passedOn  *limit.Limit // for this node's lookups that finders run
	lookups   *prometheus.CounterVec

	mu       sync.Mutex
	tables   map[string]*busyTable
	owed     map[string]int64 // by address; see owe
	reported bool             // its last report was not empty
}

// New returns a Service that works until ctx ends.
func New(ctx context.Context, c Config) *Service {
	c.LargeRows = cmp.Or(c.LargeRows, rowindex.BlockRows)
	most := tuning.Grown[int64](maxServed)
	s := &Service{
		config: c, ctx: ctx, tables: map[string]*busyTable{}, copying: make(chan struct{}, partsAtOnce),
		waiting:  limit.New(waitingPerPlace*most, 0, errBusy).SetSize(waitingPerPlace*most, most),
		passedOn: limit.New(passedPerPlace*most, passedWait, errBusy).SetSize(passedPerPlace*most, most/4), owed: map[string]int64{},
		answered: lru.New[string, time.Time](lru.Config{Bytes: maxTables}),
		places:   limit.New(most, placeWait, errBusy).SetSize(most, 1+most/8),
		lookups: metric.Counters(c.Registerer, "turntable_forwarded_lookups_total",
			"Lookups that this node has sent to a finder, by whether one answered, all were busy, or it ran them itself after all.", "result"),
	}
	metric.Gauge(c.Registerer, "turntable_finder_tables", "Large tables whose lookups this node runs for the others.", s.found)
	return s
}

// Run sends this node's reports.
func (s *Service) Run() {
	began := time.Now()
	for ticks := time.Tick(reportEvery); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-ticks:
			s.report(time.Since(began) > staleAfter)
		}
	}
}

// Receive takes a message from another node's Service. It does not block.
func (s *Service) Receive(from string, m *pb.LookupMessage) error {
	switch {
	case m.GetReport() != nil:
		s.hear(from, m.GetReport())
	case m.GetQuestion() != nil:
		s.serve(from, m.GetQuestion())
	case m.GetAnswer() != nil:
		s.answered.Add(from, time.Now(), 1)
		if answers, ok := s.questions.LoadAndDelete(m.GetAnswer().Id); ok {
			answers.(chan *pb.LookupMessage_Answer) <- m.GetAnswer()
		}
	}
	return nil
}

// standing returns a nil view if no message may be sent.
func (s *Service) standing() (view *member.View, me member.Member, active bool) {
	view, self, active := s.config.Standing()
	if view == nil || !view.Format.Allows(FormatFinders) {
		return nil, me, false
	}
	me, works := view.Find(self)
	return view, me, active && works
}
