package member

import (
	"cmp"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// Member is one incarnation of one node.
// Its JSON is what GET /v1/cluster shows.
type Member struct {
	Name        string            `json:"name"`
	Incarnation table.Incarnation `json:"incarnation"`
	// Process is a random number that a process keeps for life. By it a joiner finds itself
	// in a view, and peers tell a member from a successor at the same address.
	Process uint64 `json:"-"`
	URL     string `json:"url"`             // of its HTTP API
	Address string `json:"-"`               // where peers dial it
	Kafka   string `json:"kafka,omitempty"` // where Kafka producers do, if anywhere
	Zone    string `json:"zone,omitempty"`  // shared by the nodes that may fail together
	// Memory is how many bytes it may use, or 0 if its release does not say.
	Memory int64 `json:"memory,omitempty"`
	// NewestFormat is the highest that its build can run at.
	NewestFormat table.Format `json:"newest_format"`

	unknown string // a newer release's fields, which must outlive an older node's change of the view
}

// Reason is why a member left the view.
type Reason string

// The ways to leave.
const (
	Drained      Reason = "drained"
	Replaced     Reason = "another process answers at its address"
	PortClosed   Reason = "its peer port is closed"
	Silent       Reason = "most members could not hear it"
	CannotCommit Reason = "it answered its peers but could not commit"
	LostCatalog  Reason = "writes waited for it while it alone got no answer from the catalog"
	NoHeartbeat  Reason = "its heartbeats to the catalog stopped"
	BrokenLink   Reason = "its link to one member is broken"
	Outnumbered  Reason = "more nodes were cut off from the members than were members"
	SmallerSide  Reason = "it was on the smaller side of a cut"
	NoReplayAck  Reason = "it did not acknowledge the claim of a node that replayed the last packs"
	OldFormat    Reason = "it was not running when the cluster was raised from format 3"
)

// Departure tells operators who left, and why.
type Departure struct {
	Incarnation table.Incarnation
	Name        string
	Reason      Reason
	By          string
	View        uint64            // the first without it
	Issued      table.Incarnation // the highest before that view
}

const maxDepartures = 16

// View is the one record in the catalog that says who is alive. It changes only by
// compare-and-swap, and an incarnation that has left it is fenced for good.
// A View is never modified once made.
type View struct {
	ID uint64
	// Issued is the highest incarnation given out so far.
	Issued     table.Incarnation
	Members    []Member    // by incarnation
	Departures []Departure // the latest few, oldest first
	// Format is the cluster's. No member's NewestFormat is below it: the catalog takes no
	// proposal from such a node.
	Format table.Format
	// Groups is the number of groups of tables, or 0 while that is the one that the cluster began with.
	Groups int

	unknown string // as in Member
}

// Find returns the member with this incarnation.
func (v View) Find(inc table.Incarnation) (Member, bool) {
	i, ok := slices.BinarySearchFunc(v.Members, inc, func(m Member, inc table.Incarnation) int {
		return cmp.Compare(m.Incarnation, inc)
	})
	if !ok {
		return Member{}, false
	}
	return v.Members[i], true
}

// Incarnations lists the members, in order.
func (v View) Incarnations() []table.Incarnation {
	all := make([]table.Incarnation, len(v.Members))
	for i, m := range v.Members {
		all[i] = m.Incarnation
	}
	return all
}

// LeastMemory returns the lowest Memory of any member, or 0 if there is none.
func (v View) LeastMemory() int64 {
	if len(v.Members) == 0 {
		return 0
	}
	return slices.MinFunc(v.Members, func(a, b Member) int { return cmp.Compare(a.Memory, b.Memory) }).Memory
}

// tookOver reports whether v was made by a node from outside the view before it.
func (v View) tookOver() bool {
	return slices.ContainsFunc(v.Departures, func(d Departure) bool { return d.View == v.ID && d.Reason == Outnumbered })
}

// followsRestart reports whether one of the last few views found many members replaced or silent at a replay, so that many nodes are about to join.
func (v View) followsRestart() bool {
	const many, fewViews = 8, 8
	replaced := 0
	for _, d := range v.Departures {
		if ended := d.Reason == Replaced || d.Reason == NoReplayAck; ended && v.ID-d.View < fewViews {
			replaced++
		}
	}
	return replaced >= many
}

// evictionsOf counts how often a node is among the latest departures, other than by its own wish.
func (v View) evictionsOf(name string) (n int) {
	for _, d := range v.Departures {
		if d.Name == name && d.Reason != Drained {
			n++
		}
	}
	return n
}

// without returns the next view, less the members that verdicts names.
func (v View) without(verdicts map[table.Incarnation]Reason, by string) View {
	next := View{ID: v.ID + 1, Issued: v.Issued, Departures: slices.Clone(v.Departures), Format: v.Format, Groups: v.Groups, unknown: v.unknown}
	for _, m := range v.Members {
		if reason, gone := verdicts[m.Incarnation]; gone {
			next.Departures = append(next.Departures, Departure{m.Incarnation, m.Name, reason, by, next.ID, v.Issued})
		} else {
			next.Members = append(next.Members, m)
		}
	}
	next.Departures = next.Departures[max(0, len(next.Departures)-maxDepartures):]
	return next
}

// admit adds me to v, which is being made. The first member of a new cluster chooses its format.
func (v *View) admit(me Member) {
	if v.ID == 1 {
		v.Format = me.NewestFormat
	}
	v.Issued++
	me.Incarnation = v.Issued
	v.Members = append(v.Members, me)
}

// Upgraded returns the next view, with the newest format that any member has, or v if that is
// v's format already. It fails if a member lacks that format, or the proposer, whose newest is own.
func (v View) Upgraded(own table.Format) (View, error) {
	target := max(v.Format, own)
	for _, m := range v.Members {
		target = max(target, m.NewestFormat)
	}
	var older []string
	for _, m := range v.Members {
		if m.NewestFormat < target {
			older = append(older, m.Name)
		}
	}
	switch {
	case target == v.Format:
		return v, nil
	case len(older) > 0:
		const shown = 10
		return v, table.Invalidf("%d of %d nodes run a release without format %d; upgrade them first, beginning with %s",
			len(older), len(v.Members), target, strings.Join(older[:min(len(older), shown)], ", "))
	case own < target:
		return v, table.Invalidf("the node that was asked runs a release without format %d; upgrade it first", target)
	}
	next := v.without(nil, "")
	next.Format = target
	return next, nil
}

// WithGroups returns the next view, with so many groups, or v if it has them already. first is the number that the cluster began with.
func (v View) WithGroups(groups, first int) (View, error) {
	switch now := cmp.Or(v.Groups, first); {
	case groups == now:
		return v, nil
	case groups < now || groups > table.MaxGroups:
		return v, table.Invalidf("the cluster has %d groups, which can be raised to at most %d; only a restore can lower the number", now, table.MaxGroups)
	}
	next := v.without(nil, "")
	next.Groups = groups
	return next, nil
}

// Migrated returns the next view, which is at table.OldestFormat and has no members. by names the node that proposes it.
func (v View) Migrated(by string) View {
	all := map[table.Incarnation]Reason{}
	for _, m := range v.Members {
		all[m.Incarnation] = OldFormat
	}
	next := v.without(all, by)
	next.Format = table.OldestFormat
	return next
}

// Issuing returns the next view, whose Issued is a new incarnation for a replay.
func (v View) Issuing() View {
	next := v.without(nil, "")
	next.Issued++
	return next
}

// WithoutSilent returns the next view, less some members that have not acknowledged a replay's claim.
func (v View) WithoutSilent(silent []table.Incarnation, by string) View {
	verdicts := map[table.Incarnation]Reason{}
	for _, m := range silent {
		verdicts[m] = NoReplayAck
	}
	return v.without(verdicts, by)
}
