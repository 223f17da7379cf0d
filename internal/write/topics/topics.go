// Package topics says which table a Kafka topic leads to. A name that nobody has defined leads to the table of that name.
//
// A batch whose answer was lost must not land again when its topic has moved to another table. So a move takes three steps:
//
//  1. The topic is marked as leaving its table. A node that sees this takes no batches for it.
//  2. That table's generation is raised, so no batch that was prepared earlier can land in it any more.
//  3. The table is noted as a former one of the topic, in which repeats are looked for, and the mark goes.
//
// A node reads the topics again whenever it meets a new generation of a table. So however old its copy is, it can't
// send a batch to the table that a topic has left. Any node can finish a move that another has begun.
package topics

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

const (
	// maxAge is how soon a node sees a change that moves nothing.
	maxAge = time.Second
	// readGap bounds what unknown topics cost the catalog, however fast they are asked for.
	readGap = 5 * time.Millisecond
	// catalogWait leaves time to answer within the 5 s that a cut-off node has.
	catalogWait = 4 * time.Second
	// maxTenures bounds the generations that a node remembers having met.
	maxTenures = 1 << 16
)

// ErrNotFound means that no topic of that name is defined.
var ErrNotFound = errors.New("there is no such topic")

// Catalog is what this package needs of *catalog.Client.
type Catalog interface {
	Topics(ctx context.Context, known *catalog.Topics) (*catalog.Topics, error)
	SwapTopic(ctx context.Context, name string, topic catalog.Topic, forget map[string]catalog.Topic) (bool, error)
	Supersede(ctx context.Context, subject catalog.Subject) (catalog.Precedence, error)
	StartRevision() int64
	Tenures(ctx context.Context, name string) (catalog.Tenures, error)
	LastReleased(ctx context.Context, name string) (map[table.ID]int64, error)
	FreeOffset(ctx context.Context, name string, id table.ID, now table.Epoch) (int64, error)
	Read(ctx context.Context, name string, after uint64) (table.Snapshot, error)
	ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error)
	CreateRoot(ctx context.Context, root table.Root) (table.ID, error)
}

// Config is what a Service stands on.
type Config struct {
	Catalog Catalog
	Alterer alter.Alterer
	Epoch   func() table.Epoch
	Format  func() table.Format
	Limits  Limits
	// AwaitSettings returns once all changes to topics would outlive the catalog.
	AwaitSettings func(context.Context) error
}

// Service is safe for concurrent use.
type Service struct {
	config    Config
	ctx       context.Context
	known     atomic.Pointer[reading]
	reads     limit.Fresh[struct{}, *reading]
	met       *lru.Cache[tenure, struct{}] // those that the table had reached before known was read
	finishing atomic.Bool
}

type reading struct {
	*catalog.Topics
	debezium debeziumTopics
	at       time.Time
}

type tenure struct {
	id         table.ID
	generation uint64
}

// New returns a service that works until ctx ends.
func New(ctx context.Context, c Config) *Service {
	s := &Service{config: c, ctx: ctx, met: lru.New[tenure, struct{}](lru.Config{Bytes: maxTenures})}
	s.reads.Gap = readGap
	s.known.Store(&reading{Topics: new(catalog.Topics)})
	return s
}

// Route is where a topic's batches go.
type Route struct {
	Table    string // a canonical name, though no table may have it
	Evolve   bool
	Debezium bool
	// Partitions is how many it has. MaxBatch is its own limit in bytes, or 0. OnlyCompacts says that its cleanup.policy lacks delete.
	Partitions   int32
	MaxBatch     int64
	OnlyCompacts bool
	// SourceTable is Topic's. OtherDebezium is a second topic of Debezium's that leads to the table, if this is one too.
	SourceTable, OtherDebezium string
	Moving                     bool
	Former                     catalog.Tenures
	// Keys is how they name rows. While Fencing, a batch must wait for NoteMiskeyed.
	Keys    framed.Spelling
	Fencing bool
	// BeforeDeletion is the table that a deleted topic led to.
	BeforeDeletion string
	// See catalog.Topic for these.
	Shift, Arrived int64
	formerShifts   []catalog.FormerShift
}

// Has reports whether the topic has a partition.
func (r *Route) Has(partition int32) bool { return 0 <= partition && partition < r.Partitions }

