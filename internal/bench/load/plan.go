// Package load plans the Harrowgate load: which write is due when, to which table and
// through which node, and what is in its rows. It does no I/O.
//
// The whole run is planned before it starts. Sending then takes no lock and no random
// number, and any row that is read back can be made again and compared, so no body is kept.
package load

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"
)

// The Harrowgate load at scale 1.
const (
	Rate   = 3000 // writes a second
	Tables = 400
	Depots = 30000

	hotTables = 4
	hotShare  = 0.1 // of all writes, for each hot table
	leastRows = 10
	mostRows  = 30
	slowEvery = 10
)

// Names is how writes name themselves.
type Names string

// The ways to name writes.
const (
	ByKey      Names = "key"
	ByProducer Names = "producer"
	Mixed      Names = "mixed" // half of the depots each way
)

// Traffic is one way in which the load is uneven. They can be combined.
type Traffic string

// The kinds of uneven traffic.
const (
	// Bursts sends one second in five at three times the rate, and the rest at half of it.
	Bursts Traffic = "bursts"
	// Moving makes other tables the hot ones every five seconds.
	Moving Traffic = "moving"
	// Backlog adds a depot that sends five batches of 5,000 rows a second to the hottest table.
	Backlog Traffic = "backlog"
	// Uneven draws each write's size from a log-normal distribution with the usual mean: half
	// have 10 rows or fewer, and one in a hundred over 150.
	Uneven Traffic = "uneven"
	// Sticky sends all of a depot's writes through one node.
	Sticky Traffic = "sticky"
	// Repeats sends three writes in ten twice: half of them racing, half after the answer.
	Repeats Traffic = "repeats"
	// OneNode sends all of the hottest table's writes through the first node.
	OneNode Traffic = "one-node"
)

// AllTraffic lists the kinds of uneven traffic.
var AllTraffic = []Traffic{Bursts, Moving, Backlog, Uneven, Sticky, Repeats, OneNode}

const (
	period      = 5 * time.Second // of Bursts and Moving
	backlogGap  = time.Second / 5
	backlogRows = 5000
	// Uneven's mean is unevenMedian × e^(unevenSpread²/2), which is 20 rows.
	unevenMedian, unevenSpread, unevenMost = 9.75, 1.2, 2000
	repeatShare                            = 0.3
	maxNodes, maxTables, maxDepots         = 1<<15 - 1, 1_000_000, 10_000_000
)

// Shape describes a load. Equal shapes give equal schedules.
type Shape struct {
	Rate    float64   `json:"rate"` // writes a second, over all shards
	Tables  int       `json:"tables"`
	Names   Names     `json:"names"`
	Traffic []Traffic `json:"traffic,omitempty"`
	Seed    uint64    `json:"seed"`
	// PeakDay gives the writes the sizes of the peak day, and deals them out among the tables as it does.
	PeakDay bool `json:"peak_day,omitempty"`
	// Ramp, if set, is the time in which the rate rises evenly from nothing.
	Ramp time.Duration `json:"ramp,omitempty"`
	// Surge, if set, is a time with another rate.
	Surge Surge `json:"surge,omitzero"`
	// Reconnect, if set, is a time in which a third of the depots make a new connection for a write.
	Reconnect Span `json:"reconnect,omitzero"`
	// OwnConnections, if set, gives each depot its own token and connection, and makes a tenth of
	// them slow. It is the time in which they connect, each with one write besides the usual load.
	OwnConnections time.Duration `json:"own_connections,omitempty"`
	// Depots is how many there are, if not the usual number.
	Depots int `json:"depots,omitempty"`
	// Shard, from 1 to Shards, is the part of the depots that this plan is for.
	Shard  int `json:"shard"`
	Shards int `json:"shards"`
}

