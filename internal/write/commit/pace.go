package commit

import (
	"sort"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// If a table took writes at any rate until its tail is full, and then none, its checkpoints would have the least CPU
// when they have most to do, and all of its clients would come back at once. So from half the bound on, the table may take
// only as many writes a second as would fill the rest in fillTime. It then settles at the rate that its checkpoints keep up with.
//
// The holder divides that rate among the nodes, whose doors keep to it. Nothing depends on that but speed:
// a node that has not heard, or is of an earlier release, is still stopped by backlog.go.

const (
	fillTime = 3 * time.Second
	// A table may always fill its whole tail in slowestFill. Without checkpoints it should soon be refused, rather than crawl.
	slowestFill = 256 * time.Second
	// The nodes' parts go by the origins of the last sampledWrites. evenPart of the rate is divided evenly, so that any node's can grow.
	sampledWrites, evenPart = 4096, 0.25
	// A tail is nearly full once it has only one part in nearlyFullShare left.
	nearlyFullShare = 8
	// The holder repeats the paces every paceEvery. They lapse if it has not for paceLasts.
	paceEvery, paceLasts = 2 * member.TickInterval, 3 * time.Second
)

// Pace is how many writes a second one node may take for a table whose tail is long.
type Pace struct {
	Table      table.ID
	Name       string
	PerSecond  uint32
	NearlyFull bool
}

// paces is this node's, for a group's tables. Reports share the list, so it is never changed in place.
type paces struct {
	tables []Pace
	told   time.Duration
}

// tickPaces has the holder tell each node its paces, and once more when they have ended.
func (g *group) tickPaces() {
	if !g.turns.holding() || !g.announces() {
		if g.since(g.paces.told) >= paceLasts {
			g.paces.tables = nil
		}
		return
	}
	if len(g.halfFull.tables)+len(g.paces.tables) == 0 || g.since(g.paces.told) < paceEvery {
		return
	}
	of := map[table.Incarnation][]Pace{}
	for _, id := range g.halfFull.tables {
		if t := g.copies.get(id); g.copies.current(t) {
			g.divideRate(t, of)
		}
	}
	if len(of)+len(g.paces.tables) == 0 {
		return
	}
	g.paces = paces{of[g.Self], g.now}
	for _, p := range g.peers {
		g.send(p, Message{Kind: Paces, Paces: of[p]})
	}
}

// divideRate adds a table to each member's paces, unless it has room enough, or its writes are refused anyway.
// A very low bound would be reached before any node had heard.
func (g *group) divideRate(t *tableCopy, of map[table.Incarnation][]Pace) {
	bound := g.MaxTail.Writes
	room := bound - t.index.recent.countAbove(t.root.Through)
	if tooShort := bound < sampledWrites; tooShort || room > bound/2 || t.tailReaches(g.MaxTail) {
		return
	}
	rate := max(float64(room)/fillTime.Seconds(), float64(bound)/slowestFill.Seconds())
	origins, sampled := t.index.recent.lastOrigins(sampledWrites)
	for _, m := range g.view.Members {
		part := evenPart/float64(len(g.view.Members)) + (1-evenPart)*float64(origins[m])/float64(max(sampled, 1))
		of[m] = append(of[m], Pace{Table: t.id, Name: t.root.Name, PerSecond: uint32(max(rate*part, 1)), NearlyFull: room <= bound/nearlyFullShare})
	}
}

// countAbove returns how many of the names landed above a version.
func (r *recentNames) countAbove(version uint64) int {
	i := sort.Search(len(r.versions), func(i int) bool { return r.versions[i].version > version })
	if i == len(r.versions) {
		return 0
	}
	return int(r.last + 1 - r.versions[i].first)
}

// lastOrigins counts by their origins the writes of the newest versions, of which it takes enough to have so many.
func (r *recentNames) lastOrigins(least int) (origins map[table.Incarnation]int, writes int) {
	origins = map[table.Incarnation]int{}
	for i := len(r.versions) - 1; i >= 0 && writes < least; i-- {
		names := r.versions[i].names
		for j := range names {
			origins[names[j].attempt.Origin]++
		}
		writes += len(names)
	}
	return origins, writes
}

func pacesProto(all []Pace) *pb.CommitMessage_Paces {
	p := &pb.CommitMessage_Paces{}
	for _, pace := range all {
		p.Tables = append(p.Tables, &pb.CommitMessage_Pace{Table: uint64(pace.Table), Name: pace.Name, PerSecond: pace.PerSecond, NearlyFull: pace.NearlyFull})
	}
	return p
}

func pacesFromProto(p *pb.CommitMessage_Paces) (all []Pace) {
	for _, pace := range p.GetTables() {
		all = append(all, Pace{Table: table.ID(pace.Table), Name: pace.Name, PerSecond: pace.PerSecond, NearlyFull: pace.NearlyFull})
	}
	return all
}