// TakesSame reports whether a batch that was prepared for one route suits the other.
func (r *Route) TakesSame(other *Route) bool {
	return r.Table == other.Table && r.Evolve == other.Evolve && r.Keys == other.Keys && r.Fencing == other.Fencing &&
		r.Debezium == other.Debezium && r.SourceTable == other.SourceTable && r.OtherDebezium == other.OtherDebezium
}

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9._-]{1,249}$`)

func checkName(name string) error {
	if !namePattern.MatchString(name) || name == "." || name == ".." {
		return table.Invalidf("topic name %.260q must be 1 to 249 letters, digits, dots, underscores or hyphens", name)
	}
	return nil
}

// leadsTo returns nothing for a topic that is not defined, and whose name no table could have but another topic's.
func leadsTo(name string, t *catalog.Topic) string {
	if own := table.CanonicalName(name); t.Table == "" && table.CheckName(own) == nil && !table.IsManaged(own) {
		return own
	}
	return t.Table
}

// Refresh brings the node's copy up to date.
func (s *Service) Refresh(ctx context.Context) error {
	_, err := s.read(ctx)
	return err
}

func (s *Service) read(ctx context.Context) (*reading, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	r, err := s.reads.Get(ctx, struct{}{}, func() (*reading, error) {
		known := s.known.Load()
		all, err := s.config.Catalog.Topics(s.ctx, known.Topics)
		if err == nil && all == known.Topics {
			s.known.Store(&reading{all, known.debezium, time.Now()})
		} else if err == nil {
			s.known.Store(&reading{all, debeziumTopicsOf(all), time.Now()})
		}
		return s.known.Load(), err
	})
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: the catalog did not answer: %w", table.ErrUnavailable, err)
	}
	return r, err
}

// Route goes by the node's copy, however old, and never waits. A caller that would refuse a batch because of the answer must Refresh, and ask again.
func (s *Service) Route(name string) (Route, error) {
	known := s.known.Load()
	t := known.ByName[name]
	route := Route{
		Table: leadsTo(name, &t), Evolve: t.Evolve, Debezium: t.Envelope == Debezium, Moving: t.Leaving != "",
		Former: t.Former, Shift: t.Shift, Arrived: t.Arrived, formerShifts: t.FormerShifts, Partitions: table.Partitions,
		Keys: spellingOf(&t), Fencing: t.Keys == "" && t.Miskeyed == catalog.MiskeyedSeen,
	}
	if t.IsManaged() {
		route.Partitions, route.OnlyCompacts = t.Managed.Partitions, t.Managed.Config[catalog.CleanupPolicy] == "compact"
		if limit, isSet := t.Managed.Config[maxBatch]; isSet {
			route.MaxBatch, _ = strconv.ParseInt(limit, 10, 64) // It was checked when it was set.
			route.MaxBatch = max(route.MaxBatch, 1)
		}
	}
	if route.Debezium {
		route.SourceTable, route.OtherDebezium = t.SourceTable, known.debezium.besides(name, t.Table)
	}
	if t.Deleted != nil {
		route.BeforeDeletion = t.Deleted.Table
	}
	switch {
	case route.Moving:
		s.finishIfAbandoned(name, t)
		return route, fmt.Errorf("%w: topic %s is moving to another table", table.ErrUnavailable, name)
	case route.Table != "":
		return route, nil
	case checkName(name) != nil:
		return route, checkName(name)
	}
	return route, fmt.Errorf("%w: topic %s leads to none; create it with kafka-topics, or define it with turntable topic set", table.ErrNotFound, name)
}

// Names returns those of the defined topics, by the node's copy.
func (s *Service) Names() (names []string) {
	for name, t := range s.known.Load().ByName {
		if t.Table != "" {
			names = append(names, name)
		} else if t.Leaving != "" { // Nobody may ask for it by name again, and its table may be still to drop.
			s.finishIfAbandoned(name, t)
		}
	}
	return names
}

// Count returns how many topics the node's copy has, deleted ones included, and a bound on their partitions.
func (s *Service) Count() (topics, partitions int) {
	all := s.known.Load().ByName
	for _, t := range all {
		if partitions += table.Partitions; t.Managed != nil {
			partitions += max(int(t.Managed.Partitions)-table.Partitions, 0)
		}
	}
	return len(all), partitions
}

// HasMet reports whether the node has read the topics since a table reached a generation.
func (s *Service) HasMet(id table.ID, generation uint64) bool {
	_, met := s.met.Get(tenure{id, generation})
	return met
}

// Meet takes generations that tables have reached. It reads the topics once for all of them, where RouteAt would for each.
// A failure is left for RouteAt to report.
func (s *Service) Meet(ctx context.Context, generations map[table.ID]uint64) {
	if len(generations) == 0 || s.Refresh(ctx) != nil {
		return
	}
	for id, generation := range generations {
		s.met.Add(tenure{id, generation}, struct{}{}, 1)
	}
}

// RouteAt is Route for a batch that has been prepared for a generation of a table. The batch may be sent there only if this leads there too.
func (s *Service) RouteAt(ctx context.Context, name string, id table.ID, generation uint64) (Route, error) {
	if !s.HasMet(id, generation) || time.Since(s.known.Load().at) > maxAge {
		if err := s.Refresh(ctx); err != nil {
			return Route{}, err
		}
		s.met.Add(tenure{id, generation}, struct{}{}, 1)
	}
	return s.Route(name)
}
