package member

import (
	"slices"
	"time"
)

// Of the nodes that propose to join at once, the catalog takes one. If they went on like that, thirty joiners would make thirty
// views, each of which goes to every node and has the swaps in flight refused. So a node that has lost such a race applies to the
// oldest member, its sponsor, which admits all applicants in one view. If the sponsor does not, the node proposes again by itself.
// After a restart of the whole cluster, all but the first apply at once.
//
// The catalog takes a node's proposal only on some conditions, such as that its settings are the cluster's. So a node applies only
// after a heartbeat has met the same conditions, and only for the view which that found. An application is then no more than a
// proposal that lands late.

const (
	// gatherFor is how long a sponsor waits for more applicants.
	gatherFor = TickInterval
	// sponsorTakes is how long an applicant waits for its sponsor, besides two round trips to the catalog.
	sponsorTakes = 600 * time.Millisecond
)

// Application asks a member to admit a node to the view after the one that its probe names.
type Application struct {
	Applicant Member // without an incarnation
	Sponsor   uint64 // the member's process
}

// candidacy is the state of a joining node's application.
type candidacy struct {
	raced   bool          // its last proposal has lost to another's, or its first would
	ignored bool          // a sponsor has not acted, as one of an earlier release does not, and it has not joined since
	vetted  uint64        // the last view in which it has met the catalog's conditions
	applied time.Duration // since when it has applied in this view, or never
}

// applicants is those who have applied to this node in this view.
type applicants struct {
	nodes []Member
	since time.Duration // when the first did
}

// needsVetting reports whether the next heartbeat should check the conditions of a proposal.
func (m *Machine) needsVetting() bool {
	return m.role == joining && m.candidacy.raced && !m.candidacy.ignored && m.candidacy.vetted != m.view.ID
}

// apply is for a node that is ready to join. It reports whether that is left to a sponsor for now.
func (m *Machine) apply() bool {
	c := &m.candidacy
	if !c.raced || c.ignored || len(m.peers) == 0 {
		return false
	}
	if m.mark(&c.applied, true); m.age(c.applied) > m.eased(sponsorTakes)+m.crowding.slack+2*m.catalog.usual {
		c.ignored = true
		return false
	}
	if m.needsVetting() {
		m.heartbeat()
		return true
	}
	sponsor := m.peers[0]
	m.send(sponsor.Address, Probe{Application: &Application{Applicant: m.me, Sponsor: sponsor.Process}})
	return true
}

func (m *Machine) onApplication(address string, probe Probe) {
	a, node := &m.applicants, probe.Application.Applicant
	forUs := m.role == serving && probe.View == m.view.ID && probe.Application.Sponsor == m.me.Process
	known := m.byAddr[address] != nil || slices.ContainsFunc(a.nodes, func(other Member) bool { return other.Address == address })
	if !forUs || known || node.Address != address || len(a.nodes) == maxContacts {
		return
	}
	if a.nodes = append(a.nodes, node); len(a.nodes) == 1 {
		a.since = m.now
	}
}

// admitApplicants does not wait for doubts about members to end, since a node that proposes by itself would not either.
func (m *Machine) admitApplicants() {
	a := m.applicants
	if len(a.nodes) == 0 || m.now-a.since < m.spaced(gatherFor) {
		return
	}
	m.applicants = applicants{}
	if m.isolated != never || m.now-a.since > m.eased(freshFor) { // Those who still run will apply again.
		return
	}
	next := m.view.without(nil, m.me.Name)
	for _, node := range a.nodes {
		next.admit(node)
	}
	m.propose(next, nil)
}