// Surge is a time in which a load has another rate, over all shards.
type Surge struct {
	Rate float64       `json:"rate"`
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// Span is a stretch of a load's time.
type Span struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// Validate reports what is wrong with s.
func (s Shape) Validate() error {
	switch {
	case !(s.Rate > 0):
		return fmt.Errorf("the rate must be above 0, not %v", s.Rate)
	case s.Tables < 1 || s.Tables > maxTables:
		return fmt.Errorf("there must be 1 to %d tables, not %d", maxTables, s.Tables)
	case s.Depots < 0 || s.Depots > maxDepots:
		return fmt.Errorf("there must be 1 to %d depots, not %d", maxDepots, s.Depots)
	case s.OwnConnections > 0 && s.has(Backlog):
		return fmt.Errorf("real depots have no %s", Backlog)
	case s.Shard < 1 || s.Shard > s.Shards:
		return fmt.Errorf("there is no shard %d of %d: they count from 1", s.Shard, s.Shards)
	case s.Names != ByKey && s.Names != ByProducer && s.Names != Mixed:
		return fmt.Errorf("names must be key, producer or mixed, not %q", s.Names)
	}
	for _, t := range s.Traffic {
		if !slices.Contains(AllTraffic, t) {
			return fmt.Errorf("unknown traffic %q: use any of %s", t, strings.Trim(fmt.Sprint(AllTraffic), "[]"))
		}
	}
	return nil
}

// DepotCount returns how many depots there are, over all shards.
func (s Shape) DepotCount() int { return cmp.Or(s.Depots, Depots) }

func (s Shape) has(t Traffic) bool { return slices.Contains(s.Traffic, t) }

// Repeat tells whether a write is sent a second time although nothing went wrong.
type Repeat uint8

// When the second copy is sent.
const (
	Once   Repeat = iota
	Racing        // at once, through another node
	Later         // after the first was acknowledged
)

// Write is one planned write. It holds no pointer, so millions cost the collector nothing.
type Write struct {
	Due      time.Duration // since the start
	Depot    int32
	Sequence uint32 // 0 for a write that is named by a key
	Rows     int32
	Table    int32
	Rank     int32 // of its table at that moment; 0 is the hottest
	Node     int16 // of the first attempt
	Repeat   Repeat
	// Spare is set for a write that is not sent when due, but if its depot's connection breaks.
	Spare bool
	Slow  bool // its depot takes long to send a body
	// Reconnects says that its depot has lost its connection, and makes a new one for it.
	Reconnects bool
}

// Large reports whether w is one of Backlog's batches.
func (w *Write) Large() bool { return w.Rows == backlogRows }

// Plan is every write of a run, in the order in which they are due.
type Plan struct {
	Writes []Write
	shape  Shape
	tag    uint64 // tells this plan's names and parcels from those of other runs and shards
	start  int64  // Unix microseconds, for the rows' timestamps only

	firstSecond int64
	seconds     []byte // from firstSecond on, each in secondLayout
}

// NewPlan plans length of the load s through the given number of nodes.
func NewPlan(s Shape, nodes int, length time.Duration) (*Plan, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	expected := (s.Rate*length.Seconds() + max(s.Surge.Rate-s.Rate, 0)*(s.Surge.To-s.Surge.From).Seconds()) / float64(s.Shards)
	if expected > 1<<(writeBits-1) || nodes < 1 || nodes > maxNodes {
		return nil, fmt.Errorf("cannot plan %.0f writes through %d nodes: split the run into shards", expected, nodes)
	}
	p := &Plan{shape: s, Writes: make([]Write, 0, int(expected*1.02)), tag: rand.Uint64N(1 << tagBits), start: time.Now().UnixMicro()}
	p.spellSeconds(length)
	random := rand.New(rand.NewPCG(s.Seed, uint64(s.Shard)))
	shares, depots := s.CumulativeShares(), s.DepotCount()
	if s.OwnConnections > 0 {
		depots = (depots + s.Shards - 1) / s.Shards * s.Shards // so that each one drawn below is among those that connect
	}
	for due := s.next(0, random); due < length; due = s.next(due, random) {
		// One draw picks both, so that a depot keeps to one table and all depots are equally busy.
		draw := random.Float64()
		depot := int(draw*float64(depots))/s.Shards*s.Shards + s.Shard - 1
		w := Write{
			Due: due, Depot: int32(depot), Rank: int32(sort.SearchFloat64s(shares, draw)),
			Rows: leastRows + random.Int32N(mostRows-leastRows+1), Node: int16(random.IntN(nodes)),
		}
		if s.has(Uneven) {
			w.Rows = logNormalRows(unevenMedian, unevenSpread, random)
		} else if s.PeakDay {
			w.Rows = logNormalRows(peakMedian, peakSpread, random)
		}
		if s.has(Repeats) && random.Float64() < repeatShare {
			w.Repeat = Racing + Repeat(random.IntN(2))
		}
		p.Writes = append(p.Writes, w)
	}
	if s.has(Backlog) && s.Shard == 1 {
		for due := backlogGap; due < length; due += backlogGap {
			p.Writes = append(p.Writes, Write{Due: due, Depot: int32(max(depots, Depots)), Rows: backlogRows, Node: int16(random.IntN(nodes))})
		}
	}
	for depot := s.Shard - 1; s.OwnConnections > 0 && depot < depots; depot += s.Shards {
		spare := Write{Depot: int32(depot), Rows: (leastRows + mostRows) / 2, Rank: int32(sort.SearchFloat64s(shares, float64(depot)/float64(depots)))}
		first := spare
		spare.Spare, first.Due = true, time.Duration(random.Int64N(int64(s.OwnConnections)))
		p.Writes = append(p.Writes, spare, first)
	}
	if byDue := func(a, b Write) int { return cmp.Compare(a.Due, b.Due) }; !slices.IsSortedFunc(p.Writes, byDue) {
		slices.SortStableFunc(p.Writes, byDue)
	}
	s.address(p.Writes, nodes)
	s.chooseReconnects(p.Writes, random)
	return p, nil
}

func logNormalRows(median, spread float64, random *rand.Rand) int32 {
	return int32(min(max(math.Round(median*math.Exp(spread*random.NormFloat64())), 1), unevenMost))
}

// next returns the Poisson arrival after the one at due. For bursts it draws at the
// peak rate and thins, which is exact across the edges of a burst.
func (s Shape) next(due time.Duration, random *rand.Rand) time.Duration {
	const peak, lull = 3.0, 0.5
	rate := s.Rate / float64(s.Shards)
	if due >= s.Surge.From && due < s.Surge.To {
		rate = s.Surge.Rate / float64(s.Shards)
	}
	if s.has(Bursts) {
		rate *= peak
	}
	for {
		due += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		if due < s.Ramp && random.Int64N(int64(s.Ramp)) >= int64(due) {
			continue
		}
		if !s.has(Bursts) || due%period < time.Second || random.Float64() < lull/peak {
			return due
		}
	}
}

// address gives each write its table and its name.
func (s Shape) address(writes []Write, nodes int) {
	sequences := map[[2]int32]uint32{}
	for i := range writes {
		w := &writes[i]
		w.Table = w.Rank
		if s.has(Moving) {
			// A step of just under half makes a cold table the hottest each time.
			w.Table = int32((int(w.Rank) + int(w.Due/period)*max(1, s.Tables/2-hotTables-1)) % s.Tables)
		}
		w.Slow = s.OwnConnections > 0 && int(w.Depot)/s.Shards/2%slowEvery == slowEvery-1 // in pairs, so of both kinds of name
		if s.has(Sticky) || s.OwnConnections > 0 {
			// Scrambled, since depots with neighbouring numbers share a table.
			w.Node = int16(scramble(uint64(w.Depot), multiplier) % uint64(nodes))
		}
		if s.has(OneNode) && w.Rank == 0 {
			w.Node = 0
		}
		if !w.Spare && (s.Names == ByProducer || s.Names == Mixed && int(w.Depot)/s.Shards%2 == 0) {
			stream := [2]int32{w.Depot, w.Table}
			sequences[stream]++
			w.Sequence = sequences[stream]
		}
	}
}

// chooseReconnects marks one write for every three depots, at random among those that are due in that time.
func (s Shape) chooseReconnects(writes []Write, random *rand.Rand) {
	firstAt := func(t time.Duration) int {
		return sort.Search(len(writes), func(i int) bool { return writes[i].Due >= t })
	}
	left := s.DepotCount() / s.Shards / 3
	for i, end := firstAt(s.Reconnect.From), firstAt(s.Reconnect.To); i < end; i++ {
		if random.IntN(end-i) < left {
			writes[i].Reconnects = true
			left--
		}
	}
}

// WritesTo returns how many writes go to a table.
func (p *Plan) WritesTo(table int32) (n int) {
	for i := range p.Writes {
		if p.Writes[i].Table == table {
			n++
		}
	}
	return n
}

// TablesByDepot returns the tables of each of this shard's depots, by its number, and nil for the others.
// A depot that has no write in the plan has the table that it would write to.
func (p *Plan) TablesByDepot() [][]int32 {
	s, depots := p.shape, p.shape.DepotCount()
	tables := make([][]int32, max(depots, Depots)+s.Shards+1)
	for i := range p.Writes {
		if w := &p.Writes[i]; !slices.Contains(tables[w.Depot], w.Table) {
			tables[w.Depot] = append(tables[w.Depot], w.Table)
		}
	}
	shares := s.CumulativeShares()
	for depot := s.Shard - 1; depot < depots; depot += s.Shards {
		if tables[depot] == nil {
			tables[depot] = []int32{int32(sort.SearchFloat64s(shares, float64(depot)/float64(depots)))}
		}
	}
	return tables
}

// CumulativeShares returns, for each rank, the share of writes that go to it or a hotter table.
func (s Shape) CumulativeShares() []float64 {
	weigh := harrowgateWeights
	if s.PeakDay {
		weigh = peakWeights
	}
	shares, sum := weigh(s.Tables), 0.0
	for rank, weight := range shares {
		sum += weight
		shares[rank] = sum
	}
	for rank := range shares {
		shares[rank] /= sum
	}
	return shares
}

// harrowgateWeights has four equally hot tables, then a Zipf tail with exponent 1.
func harrowgateWeights(tables int) []float64 {
	fullTail := 0.0
	for k := 1; k <= Tables-hotTables; k++ {
		fullTail += 1 / float64(k)
	}
	weights := make([]float64, tables)
	for rank := range weights {
		if rank < hotTables {
			weights[rank] = fullTail * hotShare / (1 - hotTables*hotShare)
		} else {
			weights[rank] = 1 / float64(rank-hotTables+1)
		}
	}
	return weights
}
